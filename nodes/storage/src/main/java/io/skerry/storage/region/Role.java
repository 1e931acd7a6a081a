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
   * Whether writes do not wait for the manifest, so that its load can give way to other failovers.
   */
  default boolean mayDeferManifest() {
    return switch (this) {
      case Loading loading -> loading.step() != Loading.Step.LOADING;
      case Claiming claiming -> claiming.early();
      case Leader leader -> leader.claim().early();
      case Following _, CatchingUp _, Closed _ -> false;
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
  record CatchingUp(
      long epoch, Address from, Loop.Timer patience, boolean ranOutOfRoom, int manifestsLoaded)
      implements Role {
    CatchingUp outOfRoom() {
      return new CatchingUp(epoch, from, patience, true, manifestsLoaded);
    }

    CatchingUp waitingOn(Loop.Timer more) {
      return new CatchingUp(epoch, from, more, ranOutOfRoom, manifestsLoaded);
    }

    CatchingUp afterManifest() {
      return new CatchingUp(epoch, from, patience, ranOutOfRoom, manifestsLoaded + 1);
    }

    /** The leader flushes faster than this node loads, so it would never be level. */
    boolean isOutrun() {
      return manifestsLoaded > 2 && !ranOutOfRoom;
    }

    @Override
    public void end() {
      patience.cancel();
    }
  }

  /**
   * Loads the manifest before it claims {@code epoch} in a failover, unless many regions fail over
   * or the store is away.
   */
  record Loading(long epoch, Step step) implements Role {
    enum Step {
      DESCRIBING,
      /** The epoch is taken, and an order with a later one is awaited. */
      OUTDATED,

      LOADING
    }
  }

  /**
   * Has asked the log for {@code epoch}.
   *
   * @param early whether it means to take writes without the manifest
   */
  record Claiming(long epoch, Optional<Address> from, boolean early, long sinceNanos, Log.Call call)
      implements Role {
    @Override
    public void end() {
      call.cancel();
    }
  }

  /** The node has let go of the region. */
  record Closed() implements Role {}
}
