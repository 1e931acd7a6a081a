package io.skerry.storage.region;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import java.util.Optional;

/** What a node is to one region. {@link Region} makes every change of role. */
public sealed interface Role
    permits Role.Following, Role.CatchingUp, Role.Loading, Role.Claiming, Role.Closed, Leader {
  /** Stops the role's timers and calls. */
  default void end() {}

  /** The table of transitions. Orders bring every other role, at any time. */
  default boolean mayBecome(Role next) {
    return switch (this) {
      case Claiming _ -> true;
      case Following _, CatchingUp _, Loading _, Leader _ -> !(next instanceof Leader);
      case Closed _ -> false;
    };
  }

  /**
   * Tails the log.
   *
   * @param ordered false for a deposed leader that awaits its next order
   */
  record Following(boolean ordered) implements Role {}

  /**
   * Replays while the old leader still takes the writes, until it is level or out of time.
   *
   * @param ranOutOfRoom whether the replay has had to wait for memory. After a claim the rest of it
   *     would wait for this node's own flushes, and new writes with it
   */
  record CatchingUp(long epoch, Address from, Loop.Timer patience, boolean ranOutOfRoom)
      implements Role {
    CatchingUp outOfRoom() {
      return new CatchingUp(epoch, from, patience, true);
    }

    @Override
    public void end() {
      patience.cancel();
    }
  }

  /**
   * Loads the manifest before it claims {@code epoch} in a failover. Without it the region could
   * take no writes here, and the old leader may only be slow.
   */
  record Loading(long epoch) implements Role {}

  /** Has asked the log for {@code epoch}. */
  record Claiming(long epoch, Optional<Address> from, long sinceNanos, Log.Call call)
      implements Role {
    @Override
    public void end() {
      call.cancel();
    }
  }

  /** The node has let go of the region. */
  record Closed() implements Role {}
}
