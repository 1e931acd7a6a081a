package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.services.Services;

/**
 * Has other threads sort the rows of replayed pages into their buffers. That is nine tenths of a
 * replay, and on the loop it would hold up writes and leave a failover one core.
 */
public final class PageLoads {
  private static final int RUNNING_MAX = 4;

  private final Services services;
  private int running;

  public PageLoads(Services services) {
    this.services = services;
  }

  /** The budget hears late of what such a page takes, so there must be plenty of room. */
  boolean takes(int pageBytes) {
    return running < RUNNING_MAX
        && pageBytes >= services.memory().pageBytes() / 2
        && pageBytes <= services.memory().pageBytes() * 2
        && services.memory().hasPlentyOfRoom();
  }

  void start(Buffer buffer, Runnable onDone) {
    running++;
    buffer.pin();
    // This pool never waits for the store, and never gives way with the buffer's lock in hand.
    services
        .loop()
        .offload(
            Loop.Pool.URGENT_QUERY,
            buffer.snapshot()::load,
            _ -> {
              running--;
              buffer.measure();
              buffer.unpin();
              onDone.run();
            },
            failure -> {
              throw new IllegalStateException("cannot apply a replayed page", failure);
            });
  }
}
