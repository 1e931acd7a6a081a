package io.skerry.bench.day;

import java.time.Duration;
import java.util.List;

/**
 * What a run of the day does.
 *
 * @param national whether it is a country's grid, and not Tidewire's
 * @param scale the share of the series, points, readers and moves
 * @param slice whether the store has that same share of the nodes. A read that names no site goes
 *     to every node, so those reads keep their full rate, and zones shrink instead.
 * @param warmup the time before the measured part. In an incident it counts from the first read.
 * @param stormFactor how many times the usual dashboards are open during a storm
 * @param checkedSites how many sites of each kind and sender are read back afterwards
 * @param shard this generator's part of it all
 * @param healthChecks whether clients leave a gateway that is not ready, as behind a load balancer
 * @param cold whether the load meets the store as it is, with no earlier hour loaded first
 * @param inFlight the most requests that each kind of sender has under way, or 0 for its own limit
 */
public record Plan(
    Scenario scenario,
    boolean national,
    double scale,
    boolean slice,
    Duration warmup,
    Duration duration,
    double stormFactor,
    int checkedSites,
    long seed,
    Shard shard,
    boolean healthChecks,
    boolean cold,
    int inFlight,
    List<Fault> faults) {
  /** What happens in a run. */
  public enum Scenario {
    /** Six kinds of sender, rules and dashboards. */
    DAY,
    /** Grouped lines, and then many small reads, a quarter of them by zone or device. */
    INCIDENT,
    /** The day, with far more dashboards than can be served for the whole measured part. */
    STORM
  }

  private static final Duration QUIET_BEFORE_INCIDENT = Duration.ofSeconds(15);
  private static final Duration CALM_AFTER_STORM = Duration.ofSeconds(30);
  private static final Duration LONGEST = Duration.ofHours(24);

  public Plan {
    if (!(scale >= 0.0001 && scale <= 10)) {
      throw new IllegalArgumentException("the scale is from 0.0001 to 10");
    }
    if (!duration.isPositive() || warmup.plus(duration).compareTo(LONGEST) > 0) {
      throw new IllegalArgumentException("a run lasts from a second to 24 hours");
    }
    if (!(stormFactor >= 1 && stormFactor <= 1000) || checkedSites < 0) {
      throw new IllegalArgumentException(
          "a storm's factor is from 1 to 1000, and --check-sites cannot be negative");
    }
    if (inFlight < 0) {
      throw new IllegalArgumentException("--in-flight cannot be negative");
    }
  }

  private double share() {
    return scale / shard.count();
  }

  long series(long atTidewire) {
    return Math.round(atTidewire * share() * (national ? 160 / 30.0 : 1));
  }

  long pointsPerSecond(long atTidewire) {
    return Math.round(atTidewire * share() * (national ? 2 : 1));
  }

  int siteReaders(double atTidewire) {
    return (int) Math.ceil(atTidewire * share() * (national ? 4 : 1));
  }

  int readersOfAllNodes(double atTidewire) {
    return (int) Math.ceil(atTidewire * (slice ? 1 : scale) * (national ? 4 : 1) / shard.count());
  }

  int devicesPerZone() {
    return (int) Math.max(100, 2000 * (slice ? scale : 1));
  }

  double movesPerSecond() {
    return 10 * share();
  }

  /** The share of reads that name no site. */
  double wideShare() {
    return scenario == Scenario.INCIDENT ? 1 / 4.0 : 1 / 8.0;
  }

  /** Whether a second is measured, and in no fault's span. */
  boolean isCalm(int second) {
    return second >= measuredFromSecond() && second < measuredToSecond() && !inFault(second);
  }

  boolean inFault(int second) {
    return faults.stream().anyMatch(fault -> fault.spans(second));
  }

  int firstReadSecond() {
    return scenario == Scenario.INCIDENT ? (int) QUIET_BEFORE_INCIDENT.toSeconds() : 0;
  }

  int measuredFromSecond() {
    return firstReadSecond() + (int) warmup.toSeconds();
  }

  int measuredToSecond() {
    return measuredFromSecond() + (int) duration.toSeconds();
  }

  /** A run goes on past its measured time until each fault's span has ended. */
  int seconds() {
    int calm = scenario == Scenario.STORM ? (int) CALM_AFTER_STORM.toSeconds() : 0;
    return faults.stream()
        .mapToInt(Fault::spanToSecond)
        .reduce(measuredToSecond() + calm, Math::max);
  }
}
