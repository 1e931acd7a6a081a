package io.skerry.lsm;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.Metrics;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.file.ChunkWalk;
import io.skerry.lsm.volume.BloomFilter;
import io.skerry.series.RequiredLabels;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's way into volumes. It keeps their filters, and knows which are damaged. Thread-safe. */
final class OpenVolumes {
  private static final Logger LOG = LoggerFactory.getLogger(OpenVolumes.class);

  /** Up to this size a volume comes in one request, and gets a filter. */
  static final int SMALL_BYTES = 256 << 10;

  private final OpenFiles files;
  private final MemoryCache memory;
  private final Metrics.Counter damageFound;
  private final Map<String, Slot<BloomFilter>> filters = new ConcurrentHashMap<>();

  /** Damaged volumes, and the files that none can describe. */
  private final Set<String> unusable = ConcurrentHashMap.newKeySet();

  OpenVolumes(OpenFiles files, MemoryCache memory, Metrics metrics) {
    this.files = files;
    this.memory = memory;
    damageFound =
        metrics.counter("skerry_volumes_damaged_total", "Volumes found damaged or missing.");
  }

  OpenFiles files() {
    return files;
  }

  /** Never blocks. False only if the volume is known to have no such series. */
  boolean mayHold(Volume volume, RequiredLabels required) {
    BloomFilter filter = cachedFilter(volume);
    return filter == null || required.mayBeIn(filter);
  }

  private @Nullable BloomFilter cachedFilter(Volume volume) {
    Slot<BloomFilter> slot = filters.get(volume.name());
    return slot == null ? null : slot.get();
  }

  ChunkWalk walk(Volume volume, Selection selection, ScanGuard guard) {
    boolean small = volume.object().bytes() <= SMALL_BYTES;
    if (small && cachedFilter(volume) == null) {
      try (ScanScope scope = new ScanScope(guard)) {
        var filter =
            new BloomFilter(files.walk(volume.object(), true, Selection.of(), scope), scope);
        memory.addTo(filters, volume.name(), filter, filter.heapBytes(), MemoryCache.Worth.LOW);
      }
    }
    return files.walk(volume.object(), small, selection, guard);
  }

  /** Empty if the volume is damaged or missing, and its files must answer. */
  <T> Optional<T> read(Volume volume, Supplier<T> reading) {
    try {
      return isUsable(volume.name()) ? Optional.of(reading.get()) : Optional.empty();
    } catch (MalformedException | UncheckedIOException failure) {
      if (giveUpIfDamage(volume.name(), failure)) {
        damageFound.increment();
        LOG.warn("going on without an index: {}", failure.getMessage());
      }
      return Optional.empty();
    }
  }

  /** Throws a failure that may pass. Returns whether the damage is news. */
  boolean giveUpIfDamage(String name, RuntimeException failure) {
    if (!FileCheck.isDamage(failure)) {
      throw failure;
    }
    return giveUp(name);
  }

  boolean giveUp(String name) {
    return unusable.add(name);
  }

  boolean isUsable(String name) {
    return !unusable.contains(name);
  }

  void retain(Set<String> wanted) {
    unusable.retainAll(wanted);
  }
}
