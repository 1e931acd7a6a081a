package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a region's data level with the log, one step at a time: load the newest manifest, read a
 * page, or wait for news. Opening, failover, catching up and following are all this.
 */
final class Replayer {
  private static final Logger LOG = LoggerFactory.getLogger(Replayer.class);

  /** A busy follower gathers entries for this long, since each read has a fixed cost. */
  private static final Duration TAIL_PACE = Duration.ofMillis(25);

  private static final Duration LEADER_ROOM_POLL = Duration.ofMillis(20);
  private static final Duration FOLLOWER_ROOM_POLL = Duration.ofMillis(250);

  /** All followers may be answered at once, so a tail asks for a fraction of a page. */
  private static final int TAILS_PER_PAGE = 4;

  /** A page that takes this long is given up, so that other regions get its slot. */
  private static final Duration PAGE_PATIENCE = Duration.ofSeconds(3);

  private final Region region;
  private final RegionData data;
  private final Services services;
  private final ReplaySlots slots;
  private final int topic;
  private final Backoff backoff = new Backoff();

  /** Ends the step under way, if it is only a wait. */
  private @Nullable Runnable interrupt;

  /** Abandons the page that is being read. */
  private Log.@Nullable Call page;

  private boolean busy;
  private boolean closed;

  Replayer(Region region, Services services, ReplaySlots slots) {
    this.region = region;
    this.services = services;
    this.slots = slots;
    data = region.data();
    topic = services.context().cluster().topicOf(region.id());
  }

  /** Takes the next step, unless one is under way. */
  void proceed() {
    if (busy || closed) {
      return;
    }
    Checkpoint wanted = region.wantedCheckpoint();
    if (wanted.version() > data.checkpoint().version()) {
      load(wanted);
    } else if (data.applied() >= region.wantedSequence()) {
      if (!(region.role() instanceof Leader)) {
        tail();
      }
    } else if (region.mayReplay()) {
      busy = true;
      slots.acquire(topic, this::readPage);
    } else {
      awaitRoom();
    }
  }

  /** As {@link #proceed}, but first ends any wait, since the region's needs have changed. */
  void restart() {
    endWait();
    proceed();
  }

  void close() {
    closed = true;
    endWait();
    if (page != null) {
      page.cancel();
      slots.release(topic);
    }
  }

  private void endWait() {
    if (interrupt != null) {
      interrupt.run();
      stepEnded();
    }
  }

  private void stepEnded() {
    interrupt = null;
    busy = false;
  }

  private void load(Checkpoint checkpoint) {
    busy = true;
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> Manifest.load(services.context().store(), region.id(), checkpoint),
            manifest -> {
              stepEnded();
              backoff.reset();
              if (!closed) {
                region.onManifest(checkpoint, manifest);
                proceed();
              }
            },
            failure -> {
              stepEnded();
              services.metrics().storeFailures.increment();
              if (!backoff.failing()) {
                LOG.warn(
                    "region {}: cannot load its manifest: {}", region.id(), failure.toString());
              }
              pause(backoff.next(), this::describe);
            });
  }

  private void readPage() {
    if (closed || data.applied() >= region.wantedSequence() || !region.mayReplay()) {
      stepEnded();
      slots.release(topic);
      proceed();
      return;
    }
    long from = data.applied() + 1;
    Loop.Timer patience = services.loop().after(PAGE_PATIENCE, () -> onStalled(from));
    Log.Call call =
        services
            .log()
            .read(
                region.id(),
                from,
                services.memory().pageBytes(),
                read -> {
                  page = null;
                  patience.cancel();
                  onPage(from, read);
                  slots.release(topic);
                  proceed();
                });
    page =
        () -> {
          call.cancel();
          patience.cancel();
        };
  }

  private void onStalled(long from) {
    if (!data.unreadable()) {
      LOG.warn(
          "region {}: the log does not serve entry {}; no writes until it does", region.id(), from);
    }
    data.stallAt(from);
    Objects.requireNonNull(page).cancel();
    page = null;
    stepEnded();
    slots.release(topic);
    proceed();
  }

  private void tail() {
    long from = data.applied() + 1;
    if (!region.described()) {
      describe();
      return;
    }
    if (!region.mayReplay()) {
      awaitRoom();
      return;
    }
    int maxBytes = services.memory().pageBytes() / TAILS_PER_PAGE;
    Log.Call call =
        services
            .log()
            .tail(
                region.id(),
                from,
                maxBytes,
                region.known(),
                read -> {
                  onPage(from, read);
                  if (read.entries().isEmpty() || data.applied() < region.wantedSequence()) {
                    proceed();
                  } else {
                    pause(TAIL_PACE, this::proceed);
                  }
                });
    waitFor(call::cancel);
  }

  private void onPage(long from, Log.Page read) {
    interrupt = null;
    // First, since entries of a later epoch are not a leader's to apply.
    region.learn(read.state());
    long sequence = from;
    long last = region.role() instanceof Leader ? region.wantedSequence() : Long.MAX_VALUE;
    for (Slice entry : read.entries()) {
      services.metrics().replayedBytes.add(entry.length());
      if (sequence == data.applied() + 1 && sequence <= last && services.memory().mayApply()) {
        data.applyNext(entry);
      }
      sequence++;
    }
    region.onReplayed();
    stepEnded();
  }

  private void awaitRoom() {
    if (region.role() instanceof Leader) {
      pause(LEADER_ROOM_POLL, this::proceed);
    } else {
      pause(FOLLOWER_ROOM_POLL, this::describe);
    }
    region.onOutOfRoom();
  }

  private void describe() {
    waitFor(services.log().describe(region.id(), this::onState)::cancel);
  }

  private void onState(RegionState state) {
    interrupt = null;
    region.learn(state);
    region.onReplayed();
    stepEnded();
    proceed();
  }

  private void pause(Duration delay, Runnable then) {
    if (busy || closed) {
      return;
    }
    Runnable resume =
        () -> {
          stepEnded();
          then.run();
        };
    waitFor(services.loop().after(delay, resume)::cancel);
  }

  private void waitFor(Runnable cancel) {
    busy = true;
    interrupt = cancel;
  }
}
