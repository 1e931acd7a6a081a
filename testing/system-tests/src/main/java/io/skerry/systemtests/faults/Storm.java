package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;

/**
 * Random faults that overlap: each node is frozen and killed on a schedule of its own, while the
 * network splits and heals. Only the log's disks are spared, since it survives one bad one at a
 * time.
 */
final class Storm implements Scenario.Action {
  private static final Duration LENGTH = Duration.ofSeconds(30);
  private static final int MAX_CALM_MILLIS = 16_000;
  private static final int MAX_FAULT_MILLIS = 2_500;

  private final LocalCluster cluster;
  private final Partitions network;
  private final History history;
  private final Random random;

  Storm(LocalCluster cluster, Partitions network, History history, Random random) {
    this.history = history;
    this.cluster = cluster;
    this.network = network;
    this.random = random;
  }

  @Override
  public void run() throws Exception {
    long endNanos = System.nanoTime() + LENGTH.toNanos();
    List<Future<Integer>> tormentors = new ArrayList<>();
    for (NodeProcess node : cluster.nodes()) {
      Random own = new Random(random.nextLong());
      tormentors.add(Background.call(() -> torment(node, own, endNanos)));
    }
    int faults = split(new Random(random.nextLong()), endNanos);
    for (Future<Integer> tormentor : tormentors) {
      faults += tormentor.get();
    }
    System.out.printf("  %d faults%n", faults);
  }

  private int torment(NodeProcess node, Random random, long endNanos)
      throws IOException, InterruptedException {
    int faults = 0;
    for (; sleepUnlessOver(random.nextInt(MAX_CALM_MILLIS), endNanos); faults++) {
      if (!node.isAlive()) {
        throw new IOException(node + " has exited by itself");
      }
      if (random.nextInt(3) > 0) {
        long since = history.now();
        node.freeze();
        Thread.sleep(random.nextInt(MAX_FAULT_MILLIS));
        node.thaw();
        history.add(new Event.Away(node.url(), since, history.now(), true));
      } else {
        node.kill();
        if (random.nextBoolean() && !node.role().equals("log")) {
          node.wipe();
        }
        node.start();
      }
    }
    return faults;
  }

  private int split(Random random, long endNanos) throws IOException, InterruptedException {
    int faults = 0;
    for (; sleepUnlessOver(random.nextInt(MAX_FAULT_MILLIS), endNanos); faults++) {
      List<NodeProcess> nodes = new ArrayList<>(cluster.nodes());
      Collections.shuffle(nodes, random);
      List<NodeProcess> few = nodes.subList(0, 1 + random.nextInt(3));
      switch (random.nextInt(3)) {
        case 0 -> network.isolate(few);
        case 1 -> network.cut(few, nodes.subList(nodes.size() / 2, nodes.size()));
        default -> network.cut(nodes.subList(nodes.size() / 2, nodes.size()), few);
      }
      Thread.sleep(random.nextInt(MAX_FAULT_MILLIS));
      network.heal();
    }
    return faults;
  }

  private static boolean sleepUnlessOver(int millis, long endNanos) throws InterruptedException {
    boolean inTime = System.nanoTime() + Duration.ofMillis(millis).toNanos() < endNanos;
    if (inTime) {
      Thread.sleep(millis);
    }
    return inTime;
  }
}
