package io.skerry.controller.state;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link ControlState} up to date from the log, so that a standby is ready to act. */
public final class StateFollower {
  static final int PAGE_BYTES = 1 << 20;
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(StateFollower.class);

  private final NodeContext context;
  private final Log log;
  private final ControlState state;
  private final Consumer<RegionState> onCaughtUp;
  private final GapWatch gaps;
  private Log.Call call = () -> {};
  private boolean loading;
  private boolean stopped;

  /**
   * Starts to follow.
   *
   * @param onCaughtUp called whenever the state holds all the entries of the given region state
   */
  public StateFollower(
      NodeContext context, Log log, ControlState state, Consumer<RegionState> onCaughtUp) {
    this.context = context;
    this.log = log;
    this.state = state;
    this.onCaughtUp = onCaughtUp;
    gaps = new GapWatch(context, log, state, this::skipThrough, this::onEntriesBehindGap);
    refresh();
  }

  /** Asks the log afresh, without waiting for news. */
  public void refresh() {
    if (!stopped && !loading) {
      call.cancel();
      call = log.read(region(), state.sequence() + 1, PAGE_BYTES, this::onPage);
    }
  }

  public void stop() {
    stopped = true;
    call.cancel();
    gaps.stop();
  }

  private void skipThrough(long last) {
    if (!stopped && !loading) {
      LOG.warn(
          "after a forced recovery, gives up its lost entries {} to {}",
          state.sequence() + 1,
          last);
      state.skipThrough(last);
      refresh();
    }
  }

  private void onEntriesBehindGap(List<Slice> entries) {
    if (!stopped && !loading) {
      apply(entries);
      refresh();
    }
  }

  private void apply(List<Slice> entries) {
    entries.forEach(entry -> state.apply(ControlState.FORMAT.decode(entry), state.sequence() + 1));
  }

  private int region() {
    return context.cluster().controlRegion();
  }

  private void onPage(Log.Page page) {
    gaps.onProgress();
    apply(page.entries());
    RegionState seen = page.state();
    if (page.entries().isEmpty() && seen.checkpoint().sequence() > state.sequence()) {
      load(seen.checkpoint());
      return;
    }
    call = log.tail(region(), state.sequence() + 1, PAGE_BYTES, seen, this::onPage);
    if (state.sequence() + 1 >= seen.nextSequence()) {
      onCaughtUp.accept(seen);
    }
  }

  private void load(Checkpoint checkpoint) {
    loading = true;
    String key = checkpoint.manifest();
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () ->
                ControlState.FORMAT.decode(
                    context.store().get(key).orElseThrow(() -> new IOException("it is missing"))),
            snapshot -> {
              loading = false;
              if (!stopped) {
                state.apply(snapshot, checkpoint.sequence());
                refresh();
              }
            },
            failure -> {
              loading = false;
              LOG.warn("cannot load the controller's snapshot {}: {}", key, failure.toString());
              context.loop().after(RETRY, this::refresh);
            });
  }
}
