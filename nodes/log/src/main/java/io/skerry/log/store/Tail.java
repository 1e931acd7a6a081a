package io.skerry.log.store;

import io.skerry.log.state.Entry;
import io.skerry.log.state.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The end of a topic's Raft log, in memory: all unapplied entries, and some before them. */
final class Tail {
  /**
   * An entry and its place in the journal.
   *
   * @param end the offset in the segment just past the entry's record
   * @param batch the journal batch that makes it durable
   * @param total the weight of this entry and all before it
   */
  record Item(Entry entry, StoredFile segment, int end, long batch, long total) {}

  private final List<@Nullable Item> items = new ArrayList<>();
  private int head;
  private Position base;
  private long baseBatch;
  private long baseTotal;

  Tail(Position base, long baseBatch) {
    this.base = base;
    this.baseBatch = baseBatch;
  }

  /** The position just before the first entry that is held. */
  Position base() {
    return base;
  }

  long lastIndex() {
    return base.index() + items.size() - head;
  }

  Item at(long index) {
    return Objects.requireNonNull(items.get(head + (int) (index - base.index() - 1)));
  }

  long termAt(long index) {
    return index == base.index() ? base.term() : at(index).entry.term();
  }

  long batchAt(long index) {
    return index <= base.index() ? baseBatch : at(index).batch;
  }

  /** The weight of the entries after one index, up to another. */
  long weightBetween(long after, long last) {
    return totalAt(last) - totalAt(after);
  }

  private long totalAt(long index) {
    return index <= base.index() ? baseTotal : at(index).total;
  }

  void add(Entry entry, StoredFile segment, int end, long batch) {
    items.add(new Item(entry, segment, end, batch, totalAt(lastIndex()) + entry.weight()));
  }

  void removeFrom(long index) {
    items.subList(head + (int) (index - base.index() - 1), items.size()).clear();
  }

  void removeFirst() {
    Item first = at(base.index() + 1);
    base = new Position(first.entry.term(), base.index() + 1);
    baseBatch = first.batch;
    baseTotal = first.total;
    items.set(head++, null);
    if (head > items.size() / 2) {
      items.subList(0, head).clear();
      head = 0;
    }
  }
}
