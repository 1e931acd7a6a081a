package io.skerry.storage;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Log;
import io.skerry.write.WriteMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A leader's write path for one epoch: logs parts in order, then applies and acknowledges them.
 *
 * <p>An acknowledgement waits for the commit alone. While the region is replaying, or memory is
 * full, entries are not applied as they commit but later, and reads wait for that instead.
 */
final class Intake {
  /** What this epoch has logged from the newest generation that it has seen in one slot. */
  private static final class Stream {
    final long generation;
    long lastPart;
    long lastEntry;

    Stream(long generation) {
      this.generation = generation;
    }
  }

  private record Logged(long sequence, Slice entry, Gateways.Session from, long part) {}

  private final int region;
  private final RegionData data;
  private final Log.RegionWriter writer;
  private final MemoryBudget memory;
  private final StorageMetrics metrics;
  private final long inherited;
  private final Deque<Logged> uncommitted = new ArrayDeque<>(0);

  /** The newest unapplied commits, so that replay need not chase the end of the log for ever. */
  private final Deque<Logged> recent = new ArrayDeque<>(0);

  private @Nullable Stream[] streams = new Stream[0];
  private long recentBytes;
  private long committed;
  private long uncheckedThrough;
  private long writtenBytes;
  private long deferredBytes;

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
    return behind() ? deferredBytes : 0;
  }

  void accept(Gateways.Session from, long part, boolean first, Slice entry) {
    Stream stream = streamOf(from.slot(), from.generation());
    if (stream.generation > from.generation()
        || data.marks().superseded(from.slot(), from.generation())) {
      from.tell(new WriteMessage.Superseded(region));
      return;
    }
    long known = Math.max(stream.lastPart, data.marks().sequence(from.slot(), from.generation()));
    if (part <= known) {
      // Otherwise the commit of the stream's last entry will acknowledge this part too.
      if (stream.lastEntry <= committed) {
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
    stream.lastPart = part;
    stream.lastEntry = sequence;
    if (data.applied() < inherited) {
      uncheckedThrough = sequence;
    }
    uncommitted.add(new Logged(sequence, entry, from, part));
    memory.addInFlight(entry.length());
    writtenBytes += entry.length();
  }

  void onCommitted(long sequence) {
    committed = sequence;
    int parts = 0;
    long bytes = 0;
    while (!uncommitted.isEmpty() && uncommitted.getFirst().sequence <= sequence) {
      Logged logged = uncommitted.removeFirst();
      parts++;
      bytes += logged.entry.length();
      memory.addInFlight(-logged.entry.length());
      if (logged.sequence == data.applied() + 1 && memory.mayApply()) {
        data.applyNext(logged.entry);
        deferredBytes = 0;
      } else if (logged.sequence > data.applied()) {
        defer(logged);
      }
      logged.from.acknowledge(region, logged.part);
    }
    metrics.parts.add(parts);
    metrics.partBytes.add(bytes);
  }

  /** Applies the deferred entries that replay has reached. */
  void applyRecent() {
    while (!recent.isEmpty() && recent.getFirst().sequence <= data.applied() + 1) {
      Logged logged = dropOldestRecent();
      if (logged.sequence > data.applied() && memory.mayApply()) {
        data.applyNext(logged.entry);
      }
    }
    if (!behind()) {
      deferredBytes = 0;
    }
  }

  /** Ends the epoch, and tells the gateways of parts still in flight to send them again. */
  void close(WriteMessage.Notice notice) {
    for (Logged logged : uncommitted) {
      memory.addInFlight(-logged.entry.length());
      logged.from.tell(notice);
    }
    uncommitted.clear();
    while (!recent.isEmpty()) {
      dropOldestRecent();
    }
  }

  private void defer(Logged logged) {
    metrics.entriesDeferred.increment();
    int length = logged.entry.length();
    deferredBytes += length;
    // A copy, since the slice keeps its whole frame alive.
    recent.add(
        new Logged(logged.sequence, Slice.of(logged.entry.toArray()), logged.from, logged.part));
    recentBytes += length;
    memory.addInFlight(length);
    while (!recent.isEmpty()
        && (recentBytes > memory.pageBytes() || memory.inFlightBytes() > memory.chunkBytes())) {
      dropOldestRecent();
    }
  }

  private Logged dropOldestRecent() {
    Logged logged = recent.removeFirst();
    recentBytes -= logged.entry.length();
    memory.addInFlight(-logged.entry.length());
    return logged;
  }

  private Stream streamOf(int slot, long generation) {
    if (slot >= streams.length) {
      streams = Arrays.copyOf(streams, slot + 1);
    }
    Stream stream = streams[slot];
    if (stream == null || stream.generation < generation) {
      stream = new Stream(generation);
      streams[slot] = stream;
    }
    return stream;
  }
}
