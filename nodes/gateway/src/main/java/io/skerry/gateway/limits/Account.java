package io.skerry.gateway.limits;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one token has written through all gateways, and what it may still write. */
final class Account {
  private static final Logger LOG = LoggerFactory.getLogger(Account.class);
  private static final long WARNING_GAP_NANOS = Duration.ofMinutes(1).toNanos();
  private static final Duration HOUR = Duration.ofHours(1);
  private static final long WRITE_LIFE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int METRICS_KEPT = 16;

  /** The share of an hour's new series that need not wait for a leader's word. */
  private static final double PENDING_SHARE = 0.1;

  /** A metric's growth, until it has had none for an hour. */
  private record Growing(Growth growth, long lastNanos) {}

  /** Another gateway's word for its writes on their way. It lapses once they must have ended. */
  private record Reserved(long series, long heardNanos) {}

  final String token;
  final Allowance points;
  final Allowance newSeries;
  final KnownReplicas replicas;
  final Metrics.Counter pointsStoredHere;
  private final Metrics.Counter newSeriesHere;
  private final Map<Limit, Metrics.Counter> refusedHere = new EnumMap<>(Limit.class);
  private final RecentCount pointsLastMinute;
  private final RecentCount newSeriesLastHour;
  private final RecentCount pendingSeriesLastHour;
  private final RecentCount doubtfulSeriesLastHour;
  private final RecentCount refusedLastHour;
  private final RecentCount refusedSeriesLastMinute;
  private final Map<String, Growing> growing = new LinkedHashMap<>();

  private final Map<Address, Reserved> reservedElsewhere = new HashMap<>();
  private final Metrics.Counter leftOutHere;
  private final RecentlyLeftOut leftOut;
  private long reservedHere;
  private long nextWarningNanos;

  // What the other gateways have not been told yet.
  private long untoldPoints;
  private long untoldRefusals;
  private LeftOut untoldLeftOut = LeftOut.NOTHING;
  private final List<Growth> untoldGrowth = new ArrayList<>();

  Account(String token, Metrics metrics, long nowNanos) {
    this.token = token;
    points = new Allowance(Limit.POINTS_PER_SECOND, nowNanos);
    newSeries = new Allowance(Limit.NEW_SERIES_PER_HOUR, nowNanos);
    replicas = new KnownReplicas(nowNanos);
    pointsLastMinute = new RecentCount(Duration.ofMinutes(1), nowNanos);
    newSeriesLastHour = new RecentCount(HOUR, nowNanos);
    refusedSeriesLastMinute = new RecentCount(Duration.ofMinutes(1), nowNanos);
    pendingSeriesLastHour = new RecentCount(HOUR, nowNanos);
    doubtfulSeriesLastHour = new RecentCount(HOUR, nowNanos);
    refusedLastHour = new RecentCount(HOUR, nowNanos);
    pointsStoredHere =
        metrics.counter(
            "skerry_gateway_token_points_total", "Points acknowledged, by token", "token", token);
    leftOut = new RecentlyLeftOut(nowNanos);
    nextWarningNanos = nowNanos;
    leftOutHere =
        metrics.counter(
            "skerry_gateway_left_out_total",
            "Lines, series, points and whole requests that were refused for good",
            "token",
            token);
    newSeriesHere =
        metrics.counter(
            "skerry_gateway_new_series_total",
            "Series begun: counted for a token with a limit on them, and otherwise estimated",
            "token",
            token);
    for (Limit limit : Limit.values()) {
      refusedHere.put(
          limit,
          metrics.counter(
              "skerry_gateway_limited_writes_total",
              "Writes refused for a token's limit",
              "token",
              token,
              "limit",
              limit.label()));
    }
  }

  void configure(ClusterSettings settings, long nowNanos) {
    points.setLimit(settings.get(Limit.POINTS_PER_SECOND.of(token)), nowNanos);
    newSeries.setLimit(settings.get(Limit.NEW_SERIES_PER_HOUR.of(token)), nowNanos);
  }

  /** A negative count gives back the points of a write that admission refused. */
  void usePoints(long count, long nowNanos) {
    untoldPoints += count;
    points.charge(count, nowNanos);
    pointsLastMinute.add(count, nowNanos);
  }

  /** Keeps room for the new series of a write on its way. A negative count frees it. */
  void reserveSeries(long count) {
    reservedHere += count;
  }

