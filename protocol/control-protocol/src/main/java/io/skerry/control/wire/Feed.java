package io.skerry.control.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A set of facts, sent as deltas. The cost of a delta follows the number of changes in it, and the
 * size of the feed follows its subjects, however far behind a receiver is.
 */
public final class Feed {
  private record Entry(Fact fact, long version) {}

  /** In order of version. */
  private final SequencedMap<Integer, Entry> entries = new LinkedHashMap<>();

  private final Deque<Entry> blanks = new ArrayDeque<>();

  /** Starts above 0, so that even an empty feed has something to tell a new receiver. */
  private long version = 1;

  public long version() {
    return version;
  }

  /** Replaces the fact with the same key, and says whether that changed anything. */
  public boolean put(Fact fact) {
    Fact before = get(fact.key());
    if (before == null ? fact.blank() : before.equals(fact)) {
      return false;
    }
    Entry entry = new Entry(fact, ++version);
    entries.putLast(fact.key(), entry);
    if (fact.blank()) {
      blanks.add(entry);
    }
    return true;
  }

  public @Nullable Fact get(int key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.fact;
  }

  /** The oldest changes after a version. The first delta is whole, since it replaces all. */
  public Delta since(long base, int limit) {
    List<Entry> changes = new ArrayList<>();
    for (Entry entry : entries.sequencedValues().reversed()) {
      if (entry.version <= base) {
        break;
      }
      changes.add(entry);
    }
    int skipped = base == 0 ? 0 : Math.max(0, changes.size() - limit);
    return new Delta(
        base,
        skipped == 0 ? version : changes.get(skipped).version,
        changes.stream().skip(skipped).map(Entry::fact).toList());
  }

  /** Forgets blank facts that the feed's only receiver has seen. */
  public void forgetBlanksThrough(long received) {
    while (!blanks.isEmpty() && blanks.getFirst().version <= received) {
      Entry blank = blanks.removeFirst();
      entries.remove(blank.fact.key(), blank);
    }
  }
}
