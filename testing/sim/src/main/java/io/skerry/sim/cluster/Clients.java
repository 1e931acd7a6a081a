package io.skerry.sim.cluster;

import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writers and readers at work on all gateways at once. */
public final class Clients {
  private final SimCluster cluster;
  private final SimWorld world;
  private final Writers writers;
  private final Readers readers;
  private final int longestGapMicros;
  private boolean working;

  public Clients(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    Fleet fleet = new Fleet(cluster);
    writers = new Writers(cluster, fleet);
    readers = new Readers(cluster, fleet, "m_[wab]", cluster.history());
    longestGapMicros = world.random().nextInt(30_000, 150_000);
  }

  public void start() {
    working = true;
    actLater();
  }

  /**
   * Sends a row to every region at a steady pace until it is stopped, as a shuffled sender does.
   */
  public void keepWritingEveryRegion(Duration gap) {
    working = true;
    writers.writeOneRowEach(everyRegion());
    world.after(
        gap,
        () -> {
          if (working) {
            keepWritingEveryRegion(gap);
          }
        });
  }

  /** Reads each region by itself, through a gateway drawn anew each time. */
  public void readEachRegion() {
    for (int region : everyRegion()) {
      readers.read(new int[] {region}, true, _ -> {});
    }
  }

  public void stop() {
    working = false;
  }

  private void actLater() {
    // Bursts put several parts of one region in flight together.
    int gapMicros = world.random().nextInt(world.chance(0.3) ? 2_000 : longestGapMicros);
    world.after(
        Duration.ofNanos(gapMicros * 1_000L),
        () -> {
          if (working) {
            act();
            actLater();
          }
        });
  }

  private void act() {
    int regions = cluster.shape().ranges();
    if (world.chance(0.1)) {
      int[] read = world.chance(0.2) ? everyRegion() : new int[] {world.random().nextInt(regions)};
      readers.read(read, world.chance(0.7), _ -> {});
      return;
    }
    int certain = world.random().nextInt(regions);
    int[] written =
        IntStream.range(0, regions)
            .filter(region -> region == certain || world.chance(0.25))
            .toArray();
    writers.write(
        written,
        outcome -> {
          if (outcome == Write.Outcome.ACKNOWLEDGED && world.chance(0.1)) {
            world.after(Duration.ZERO, () -> readers.read(new int[] {certain}, true, _ -> {}));
          }
        });
  }

  private int[] everyRegion() {
    return IntStream.range(0, cluster.shape().ranges()).toArray();
  }

  public void writeEveryRegion(Duration limit) {
    untilSuccess(
        world,
        "a write to every region",
        limit,
        done ->
            writers.write(
                everyRegion(), outcome -> done.accept(outcome == Write.Outcome.ACKNOWLEDGED)));
  }

  public void readEveryRegion(Duration limit) {
    untilSuccess(world, "a read of every region", limit, this::readEveryRegion);
  }

  /** Tries once, through any gateway, and says whether that succeeded. */
  public void readEveryRegion(Consumer<Boolean> onEnd) {
    readers.read(everyRegion(), true, onEnd);
  }

  /** Waits for the writes whose gateways still owe an answer. */
  public void awaitAnswers(Duration limit) {
    for (Write write : cluster.history().writes()) {
      world.await("an answer to " + write.id(), limit, () -> !write.owed());
    }
  }

  static void untilSuccess(
      SimWorld world, String what, Duration limit, Consumer<Consumer<Boolean>> attempt) {
    long endNanos = world.nowNanos() + limit.toNanos();
    while (world.nowNanos() < endNanos) {
      List<Boolean> result = new ArrayList<>();
      attempt.accept(result::add);
      if (world.runUntil(limit, () -> !result.isEmpty()) && result.getFirst()) {
        return;
      }
      world.runFor(Duration.ofMillis(100));
    }
    throw world.failure("NoProgress: " + what + " did not succeed in " + limit.toSeconds() + " s");
  }
}
