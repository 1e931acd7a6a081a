package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Has large tables of series loaded a few at a time. Side by side they would share the link and the
 * cores, starve the loop, and all end late. In turn, the first regions replay while the rest load.
 */
public final class TableLoads {
  /** So many run whatever their size, since each also waits for the store. */
  private static final int RUNNING_MIN = 4;

  /** If none ends for this long, all begin, and so find their copies if the store is away. */
  private static final Duration SILENCE = Duration.ofSeconds(1);

  private final Loop loop;
  private final long bytesMax;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private Loop.Timer silence = () -> {};
  private Runnable onNoneWaiting = () -> {};
  private boolean silent;
  private int running;
  private long bytes;

  public TableLoads(Services services) {
    loop = services.loop();
    bytesMax = services.memory().tableLoadBytes();
  }

  boolean hasRoom() {
    return running < RUNNING_MIN || bytes < bytesMax || silent;
  }

  boolean keepsSomeWaiting() {
    return !waiting.isEmpty();
  }

  /** Whether any is on its way, and the store is not silent. */
  boolean isLoading() {
    return running > 0 && !silent;
  }

  /** Sets what runs whenever it may have ceased to {@linkplain #keepsSomeWaiting keep any}. */
  void whenNoneWaits(Runnable task) {
    onNoneWaiting = task;
  }

  /** Runs a task once there is room. Returns what cancels that. */
  Runnable await(boolean urgent, Runnable task) {
    if (urgent) {
      waiting.addFirst(task);
    } else {
      waiting.add(task);
    }
    return () -> waiting.remove(task);
  }

  /** Counts a load, until the result is run. */
  Runnable begin(long tableBytes) {
    bytes += tableBytes;
    if (running++ == 0) {
      watch();
    }
    return () -> {
      running--;
      bytes -= tableBytes;
      watch();
      wake();
    };
  }

  private void watch() {
    silent = false;
    silence.cancel();
    if (running > 0) {
      silence =
          loop.after(
              SILENCE,
              () -> {
                silent = true;
                wake();
              });
    }
  }

  private void wake() {
    while (hasRoom() && !waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
    if (waiting.isEmpty()) {
      onNoneWaiting.run();
    }
  }
}
