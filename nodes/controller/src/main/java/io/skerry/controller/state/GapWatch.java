package io.skerry.controller.state;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.WaiverCheck;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds out whether a {@link StateFollower} waits for an entry that every replica lacks, and that a
 * forced recovery has given up.
 */
final class GapWatch {
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private final Log log;
  private final int region;
  private final ControlState state;
  private final WaiverCheck waiver;
  private final LongConsumer skipThrough;
  private final Consumer<List<Slice>> apply;
  private final Loop.Timer timer;
  private Log.Call call = () -> {};
  private boolean progressed;

  GapWatch(
      NodeContext context,
      Log log,
      ControlState state,
      LongConsumer skipThrough,
      Consumer<List<Slice>> apply) {
    this.apply = apply;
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
      call = log.replay(region, next, StateFollower.PAGE_BYTES, seen.epoch(), new Probe(next));
    }
  }

  private final class Probe implements Log.ReplayListener {
    private final long sequence;

    Probe(long sequence) {
      this.sequence = sequence;
    }

    @Override
    public void onTurn() {}

    /**
     * The leader fetches what it lacks and then answers the follower, but not past a lost entry.
     */
    @Override
    public void onPage(Log.Page page) {
      if (sequence <= waiver.through() && state.sequence() + 1 == sequence) {
        apply.accept(page.entries());
      }
    }

    @Override
    public void onLost(long through) {
      waiver.ifWaived(
          sequence,
          () -> {
            if (state.sequence() + 1 == sequence) {
              skipThrough.accept(Math.min(through, waiver.through()));
            }
          });
    }
  }
}
