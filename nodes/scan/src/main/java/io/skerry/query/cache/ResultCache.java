package io.skerry.query.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link Entry entries}, bounded in bytes. Questions that were asked only once, as rules
 * are, can push those that were asked again out of no more than half of it. Thread-safe.
 */
public final class ResultCache {
  /** How many ranges of time a region keeps for one shape. */
  private static final int RANGES_MAX = 32;

  private record Key(int region, Slice shape) {}

  final long capacityBytes;
  final Metrics.Counter hitSteps;
  final Metrics.Counter missedSteps;

  private final Metrics.Gauge size;

  /** These all have the oldest first. */
  private final Map<Key, List<Entry>> byKey = new HashMap<>();

  private final SequencedSet<Entry> askedOnce = new LinkedHashSet<>();
  private final SequencedSet<Entry> askedAgain = new LinkedHashSet<>();
  private long askedOnceBytes;
  private long bytes;

  public ResultCache(long capacityBytes, Metrics metrics) {
    this.capacityBytes = capacityBytes;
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

  /** Of the entries that have the most of a question's times, the latest. */
  synchronized @Nullable Entry find(int region, Question question) {
    Entry best = null;
    int most = 1;
    for (Entry entry : byKey.getOrDefault(new Key(region, question.shape), List.of())) {
      int shared = question.stepsAlsoOf(entry.question).count();
      if (shared >= most) {
        best = entry;
        most = shared;
      }
    }
    return best;
  }

  synchronized void add(Entry entry, boolean wasAskedBefore) {
    if (!entry.version.tryHold()) {
      return;
    }
    List<Entry> ranges = byKey.computeIfAbsent(keyOf(entry), _ -> new ArrayList<>(2));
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
    byKey.entrySet().stream()
        .filter(each -> each.getKey().shape.equals(shape))
        .flatMap(each -> each.getValue().stream())
        .toList()
        .forEach(this::remove);
    size.set((double) bytes);
  }

  private void remove(Entry entry) {
    List<Entry> ranges = Objects.requireNonNull(byKey.get(keyOf(entry)));
    ranges.remove(entry);
    if (ranges.isEmpty()) {
      byKey.remove(keyOf(entry));
    }
    askedAgain.remove(entry);
    askedOnceBytes -= askedOnce.remove(entry) ? entry.heapBytes : 0;
    bytes -= entry.heapBytes;
    entry.version.release();
  }

  private static Key keyOf(Entry entry) {
    return new Key(entry.region, entry.question.shape);
  }
}
