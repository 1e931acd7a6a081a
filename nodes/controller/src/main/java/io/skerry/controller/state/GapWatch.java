package io.skerry.controller.state;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.WaiverCheck;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Finds out whether a {@link StateFollower} waits for an entry that every replica lacks, and that a
 * forced recovery has given up. Later changes may name a node that only that entry recorded, so all
 * up to the recovery go with it, as if the lost disks alone had held them.
 */
final class GapWatch {
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private final Log log;
  private final int region;
  private final ControlState state;
  private final WaiverCheck waiver;
  private final LongConsumer skipThrough;
  private final Loop.Timer timer;
  private Log.Call call = () -> {};
  private boolean progressed;

  GapWatch(NodeContext context, Log log, ControlState state, LongConsumer skipThrough) {
    this.log = log;
    this.state = state;
    this.skipThrough = skipThrough;
    region = context.cluster().controlRegion();
    waiver = new WaiverCheck(context, region);
    timer = context.loop().every(PERIOD, this::look);
  }

  void onProgress() {
    progressed = true;
    call.cancel();
  }

  void stop() {
    timer.cancel();
    call.cancel();
  }

  private void look() {
    call.cancel();
    if (!progressed) {
      call = log.describe(region, this::probe);
    }
    progressed = false;
  }

  private void probe(RegionState seen) {
    long next = state.sequence() + 1;
    if (next < seen.nextSequence()) {
      call = log.replay(region, next, 1, seen.epoch(), new Probe(next));
    }
  }

  private final class Probe implements Log.ReplayListener {
    private final long sequence;

    Probe(long sequence) {
      this.sequence = sequence;
    }

    @Override
    public void onTurn() {}

    /** The leader fetches it from that replica, and then answers the follower. */
    @Override
    public void onPage(Log.Page page) {}

    @Override
    public void onLost(long through) {
      waiver.ifWaived(
          sequence,
          () -> {
            if (state.sequence() + 1 == sequence) {
              skipThrough.accept(waiver.through());
            }
          });
    }
  }
}
