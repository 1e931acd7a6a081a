package io.skerry.api.read;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.protocol.ReadClient;
import io.skerry.runtime.http.HttpExchange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The reads that may hold memory only because their clients are slow. They give it up for a rule,
 * and for a smaller query, unless they are more urgent. Thread-safe.
 */
final class UnreadAnswers {
  /** A client that has kept its answer waiting for less than this is not slow. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** An export is promised to a client that keeps this pace. */
  private static final long EXPORT_BYTES_PER_SECOND = 100 << 10;

  private record Read(HttpExchange exchange, ReadClient.Rank rank, boolean export) {
    boolean waitsForClient() {
      return exchange.waitForClient().compareTo(PATIENCE) >= 0;
    }

    boolean isUnread() {
      long earnedSeconds = export ? exchange.streamedBytes() / EXPORT_BYTES_PER_SECOND : 0;
      return exchange.waitForClient().compareTo(PATIENCE.plusSeconds(earnedSeconds)) >= 0;
    }
  }

  private record Victim(Read read, QueryBudget budget, long bytes) {}

  private final Map<QueryBudget, Read> reads = new ConcurrentHashMap<>();

  void add(QueryBudget budget, HttpExchange exchange, ReadClient.Rank rank, boolean export) {
    reads.put(budget, new Read(exchange, rank, export));
  }

  void remove(QueryBudget budget) {
    reads.remove(budget);
  }

  boolean isUrgent(QueryBudget budget) {
    Read read = reads.get(budget);
    return read != null && read.rank.isUrgent();
  }

  /** Frees a little for a rule that waits for room, unless the running queries will free enough. */
  boolean breakOffForTurn(QueryBudget rule, long roomBytes, QueryMemory memory) {
    return heldBytes() + roomBytes > memory.largeQueriesBytes()
        && breakOffFor(rule, memory.smallQueryBytes());
  }

  /** The memory that comes back only at clients' pace. */
  private long heldBytes() {
    return reads.entrySet().stream()
        .filter(each -> each.getValue().export || each.getValue().waitsForClient())
        .mapToLong(each -> each.getKey().reservedBytes())
        .sum();
  }

  /**
   * Frees so many bytes for a read, from the least urgent and then the largest. Returns false, and
   * breaks off nothing, if they do not hold that much.
   */
  boolean breakOffFor(QueryBudget asker, long bytes) {
    ReadClient.Rank rank = Objects.requireNonNull(reads.get(asker)).rank;
    List<Victim> victims =
        reads.entrySet().stream()
            .map(each -> new Victim(each.getValue(), each.getKey(), each.getKey().reservedBytes()))
            .filter(each -> each.read.rank.compareTo(rank) >= 0)
            // An export waits for its client by design, and mostly holds little.
            .filter(
                each ->
                    each.read.export
                        ? rank.isUrgent() && each.bytes >= bytes
                        : rank.isUrgent() || each.bytes >= bytes)
            .filter(each -> each.read.isUnread())
            .sorted(
                Comparator.comparing((Victim each) -> each.read.rank)
                    .thenComparingLong(Victim::bytes)
                    .reversed())
            .toList();
    if (victims.stream().mapToLong(Victim::bytes).sum() < bytes) {
      return false;
    }
    long freed = 0;
    for (Victim victim : victims) {
      if (freed < bytes && victim.read.exchange.stopWaitingForClient()) {
        victim.budget.close();
        freed += victim.bytes;
      }
    }
    return freed > 0;
  }
}
