package io.skerry.sim.cluster;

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
 * An HA pair that scrapes a device in every region, and readers of it. A scrape's value is its
 * number. Like Prometheus, a replica sends in order, tries again through any gateway, and is down
 * now and then.
 */
public final class Pair {
  /** The samples are 15 s apart by their timestamps, but come this often. */
  private static final Duration PACE = Duration.ofMillis(200);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Fleet fleet;
  private final History history;
  private final Writers writers;
  private final Readers readers;
  private final Scrapes scrapes;
  private final List<Replica> replicas = List.of(new Replica(0), new Replica(1));
  private int nextScrape;
  private boolean working;

  public Pair(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    fleet = new Fleet(cluster);
    history = new History(cluster.shape().ranges());
    writers = new Writers(cluster, fleet);
    readers = new Readers(cluster, fleet, "p_v", history);
    scrapes =
        new Scrapes(Writers.NOW_NANOS, Duration.ofMillis(world.random().nextInt(-7000, 7000)));
  }

  public void start() {
    working = true;
    tick();
  }

  /** Stops scraping, and waits until both have sent all that they took. */
  public void finish(Duration limit) {
    working = false;
    world.await(
        "the pair's backlog", limit, () -> replicas.stream().allMatch(it -> it.queue.isEmpty()));
  }

  public void readAll(Duration limit) {
    Clients.untilSuccess(
        world, "a read of the pair", limit, done -> readers.read(everyRegion(), true, done));
  }

  public void check() {
    new EachScrapeShowsOnce(scrapes).check(history);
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
    private final int number;
    private final List<Integer> queue = new ArrayList<>();
    private int downUntil;
    private int tries;
    private boolean sending;

    Replica(int number) {
      this.number = number;
    }

    /** Once back, it takes three scrapes at least. Fewer do not tell a reader the interval. */
    void scrape(int scrape) {
      if (scrape >= downUntil + 3 && world.chance(0.15)) {
        downUntil = scrape + world.pick(List.of(1, 1, 2, 5, 20));
      }
      if (scrape >= downUntil) {
        queue.add(scrape);
        send();
      }
    }

    private void send() {
      if (sending || queue.isEmpty()) {
        return;
      }
      sending = true;
      int thisTry = ++tries;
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
                          batch.forEach(it -> scrapes.acknowledge(number, it, world.nowNanos()));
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

    private StringBuilder linesOf(List<Integer> batch) {
      StringBuilder lines = new StringBuilder();
      for (int scrape : batch) {
        for (int region : everyRegion()) {
          Writers.addLine(
              lines,
              "p," + Writers.REPLICA_LABEL + "=r" + number,
              fleet.devices(region).getFirst(),
              "v=" + scrape,
              scrapes.timestamp(number, scrape));
        }
      }
      return lines;
    }
  }
}
