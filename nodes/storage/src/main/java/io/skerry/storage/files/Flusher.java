package io.skerry.storage.files;

import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns frozen buffers into local files, and so frees their memory without the object store.
 * Regions take turns, one buffer at a time, and a flush starts only if it has the heap or runs
 * alone.
 *
 * <p>Only a buffer with {@linkplain BufferSnapshot#hasNamesInDoubt names in doubt} may have to read
 * old files. Such flushes get half of the slots, so a store that hangs stops no others.
 */
public final class Flusher {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);
  private static final int SLOTS = 4;
  private static final int FAILURES_UNTIL_FAILING = 3;

  private final Services services;
  private final SpillMerger merger;
  private final SequencedSet<RegionData> queue = new LinkedHashSet<>();

  /** The regions whose flush is running, or has just failed. */
  private final Set<RegionData> busy = new HashSet<>();

  private final Map<RegionData, Integer> failuresInARow = new HashMap<>();
  private int running;
  private int runningInDoubt;
  private long heapBytes;

  public Flusher(Services services) {
    this.services = services;
    merger = new SpillMerger(services);
  }

  /** Sees to it that all of a region's buffers that are frozen now get flushed. */
  public void offer(RegionData region) {
    region.buffers().wantFlushed();
    enqueue(region);
    fillSlots();
    mergeIfIdle(region);
  }

  /** Whether a region's flushes keep failing, for want of an old file. */
  boolean fails(RegionData region) {
    return failuresInARow.getOrDefault(region, 0) >= FAILURES_UNTIL_FAILING;
  }

  private void enqueue(RegionData region) {
    if (busy.contains(region)) {
      return;
    }
    if (region.buffers().nextToFlush().isPresent()) {
      queue.add(region);
    } else {
      failuresInARow.remove(region);
    }
  }

  private void fillSlots() {
    for (Iterator<RegionData> waiting = queue.iterator(); waiting.hasNext() && running < SLOTS; ) {
      RegionData region = waiting.next();
      Optional<FrozenEntries> next = region.buffers().nextToFlush();
      if (next.isEmpty()) {
        waiting.remove();
        failuresInARow.remove(region);
      } else if (!next.get().rows().hasNamesInDoubt() || runningInDoubt < SLOTS / 2) {
        if (!hasHeapFor(Objects.requireNonNull(next.get().buffer()).flushBytes())) {
          return;
        }
        waiting.remove();
        flush(region, next.get());
      }
    }
  }

  /** One that waits for the store may do so for long, so it keeps no other from running alone. */
  private boolean hasHeapFor(long bytes) {
    return heapBytes + bytes <= services.memory().flushHeapBytes() || running == runningInDoubt;
  }

  private void flush(RegionData region, FrozenEntries frozen) {
    Buffer buffer = Objects.requireNonNull(frozen.buffer());
    BufferSnapshot rows = frozen.rows();
    int inDoubt = rows.hasNamesInDoubt() ? 1 : 0;
    String name = services.spiller().nextName(services.removals().stamp());
    Runnable naming = region.decidingNames(buffer);
    List<LocalFile> searched = inDoubt > 0 ? region.buffers().files() : List.of();
    long startNanos = services.loop().nowNanos();
    busy.add(region);
    buffer.pin();
    searched.forEach(LocalFile::pin);
    count(1, inDoubt, buffer.flushBytes());
    Runnable end =
        () -> {
          buffer.unpin();
          searched.forEach(LocalFile::unpin);
          count(-1, -inDoubt, -buffer.flushBytes());
        };
    services
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> {
              naming.run();
              return services.files().flushLocally(rows, name).withTable(buffer.table().id());
            },
            file -> {
              end.run();
              services.metrics().flushTime.recordNanos(services.loop().nowNanos() - startNanos);
              onFlushed(region, buffer, file);
            },
            failure -> {
              end.run();
              onFailure(region, failure);
            });
  }

  private void count(int flushes, int inDoubt, long bytes) {
    running += flushes;
    runningInDoubt += inDoubt;
    heapBytes += bytes;
  }

  private void onFlushed(RegionData region, Buffer buffer, FileInfo file) {
    var source = new LocalFile.Source(buffer.bytes(), buffer.snapshot().textCount());
    failuresInARow.remove(region);
    region.onFlushed(buffer, services.spiller().addFlushed(file, source));
    services.spiller().review();
    resume(region);
    mergeIfIdle(region);
  }

  private void onFailure(RegionData region, Exception failure) {
    int failures = failuresInARow.merge(region, 1, Integer::sum);
    services.metrics().storeFailures.increment();
    if (failures == 1) {
      LOG.warn("region {}: cannot flush: {}", region.manifest().region(), failure.toString());
    }
    services.loop().after(RetriedJob.pauseAfter(failures), () -> resume(region));
    fillSlots();
  }

  private void resume(RegionData region) {
    busy.remove(region);
    enqueue(region);
    fillSlots();
  }

  /** A merge takes a flush's slot and heap, if the flushes have left them. */
  private void mergeIfIdle(RegionData region) {
    long bytes = services.settings().lsm().mergeHeapBytes();
    if (running < SLOTS && hasHeapFor(bytes)) {
      Runnable onEnd =
          () -> {
            count(-1, 0, -bytes);
            fillSlots();
          };
      if (merger.start(region, onEnd)) {
        count(1, 0, bytes);
      }
    }
  }
}
