package io.skerry.sim.cluster;

import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Scrapes;
import io.skerry.sim.history.Write;
import io.skerry.sim.promises.EachScrapeShowsOnce;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An HA pair that scrapes two devices in every region, and readers of it. A scrape's value is its
 * number. Like Prometheus, a replica spreads its series over shards, each of which sends in order,
 * stalls on its own, and tries again through any gateway. A replica dies now and then, maybe in the
 * middle of a scrape.
 */
public final class Pair {
  /** The samples are 15 s apart by their timestamps, but come this often. */
  private static final Duration PACE = Duration.ofMillis(200);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STALL = Duration.ofSeconds(3);
  private static final int SHARDS = 2;

  /** Fewer scrapes in a row do not tell a reader the interval. */
  private static final int RUN_MIN = 3;

  private final SimCluster cluster;
  private final SimWorld world;
  private final Fleet fleet;
  private final History history;
  private final Writers writers;
  private final Readers readers;
  private final Scrapes scrapes;
  private final List<Replica> replicas;
  private int nextScrape;
  private boolean working;

  public Pair(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    fleet = new Fleet(cluster);
    history = new History(cluster.shape().ranges());
    writers = new Writers(cluster, fleet);
    readers = new Readers(cluster, fleet, "p_v", history);
    int offsetMillis = world.chance(0.3) ? 0 : world.random().nextInt(-7000, 7000);
    scrapes = new Scrapes(Writers.NOW_NANOS, Duration.ofMillis(offsetMillis));
    replicas = List.of(new Replica(0), new Replica(1));
  }

  public void start() {
    working = true;
    tick();
  }

  /** Stops scraping, and waits until both have sent all that they took. */
  public void finish(Duration limit) {
    working = false;
    world.await(
        "the pair's backlog",
        limit,
        () ->
            replicas.stream().flatMap(it -> it.shards.stream()).allMatch(it -> it.queue.isEmpty()));
    for (int region : everyRegion()) {
      if (scrapes.acknowledgedBefore(region, Long.MAX_VALUE).isEmpty()) {
        throw world.failure("region " + region + " acknowledged none of the pair's writes");
      }
    }
  }

  /** Reads the pair's series, and then each replica's copy of them. */
  public void readAll(Duration limit) {
    for (Readers each :
        List.of(readers, replicas.getFirst().ownReaders, replicas.getLast().ownReaders)) {
      Clients.untilSuccess(
          world, "a read of the pair", limit, done -> each.read(everyRegion(), true, done));
    }
  }

  public void check() {
    new EachScrapeShowsOnce(scrapes).check(history);
    replicas.forEach(
        replica -> new EachScrapeShowsOnce(replica.ownScrapes).check(replica.ownHistory));
  }

  private void tick() {
    if (working) {
      int scrape = nextScrape++;
      replicas.forEach(replica -> replica.scrape(scrape));
      if (world.chance(0.3)) {
        readers.read(
            new int[] {world.random().nextInt(history.regions())}, world.chance(0.7), _ -> {});
      }
      world.after(PACE, this::tick);
    }
  }

  private int[] everyRegion() {
    return IntStream.range(0, history.regions()).toArray();
  }

  private final class Replica {
    private final List<Shard> shards;
    private final Scrapes ownScrapes;
    private final History ownHistory = new History(history.regions());
    private final Readers ownReaders;
    private int downUntil;

    Replica(int number) {
      ownScrapes = new Scrapes(scrapes.timestamp(number, 0), Duration.ZERO);
      Matcher own = Matcher.equal(Writers.REPLICA_LABEL, "r" + number).asOnReplica();
      ownReaders =
          new Readers(cluster, fleet, Selection.of(Matcher.metric("p_v"), own), ownHistory);
      shards = IntStream.range(0, SHARDS).mapToObj(shard -> new Shard(number, shard)).toList();
    }

    void scrape(int scrape) {
      if (scrape < downUntil) {
        return;
      }
      boolean dies = scrape >= downUntil + RUN_MIN && world.chance(0.15);
      if (dies) {
        downUntil = scrape + world.pick(List.of(1, 1, 2, 5, 20));
      }
      for (Shard shard : shards) {
        if (!dies || world.chance(0.3)) {
          shard.queue.add(scrape);
          shard.send();
        }
      }
    }
  }

  /** One replica's queue for one device of each region. */
  private final class Shard {
    private final int replica;
    private final int number;
    private final List<Integer> queue = new ArrayList<>();
    private int tries;
    private boolean sending;

    Shard(int replica, int number) {
      this.replica = replica;
      this.number = number;
    }

    private void send() {
      if (sending || queue.isEmpty()) {
        return;
      }
      sending = true;
      int thisTry = ++tries;
      if (working && world.chance(0.05)) {
        world.after(STALL, () -> end(thisTry));
        return;
      }
      List<Integer> batch = List.copyOf(queue);
      world.after(TIMEOUT, () -> end(thisTry));
      cluster
          .anyGateway()
          .ifPresent(
              gateway ->
                  writers.send(
                      gateway,
                      history.begin(gateway.host().id(), world.nowNanos()),
                      linesOf(batch),
                      outcome -> {
                        if (outcome == Write.Outcome.ACKNOWLEDGED) {
                          for (Scrapes.Sample sample : samplesOf(batch)) {
                            scrapes.acknowledge(sample, world.nowNanos());
                            replicas.get(replica).ownScrapes.acknowledge(sample, world.nowNanos());
                          }
                          queue.removeAll(batch);
                        }
                        world.after(PACE.dividedBy(4), () -> end(thisTry));
                      }));
    }

    private void end(int thisTry) {
      if (thisTry == tries) {
        sending = false;
        send();
      }
    }

    private List<Scrapes.Sample> samplesOf(List<Integer> batch) {
      List<Scrapes.Sample> samples = new ArrayList<>();
      for (int scrape : batch) {
        for (int region : everyRegion()) {
          samples.add(new Scrapes.Sample(region, fleet.devices(region).get(number), scrape));
        }
      }
      return samples;
    }

    private StringBuilder linesOf(List<Integer> batch) {
      StringBuilder lines = new StringBuilder();
      for (Scrapes.Sample sample : samplesOf(batch)) {
        Writers.addLine(
            lines,
            "p," + Writers.REPLICA_LABEL + "=r" + replica,
            sample.device(),
            "v=" + sample.scrape(),
            scrapes.timestamp(replica, sample.scrape()));
      }
      return lines;
    }
  }
}
