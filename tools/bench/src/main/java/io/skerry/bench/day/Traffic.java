package io.skerry.bench.day;

import static io.skerry.bench.grid.Source.COLLECTED;
import static io.skerry.bench.grid.Source.PUSHED;
import static io.skerry.bench.grid.Source.SCRAPED;

import io.skerry.bench.grid.EarlierHour;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Source;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.load.Schedule;
import java.util.List;

/**
 * What one kind of sender sends at Tidewire's size. Each kind has sites of its own.
 *
 * @param burstRate the points a second for 2 s of every 10
 * @param lines in a request: rows of ten fields, or samples if they are scraped
 * @param agents how many senders or shards there are. Each has one request at a time.
 * @param connections how many of those requests the proxy lets through at once
 */
record Traffic(
    Agent agent,
    Source source,
    Devices devices,
    long series,
    long rate,
    long burstRate,
    int lines,
    boolean shuffled,
    int agents,
    int connections) {
  private static final int FIELDS = 10;
  private static final int LATE_PERCENT = 3;

  /** What a sender's devices are. */
  enum Devices {
    METERS,
    SUBSTATIONS,
    BOTH
  }

  private static final List<Traffic> DAY =
      List.of(
          substations(Agent.TELEGRAF, PUSHED, 1_000_000, 25, false, 10_000, 2048),
          substations(Agent.INFLUX_CLIENT, PUSHED, 1_000_000, 25, false, 10_000, 2048),
          substations(Agent.PROMETHEUS, SCRAPED, 1_500_000, 2000, true, 1000, 1000),
          substations(Agent.VMAGENT, SCRAPED, 500_000, 10_000, false, 128, 128),
          meters(Agent.HEAD_END, COLLECTED, 980_000, 2_380_000, 1000, 256),
          meters(Agent.BRIDGE, PUSHED, 20_000, 20_000, 1, 1024));

  private static final List<Traffic> INCIDENT =
      List.of(
          new Traffic(
              Agent.INFLUX_CLIENT,
              COLLECTED,
              Devices.BOTH,
              30_000_000,
              3_000_000,
              3_000_000,
              100,
              false,
              1024,
              1024));

  /** Most report every 3 s. */
  private static Traffic substations(
      Agent agent,
      Source source,
      long rate,
      int lines,
      boolean shuffled,
      int agents,
      int connections) {
    return new Traffic(
        agent,
        source,
        Devices.SUBSTATIONS,
        rate * 5 / 2,
        rate,
        rate,
        lines,
        shuffled,
        agents,
        connections);
  }

  /** They report every 20 s. */
  private static Traffic meters(
      Agent agent, Source source, long rate, long burstRate, int lines, int agents) {
    return new Traffic(
        agent, source, Devices.METERS, rate * 20, rate, burstRate, lines, true, agents, agents);
  }

  static List<Traffic> of(Plan plan) {
    return plan.scenario() == Plan.Scenario.INCIDENT ? INCIDENT : DAY;
  }

  Grid grid(Plan plan, String name, long startMillis, EarlierHour hour) {
    List<Traffic> all = of(plan);
    long pointsPerSecond = plan.pointsPerSecond(rate);
    return new Grid(
        new Workload(
            name,
            plan.seed(),
            plan.series(series),
            FIELDS,
            // Agents send at least once a second.
            Math.clamp(pointsPerSecond / (source == SCRAPED ? 1 : FIELDS), 1, lines),
            shuffled,
            /* scattered= */ source == SCRAPED,
            /* even= */ devices == Devices.METERS,
            /* orderly= */ false,
            /* hotPercent= */ 0,
            plan.shard().number() * all.size() + all.indexOf(this),
            plan.shard().count() * all.size(),
            startMillis,
            Schedule.newPointsOf(pointsPerSecond),
            /* extraLabels= */ 0,
            new Population(
                devices == Devices.SUBSTATIONS, LATE_PERCENT, plan.devicesPerZone(), source)),
        hour);
  }
}
