package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Has other threads sort the rows of replayed pages into their buffers. That is nine tenths of a
 * replay, and on the loop it would hold up writes and leave a failover one core.
 */
public final class PageLoads {
  private static final int RUNNING_MAX = 4;

  private record Load(Buffer buffer, BufferSnapshot rows, int bytes, Runnable onDone) {}

  private final Loop loop;
  private final MemoryBudget memory;
  private final Queue<Load> waiting = new ArrayDeque<>();
  private int running;
  private long bytes;

  public PageLoads(Services services) {
    loop = services.loop();
    memory = services.memory();
  }

  /** The budget hears late of what such a page takes, so there must be plenty of room. */
  boolean takes(int pageBytes) {
    return bytes < memory.unloadedPageBytes()
        && pageBytes >= memory.pageBytes() / 2
        && pageBytes <= memory.leaderPageBytes() * 2
        && memory.hasPlentyOfRoom();
  }

  void add(Buffer buffer, int pageBytes, Runnable onDone) {
    bytes += pageBytes;
    buffer.pin();
    waiting.add(new Load(buffer, buffer.snapshot(), pageBytes, onDone));
    fill();
  }

  private void fill() {
    while (running < RUNNING_MAX && !waiting.isEmpty()) {
      Load load = waiting.remove();
      running++;
      // This pool never waits for the store, and never gives way with the buffer's lock in hand.
      loop.offload(
          Loop.Pool.URGENT_QUERY,
          load.rows::load,
          _ -> onLoaded(load),
          failure -> {
            throw new IllegalStateException("cannot apply a replayed page", failure);
          });
    }
  }

  private void onLoaded(Load load) {
    running--;
    bytes -= load.bytes;
    fill();
    load.buffer.measure();
    load.buffer.unpin();
    load.onDone.run();
  }
}
