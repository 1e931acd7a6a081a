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
    long writeBufferBytes) {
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
        (32 << 10) << random.nextInt(4));
  }

  public Shape withLog(int nodes) {
    return new Shape(
        nodes, storage, gateways, controllers, regions, topics, followers, writeBufferBytes);
  }

  public Shape withWriteBufferBytes(long bytes) {
    return new Shape(log, storage, gateways, controllers, regions, topics, followers, bytes);
  }
}
