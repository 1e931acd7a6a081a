package io.skerry.base.cluster;

import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's format level as one process knows it. It may lag until the finalize is answered,
 * which is safe: the level never falls, and every node reads the formats below it. Any thread may
 * ask.
 */
public final class FormatLevel {
  /**
   * The level of the latest finalize. It is stored after the {@link LevelStore} has it, and no node
   * serves clients on earlier settings once that change is done.
   */
  public static final Setting<Integer> SETTING = Setting.of("format-level", Integer.class, 0);

  private static final Logger LOG = LoggerFactory.getLogger(FormatLevel.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private volatile int level;

  /** The highest that this process can run at, once it follows the store. */
  private volatile int newest;

  public FormatLevel(int level) {
    this.level = level;
  }

  public int level() {
    return level;
  }

  /** Whether every node has the feature, so that it may be used. */
  public boolean has(Feature feature) {
    return feature.isOnAt(level);
  }

  /** Watches the store during an upgrade, for a finalize that dies before it stores the setting. */
  public void follow(Loop loop, ObjectStore store, Levels own) {
    newest = own.newest();
    if (level >= newest) {
      return;
    }
    loop.after(
        POLL_INTERVAL,
        () ->
            loop.offload(
                Loop.Pool.IO,
                () -> refresh(store),
                _ -> follow(loop, store, own),
                _ -> follow(loop, store, own)));
  }

  /** The level without its lag, for what a finalized upgrade promises at once. It blocks. */
  public int refresh(ObjectStore store) throws IOException {
    if (level < newest) {
      raiseTo(new LevelStore(store).level());
    }
    return level;
  }

  /** Takes in a level that the cluster is known to have reached. */
  public synchronized void raiseTo(int stored) {
    if (stored > level) {
      LOG.info("the cluster's format level is now {}", stored);
      level = stored;
    }
  }
}
