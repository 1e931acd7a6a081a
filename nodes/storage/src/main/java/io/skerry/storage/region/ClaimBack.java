package io.skerry.storage.region;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.logclient.RegionState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An old leader's watch on a move's target, in case that dies just as its claim lands. It counts
 * unanswered questions rather than time, so a watcher that was itself frozen blames nobody.
 */
final class ClaimBack {
  private static final Duration ASK_EVERY = Duration.ofMillis(100);
  private static final int ASKS = 8;

  private final int region;
  private final long epoch;
  private final Address target;
  private final Loop loop;
  private final Peers peers;
  private final Runnable onSilent;
  private Loop.@Nullable Timer timer;
  private int asked;

  ClaimBack(int region, long epoch, Address target, Loop loop, Peers peers, Runnable onSilent) {
    this.region = region;
    this.epoch = epoch;
    this.target = target;
    this.loop = loop;
    this.peers = peers;
    this.onSilent = onSilent;
  }

  /** The epoch that the target is claiming. */
  long epoch() {
    return epoch;
  }

  /** Starts to ask, if it was the target's claim that landed. */
  void onDeposed(RegionState state) {
    if (state.epoch() == epoch && state.owner().address().equals(target)) {
      timer = loop.every(ASK_EVERY, this::ask);
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void ask() {
    if (asked++ < ASKS) {
      peers.send(target, new PeerMessage.StillThere(region));
    } else {
      cancel();
      onSilent.run();
    }
  }
}
