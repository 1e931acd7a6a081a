package io.skerry.storage.region;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.Log;
import java.util.Optional;
import java.util.Set;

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
      case Claiming claiming -> claiming.voucher().isPresent();
      case Leader leader -> leader.opensEarly();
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
   * Before it claims {@code epoch} in a failover, loads the manifest or has the gateways vouched
   * for. With no word from the store it could not serve the region, and the old leader may only be
   * slow.
   */
  record Loading(long epoch, Step step) implements Role {
    enum Step {
      DESCRIBING,
      /** The epoch is taken, and an order with a later one is awaited. */
      OUTDATED,
      VOUCHING,
      LOADING
    }
  }

  /** The gateways that no checkpoint up to this version knows to be superseded. */
  record Voucher(long version, Set<GatewayIdentity> gateways) {}

  /** Has asked the log for {@code epoch}. */
  record Claiming(
      long epoch, Optional<Address> from, Optional<Voucher> voucher, long sinceNanos, Log.Call call)
      implements Role {
    @Override
    public void end() {
      call.cancel();
    }
  }

  /** The node has let go of the region. */
  record Closed() implements Role {}
}
