package io.skerry.storage;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Log;
import io.skerry.write.WriteMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A leader's write path for one epoch: logs parts in order, then applies and acknowledges them.
 *
 * <p>An acknowledgement waits for the commit alone. While the region is replaying, or memory is
 * full, entries are not applied as they commit but later, and reads wait for that instead.
 *
 * <p>A shuffled request brings each region a row or two, so a part costs mostly the cache misses of
 * reaching its region's state. That is why this class keeps a flat array and a list of its own.
 */
final class Intake {
  // For each slot, what this epoch has logged from the newest generation that it has seen there.
  private static final int GENERATION = 0;
  private static final int LAST_PART = 1;
  private static final int LAST_ENTRY = 2;

  /** 1 once the earlier epochs' marks are taken into account, so they need no more looks. */
  private static final int CHECKED = 3;

  private static final int LONGS_PER_SLOT = 4;

  private static final class Logged {
    final long sequence;
    final Slice entry;
    final Gateways.Session from;
    final long part;
    @Nullable Logged next;

    Logged(long sequence, Slice entry, Gateways.Session from, long part) {
      this.sequence = sequence;
      this.entry = entry;
      this.from = from;
      this.part = part;
    }
  }

  private final int region;
  private final RegionData data;
  private final Log.RegionWriter writer;
  private final MemoryBudget memory;
  private final StorageMetrics metrics;
  private final long inherited;
  private long[] streams = {};
  private @Nullable Logged oldestUncommitted;
  private @Nullable Logged newestUncommitted;

  /** Null while all that is committed is applied. */
  private @Nullable Backlog backlog;

  private long committed;
  private long uncheckedThrough;
  private long writtenBytes;

  /** Takes writes after {@code inherited}, the last entry of the earlier epochs. */
  Intake(int region, RegionData data, Log.RegionWriter writer, long inherited, Services services) {
    this.region = region;
    this.data = data;
    this.writer = writer;
    this.inherited = inherited;
    memory = services.memory();
    metrics = services.metrics();
    committed = inherited;
    uncheckedThrough = inherited;
  }

  /** Every acknowledged entry, of this epoch or an earlier one, is at or below this. */
  long committed() {
    return committed;
  }

  boolean behind() {
    return data.applied() < committed;
  }

  /** After this entry the log holds no part of a generation that was already superseded. */
  long uncheckedThrough() {
    return uncheckedThrough;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  /** How much this epoch has added to the backlog since the region last had none. */
  long deferredBytes() {
    return backlog == null ? 0 : backlog.addedBytes();
  }

  void accept(Gateways.Session from, long part, boolean first, Slice entry) {
    int stream = from.slot() * LONGS_PER_SLOT;
    boolean checked =
        stream < streams.length
            && streams[stream + GENERATION] == from.generation()
            && streams[stream + CHECKED] != 0;
    if (!checked && !check(stream, from)) {
      from.tell(new WriteMessage.Superseded(region));
      return;
    }
    long known = streams[stream + LAST_PART];
    if (part <= known) {
      // Otherwise the commit of the stream's last entry will acknowledge this part too.
      if (streams[stream + LAST_ENTRY] <= committed) {
        from.acknowledge(region, part);
      }
      return;
    }
    if ((!first && part != known + 1) || !memory.mayLog()) {
      metrics.partsDropped.increment();
      from.tell(new WriteMessage.Wait(region));
      return;
    }
    long sequence = writer.append(entry);
    streams[stream + LAST_PART] = part;
    streams[stream + LAST_ENTRY] = sequence;
    if (!checked && data.applied() < inherited) {
      uncheckedThrough = sequence;
    }
    enqueue(new Logged(sequence, entry, from, part));
  }

  /** Brings a stream up to date with the marks, or returns false if its sender is superseded. */
  private boolean check(int stream, Gateways.Session from) {
    if (stream >= streams.length) {
      streams = Arrays.copyOf(streams, stream + LONGS_PER_SLOT);
    }
    long generation = from.generation();
    if (streams[stream + GENERATION] > generation
        || data.marks().superseded(from.slot(), generation)) {
      return false;
    }
    if (streams[stream + GENERATION] < generation) {
      Arrays.fill(streams, stream, stream + LONGS_PER_SLOT, 0);
      streams[stream + GENERATION] = generation;
    }
    long mark = data.marks().sequence(from.slot(), generation);
    streams[stream + LAST_PART] = Math.max(streams[stream + LAST_PART], mark);
    streams[stream + CHECKED] = data.applied() >= inherited ? 1 : 0;
    return true;
  }

  void onCommitted(long sequence) {
    committed = sequence;
    while (oldestUncommitted != null && oldestUncommitted.sequence <= sequence) {
      Logged logged = dequeue(oldestUncommitted);
      metrics.countPart(logged.entry.length());
      if (logged.sequence == data.applied() + 1 && memory.mayApply()) {
        data.applyNext(logged.entry);
      } else if (logged.sequence > data.applied()) {
        if (backlog == null) {
          backlog = new Backlog(memory);
        }
        backlog.add(logged.sequence, logged.entry);
        metrics.entriesDeferred.increment();
      }
      logged.from.acknowledge(region, logged.part);
    }
    data.wakeWaiters();
  }

  /** Applies the deferred entries that replay has reached. */
  void applyRecent() {
    if (backlog != null) {
      backlog.applyTo(data);
      if (!behind()) {
        backlog = null;
      }
    }
  }

  /** Ends the epoch, and tells the gateways of parts still in flight to send them again. */
  void close(WriteMessage.Notice notice) {
    while (oldestUncommitted != null) {
      dequeue(oldestUncommitted).from.tell(notice);
    }
    if (backlog != null) {
      backlog.clear();
    }
  }

  private void enqueue(Logged logged) {
    if (newestUncommitted == null) {
      oldestUncommitted = logged;
    } else {
      newestUncommitted.next = logged;
    }
    newestUncommitted = logged;
    logged.from.countInFlight(1);
    memory.addInFlight(logged.entry.length());
    writtenBytes += logged.entry.length();
  }

  private Logged dequeue(Logged oldest) {
    oldestUncommitted = oldest.next;
    if (oldest.next == null) {
      newestUncommitted = null;
    }
    // A dead node that has been promoted would otherwise keep its successors' frames alive.
    oldest.next = null;
    oldest.from.countInFlight(-1);
    memory.addInFlight(-oldest.entry.length());
    return oldest;
  }
}
