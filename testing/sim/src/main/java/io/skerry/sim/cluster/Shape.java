package io.skerry.sim.cluster;

import java.util.random.RandomGenerator;

/** The size of a simulated cluster. */
public record Shape(
    int log,
    int storage,
    int gateways,
    int controllers,
    int regions,
    int topics,
    int followers,
    long writeBufferBytes,
    int splitDepth) {
  /** A small cluster, whose buffers fill in about a second. */
  public static Shape draw(RandomGenerator random) {
    int topics = random.nextInt(1, 3);
    return new Shape(
        random.nextBoolean() ? 3 : random.nextInt(4, 6),
        random.nextInt(3, 5),
        random.nextInt(1, 3),
        2,
        random.nextInt(topics, 7),
        topics,
        random.nextInt(2),
        (32 << 10) << random.nextInt(4),
        0);
  }

  public Shape withLog(int nodes) {
    return new Shape(
        nodes,
        storage,
        gateways,
        controllers,
        regions,
        topics,
        followers,
        writeBufferBytes,
        splitDepth);
  }

  /** Up to nine storage nodes, all with regions, and up to three gateways. */
  public Shape withSeveralMachines(RandomGenerator random) {
    int nodes = random.nextBoolean() ? 3 : random.nextInt(4, 10);
    return new Shape(
        log,
        nodes,
        random.nextInt(1, 4),
        controllers,
        nodes + regions,
        topics,
        followers,
        writeBufferBytes,
        splitDepth);
  }

  public Shape withGateways(int nodes) {
    return new Shape(
        log, storage, nodes, controllers, regions, topics, followers, writeBufferBytes, splitDepth);
  }

  public Shape withWriteBufferBytes(long bytes) {
    return new Shape(
        log, storage, gateways, controllers, regions, topics, followers, bytes, splitDepth);
  }

  /** Starts with fewer regions, each of which may be split, and its children too. */
  public Shape withSplits() {
    return new Shape(
        log,
        storage,
        gateways,
        controllers,
        Math.clamp(regions / 2, topics, 3),
        topics,
        followers,
        writeBufferBytes,
        2);
  }

  /**
   * How many regions there are once all that may be split has been. Clients and checkers take these
   * for the regions, since each always lies within one real region.
   */
  public int ranges() {
    return regions << splitDepth;
  }

  /** The formatted region that holds a range. */
  public int regionOf(int range) {
    return range >> splitDepth;
  }
}