  /** The new series that writes on their way, through any gateway, may yet be charged. */
  long reservedSeries(long nowNanos) {
    reservedElsewhere.values().removeIf(each -> nowNanos - each.heardNanos > WRITE_LIFE_NANOS);
    return reservedHere + reservedElsewhere.values().stream().mapToLong(Reserved::series).sum();
  }

  void grow(Growth growth, long nowNanos) {
    newSeriesHere.add(growth.newSeries());
    untoldGrowth.add(growth);
    addGrowth(growth, nowNanos);
  }

  void refuse(Limit limit, long nowNanos) {
    Objects.requireNonNull(refusedHere.get(limit)).increment();
    untoldRefusals++;
    refusedLastHour.add(1, nowNanos);
  }

  void leaveOut(LeftOut more, long nowNanos) {
    leftOutHere.add(more.count());
    leftOut.add(more, nowNanos);
    untoldLeftOut = untoldLeftOut.plus(more);
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_GAP_NANOS;
      LOG.warn("data from the token {} is left out: {}", token, more.causes());
    }
  }

  Optional<Problem> problem(long nowNanos) {
    return leftOut.problem(token, nowNanos);
  }

  void refuseSeries(long count, long nowNanos) {
    refusedSeriesLastMinute.add(count, nowNanos);
  }

  /** Whether series that are yet to be judged may pass. They may be known, so none is charged. */
  boolean tryPassPending(long count, long nowNanos) {
    if (count == 0 || !newSeries.isSet()) {
      return true;
    } else if (pendingSeriesLastHour.sum(nowNanos) + count > PENDING_SHARE * newSeries.limit()) {
      return false;
    }
    pendingSeriesLastHour.add(count, nowNanos);
    return true;
  }

  /**
   * Notes stored series that only unreadable files could have shown to be known. They take room
   * from each other, and none from series that are surely new.
   */
  void addDoubtful(long count, long nowNanos) {
    doubtfulSeriesLastHour.add(count, nowNanos);
  }

  long doubtfulSeries(long nowNanos) {
    return doubtfulSeriesLastHour.sum(nowNanos);
  }

  /** Whether it has lately begun more series than its limit allows, or tried to through here. */
  boolean isGrowingTooFast(long nowNanos) {
    return newSeriesLastHour.sum(nowNanos) > newSeries.limit()
        || refusedSeriesLastMinute.sum(nowNanos) > 0;
  }

  UsageMessage.Use takeUntold() {
    var use =
        new UsageMessage.Use(
            token,
            untoldPoints,
            untoldRefusals,
            List.copyOf(untoldGrowth),
            reservedHere,
            Optional.of(untoldLeftOut).filter(untold -> untold.count() > 0));
    untoldLeftOut = LeftOut.NOTHING;
    untoldPoints = 0;
    untoldRefusals = 0;
    untoldGrowth.clear();
    return use;
  }

  void heard(Address from, UsageMessage.Use use, Duration age, long nowNanos) {
    reservedElsewhere.put(from, new Reserved(use.reservedSeries(), nowNanos));
    points.chargeLate(use.points(), age, nowNanos);
    pointsLastMinute.add(use.points(), nowNanos);
    refusedLastHour.add(use.refusedWrites(), nowNanos);
    use.leftOut().ifPresent(more -> leftOut.add(more, nowNanos));
    use.growth().forEach(growth -> addGrowth(growth, nowNanos));
  }

  TokenUsage usage(long nowNanos) {
    forgetOldGrowth(nowNanos);
    return new TokenUsage(
        pointsLastMinute.sum(nowNanos),
        newSeriesLastHour.sum(nowNanos),
        refusedLastHour.sum(nowNanos),
        largestFirst());
  }

  private void addGrowth(Growth growth, long nowNanos) {
    newSeries.charge(growth.newSeries(), nowNanos);
    newSeriesLastHour.add(growth.newSeries(), nowNanos);
    forgetOldGrowth(nowNanos);
    if (growing.size() == METRICS_KEPT && !growing.containsKey(growth.metric())) {
      growing.remove(largestFirst().getLast().metric());
    }
    growing.merge(
        growth.metric(),
        new Growing(growth, nowNanos),
        (earlier, _) -> new Growing(earlier.growth.plus(growth), nowNanos));
  }

  private void forgetOldGrowth(long nowNanos) {
    growing.values().removeIf(metric -> nowNanos - metric.lastNanos > HOUR.toNanos());
  }

  private List<Growth> largestFirst() {
    return growing.values().stream()
        .map(Growing::growth)
        .sorted(Comparator.comparingLong(Growth::newSeries).reversed())
        .toList();
  }
}
