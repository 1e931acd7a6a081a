package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other files from taking the room that a restart needs. A recovery must take the best log's
 * uncommitted appends before it votes, and until it votes no checkpoint can free anything. So the
 * room is held while there is much, and given up by a start that finds little.
 */
final class RestartRoom {
  private static final Logger LOG = LoggerFactory.getLogger(RestartRoom.class);

  /** The largest entry, and what the default reserve keeps for checkpoints. */
  private static final long MOST_BYTES = 64 << 20;

  /** Far enough above the two at which admission stops. */
  private static final int RESERVES_TO_HOLD = 4;

  private final NodeContext context;
  private final long reserveBytes;
  private boolean held;

  RestartRoom(NodeContext context, LogSettings settings) {
    this.context = context;
    reserveBytes = settings.diskReserveBytes();
  }

  /**
   * Comes before a start writes anything. Blocks. A whole reserve is more than the held room would
   * add, and what is given up below it cannot open the disk to new writes, which would use it up.
   */
  static void releaseIfShort(Disk disk, LogSettings settings) throws IOException {
    if (disk.freeBytes() < settings.diskReserveBytes()) {
      disk.holdRoom(0);
    }
  }

  /** A request is at most half of the reserve, and checkpoints keep a sixteenth. */
  void holdIfRoomy(long freeBytes) {
    if (held || freeBytes / RESERVES_TO_HOLD < reserveBytes) {
      return;
    }
    held = true;
    long bytes = Math.min(MOST_BYTES, reserveBytes / 2 + reserveBytes / 16);
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> {
              context.disk().holdRoom(bytes);
              return bytes;
            },
            _ -> {},
            failure -> LOG.warn("cannot hold room for a restart: {}", failure.toString()));
  }
}
