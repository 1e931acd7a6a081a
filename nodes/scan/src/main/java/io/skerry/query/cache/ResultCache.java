package io.skerry.query.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.series.ChangeLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link Entry entries}, bounded in bytes. Questions that were asked only once, as rules
 * are, can push those that were asked again out of no more than half of it. Thread-safe.
 */
public final class ResultCache {
  /** How many ranges of time a region keeps for one shape. */
  private static final int RANGES_MAX = 32;

  private static final int SHAPES_REMEMBERED = 1 << 12;

  final long capacityBytes;
  final LongSupplier clockNanos;
  final Metrics.Counter hitSteps;
  final Metrics.Counter missedSteps;

  private final Metrics.Gauge size;

  /** By region and shape. These all have the oldest first. */
  private final Map<Integer, Map<Slice, List<Entry>>> byRegion = new HashMap<>();

  private final SequencedSet<Entry> askedOnce = new LinkedHashSet<>();
  private final SequencedSet<Entry> askedAgain = new LinkedHashSet<>();

  /** The hashes of recent shapes, each in the one place that it can have. */
  private final int[] askedShapes = new int[SHAPES_REMEMBERED];

  private long askedOnceBytes;
  private long bytes;

  public ResultCache(long capacityBytes, LongSupplier clockNanos, Metrics metrics) {
    this.capacityBytes = capacityBytes;
    this.clockNanos = clockNanos;
    hitSteps = steps(metrics, "hit");
    missedSteps = steps(metrics, "miss");
    size = metrics.gauge("skerry_storage_result_cache_bytes", "Bytes of cached results");
  }

  private static Metrics.Counter steps(Metrics metrics, String result) {
    return metrics.counter(
        "skerry_storage_result_cache_steps_total",
        "Steps of queries that were looked for in the result cache, once for each region",
        "result",
        result);
  }

  /** Notes that a shape is asked for, and says whether it probably was lately. */
  synchronized boolean noteAsked(Slice shape) {
    int hash = shape.hashCode();
    int before = askedShapes[hash & (SHAPES_REMEMBERED - 1)];
    askedShapes[hash & (SHAPES_REMEMBERED - 1)] = hash;
    return before == hash;
  }

  /** Of the entries that have the most of a question's times, the latest. */
  synchronized @Nullable Entry find(int region, Question question) {
    Entry best = null;
    int most = 1;
    for (Entry entry : shapesOf(region).getOrDefault(question.shape, List.of())) {
      int shared = question.stepsAlsoOf(entry.question).count();
      if (shared >= most) {
        best = entry;
        most = shared;
      }
    }
    return best;
  }

  /** Those of a region that were asked for again since a time. */
  synchronized List<Entry> refreshedSince(int region, long nanos) {
    List<Entry> found = new ArrayList<>();
    for (List<Entry> ranges : shapesOf(region).values()) {
      for (Entry entry : ranges) {
        if (entry.madeNanos - nanos >= 0 && askedAgain.contains(entry)) {
          found.add(entry);
        }
      }
    }
    return found;
  }

  /**
   * Adds a region's stored entries, but for the shapes that it has. What an earlier copy of the
   * region has left on this node goes, since it would hide them.
   */
  synchronized void inherit(int region, ChangeLog.Version now, List<Entry> stored) {
    shapesOf(region).values().stream()
        .flatMap(List::stream)
        .filter(entry -> !now.isComparableTo(entry.version, entry.joinsCopies))
        .toList()
        .forEach(this::remove);
    stored.stream()
        .filter(entry -> !shapesOf(region).containsKey(entry.question.shape))
        .toList()
        .forEach(entry -> add(entry, false));
    size.set((double) bytes);
  }

  synchronized void add(Entry entry, boolean wasAskedBefore) {
    if (!entry.version.tryHold()) {
      return;
    }
    List<Entry> ranges =
        byRegion
            .computeIfAbsent(entry.region, _ -> new LinkedHashMap<>())
            .computeIfAbsent(entry.question.shape, _ -> new ArrayList<>(2));
    ranges.add(entry);
    (wasAskedBefore ? askedAgain : askedOnce).add(entry);
    askedOnceBytes += wasAskedBefore ? 0 : entry.heapBytes;
    bytes += entry.heapBytes;
    for (int index = ranges.size() - 2; index >= 0; index--) {
      if (entry.question.supersedes(ranges.get(index).question)) {
        remove(ranges.get(index));
      }
    }
    if (ranges.size() > RANGES_MAX) {
      remove(ranges.getFirst());
    }
    while (bytes > capacityBytes) {
      remove((askedOnceBytes > capacityBytes / 2 ? askedOnce : askedAgain).getFirst());
    }
    size.set((double) bytes);
  }

  /** Drops every region's entries of a shape. */
  synchronized void forget(Slice shape) {
    byRegion.values().stream()
        .flatMap(shapes -> shapes.getOrDefault(shape, List.of()).stream())
        .toList()
        .forEach(this::remove);
    size.set((double) bytes);
  }

  private Map<Slice, List<Entry>> shapesOf(int region) {
    return byRegion.getOrDefault(region, Map.of());
  }

  private void remove(Entry entry) {
    Map<Slice, List<Entry>> shapes = shapesOf(entry.region);
    List<Entry> ranges = Objects.requireNonNull(shapes.get(entry.question.shape));
    ranges.remove(entry);
    if (ranges.isEmpty()) {
      shapes.remove(entry.question.shape);
    }
    if (shapes.isEmpty()) {
      byRegion.remove(entry.region);
    }
    askedAgain.remove(entry);
    askedOnceBytes -= askedOnce.remove(entry) ? entry.heapBytes : 0;
    bytes -= entry.heapBytes;
    entry.version.release();
  }
}
