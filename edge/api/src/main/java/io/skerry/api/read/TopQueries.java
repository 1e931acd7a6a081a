package io.skerry.api.read;

import io.skerry.runtime.security.Caller;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** What a gateway's recent reads have cost, summed for each query and minute. Thread-safe. */
final class TopQueries {
  static final int BYTES_MAX = 16 << 20;

  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int ENTRY_OVERHEAD_BYTES = 300;

  /** The hash tells apart long texts that begin alike. */
  private record Query(Caller caller, String path, String text, int hash, long rangeSeconds) {
    long bytes() {
      String db = caller.db();
      return ENTRY_OVERHEAD_BYTES
          + 2L * (path.length() + text.length() + (db == null ? 0 : db.length()));
    }
  }

  private record Key(long minute, Query query) {}

  private record Cost(long count, long nanos, long memoryBytes) {
    Cost plus(Cost other) {
      return new Cost(count + other.count, nanos + other.nanos, memoryBytes + other.memoryBytes);
    }
  }

  private record Ranking(String name, String member, ToDoubleFunction<Cost> measure) {}

  private static final List<Ranking> RANKINGS =
      List.of(
          new Ranking("topByCount", "count", cost -> (double) cost.count),
          new Ranking(
              "topByAvgDuration", "avgDurationSeconds", cost -> seconds(cost.nanos / cost.count)),
          new Ranking("topBySumDuration", "sumDurationSeconds", cost -> seconds(cost.nanos)),
          new Ranking(
              "topByAvgMemoryUsage",
              "avgMemoryBytes",
              cost -> Math.rint((double) cost.memoryBytes / cost.count)));

  /** The oldest first. */
  private final SequencedMap<Key, Cost> costs = new LinkedHashMap<>();

  private long bytes;

  synchronized void add(
      Caller caller, String path, Subject subject, long nanos, long memoryBytes, long nowNanos) {
    var query =
        new Query(
            caller,
            path,
            subject.shortText(),
            subject.text().hashCode(),
            Math.round(subject.rangeMillis() / 1e3));
    var key = new Key(Math.floorDiv(nowNanos, MINUTE_NANOS), query);
    if (costs.merge(key, new Cost(1, nanos, memoryBytes), Cost::plus).count == 1) {
      bytes += query.bytes();
    }
    while (bytes > BYTES_MAX) {
      bytes -= costs.pollFirstEntry().getKey().query.bytes();
    }
  }

  /** In VictoriaMetrics' shape, but every entry has all the measures, its token and its path. */
  byte[] toJson(Predicate<Caller> visible, int topN, long lifetimeMillis, long nowNanos) {
    long firstMinute = Math.floorDiv(nowNanos / 1_000_000 - lifetimeMillis, 60_000);
    Map<Query, Cost> sums = new HashMap<>();
    copy()
        .forEach(
            entry -> {
              Key key = entry.getKey();
              if (key.minute >= firstMinute && visible.test(key.query.caller)) {
                sums.merge(key.query, entry.getValue(), Cost::plus);
              }
            });
    var out = new JsonWriter().raw("{\"status\":\"ok\",\"topN\":").string(Integer.toString(topN));
    out.raw(",\"maxLifetime\":\"").seconds(lifetimeMillis).raw("s\"");
    for (Ranking ranking : RANKINGS) {
      List<Map.Entry<Query, Cost>> top =
          sums.entrySet().stream()
              .sorted(
                  Map.Entry.comparingByValue(
                      Comparator.comparingDouble(ranking.measure).reversed()))
              .limit(topN)
              .toList();
      out.raw(',').string(ranking.name).raw(":[");
      for (int index = 0; index < top.size(); index++) {
        write(top.get(index).getKey(), top.get(index).getValue(), out.comma(index));
      }
      out.raw(']');
    }
    return out.raw("}\n").bytes().toArray();
  }

  private synchronized List<Map.Entry<Key, Cost>> copy() {
    return costs.entrySet().stream().map(Map.Entry::copyOf).toList();
  }

  private static void write(Query query, Cost cost, JsonWriter out) {
    out.raw("{\"query\":").string(query.text).raw(",\"path\":").string(query.path);
    out.raw(",\"token\":").string(query.caller.name());
    out.raw(",\"timeRangeSeconds\":").integer(query.rangeSeconds);
    for (Ranking ranking : RANKINGS) {
      out.raw(',').string(ranking.member).raw(':').number(ranking.measure.applyAsDouble(cost));
    }
    out.raw('}');
  }

  private static double seconds(long nanos) {
    return Math.rint(nanos / 1e3) / 1e6;
  }
}
