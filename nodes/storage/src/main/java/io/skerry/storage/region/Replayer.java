package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.StoreNeed;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.WaiverCheck;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.Stage;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.StoreLoad;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a region's data level with the log, one step at a time: load the newest manifest and its
 * table, read a page, or wait for news. Opening, failover, catching up and following are all this.
 */
final class Replayer {
  private static final Logger LOG = LoggerFactory.getLogger(Replayer.class);

  /** A busy follower gathers entries for this long, since each read has a fixed cost. */
  private static final Duration TAIL_PACE = Duration.ofMillis(25);

  /** A failover's writes wait this long for a store that hangs. */
  private static final Duration MANIFEST_PATIENCE = Duration.ofMillis(500);

  /** Longer, since a large table takes a while to decode, and no write waits for it. */
  private static final Duration TABLE_PATIENCE = Duration.ofSeconds(2);

  private static final Duration LEADER_ROOM_POLL = Duration.ofMillis(20);
  private static final Duration FOLLOWER_ROOM_POLL = Duration.ofMillis(250);

  /** All followers may be answered at once, so a tail asks for a fraction of a page. */
  private static final int TAILS_PER_PAGE = 4;

  private static final long RANKS_OF_A_KIND = 1L << 60;

  private final Region region;
  private final RegionData data;
  private final Services services;
  private final TableLoads tables;
  private final Failovers failovers;
  private final PageLoads loads;
  private final WaiverCheck waiver;
  private final Backoff backoff = new Backoff();

  /** Ends the step under way, if it is only a wait. */
  private @Nullable Runnable interrupt;

  /** Abandons the page that is being read. */
  private Log.@Nullable Call page;

  /** How many entries the last page had, or the most if none has been read. */
  private int pageEntries = Integer.MAX_VALUE;

  private boolean busy;
  private boolean closed;

  Replayer(Region region, Services services, Workers workers) {
    tables = workers.tableLoads();
    failovers = workers.failovers();
    loads = workers.pageLoads();
    this.region = region;
    this.services = services;
    data = region.data();
    waiver = new WaiverCheck(services.context(), region.id());
  }

  /** Takes the next step, unless one is under way. */
  void proceed() {
    if (busy || closed) {
      return;
    }
    Checkpoint wanted = region.wantedCheckpoint();
    boolean lacksManifest = wanted.version() > data.checkpoint().version();
    if (lacksManifest && region.defersManifest()) {
      pause(LEADER_ROOM_POLL, this::proceed);
    } else if (lacksManifest) {
      load(wanted);
    } else if (data.applier().hasQueuedEntries()) {
      return;
    } else if (data.applied() >= region.wantedSequence() && !data.table().isLacking()) {
      if (!(region.role() instanceof Leader)) {
        tail();
      }
    } else if (region.yieldsToFailovers()) {
      pause(LEADER_ROOM_POLL, this::proceed);
    } else if (!region.mayReplay()) {
      awaitRoom();
    } else if (!data.table().isLacking()) {
      readPage();
    } else if (tables.hasRoom()) {
      loadTable();
    } else {
      awaitOtherTables();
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
    }
  }

  private void endWait() {
    if (interrupt != null) {
      interrupt.run();
      stepEnded();
    }
  }

  private void stepEnded() {
    data.setAwaitsLog(false);
    interrupt = null;
    busy = false;
  }

  private void load(Checkpoint checkpoint) {
    busy = true;
    new StoreLoad<>(
            services,
            store -> Manifest.load(store, region.id(), checkpoint, services.removals().selectors()),
            manifest -> {
              stepEnded();
              backoff.reset();
              if (!closed) {
                region.onManifest(checkpoint, manifest);
                proceed();
              }
            },
            region::onStoreStalled,
            failure -> {
              stepEnded();
              services.metrics().storeFailures.increment();
              if (!backoff.failing()) {
                LOG.warn(
                    "region {}: cannot load its manifest: {}", region.id(), failure.toString());
              }
              if (StoreLoad.isLoss(failure)) {
                region.onManifestLost(checkpoint.key(), failure);
              }
              pause(backoff.next(), this::describe);
            })
        .start(StoreNeed.MANIFEST, MANIFEST_PATIENCE, failovers.areCrowd());
  }

  private void awaitOtherTables() {
    data.setAwaitsLog(true);
    Runnable resume =
        () -> {
          stepEnded();
          proceed();
        };
    waitFor(tables.await(region.role() instanceof Leader, resume));
  }

  /** The region takes writes meanwhile, and reads wait only if there are entries to apply. */
  private void loadTable() {
    busy = true;
    data.setAwaitsLog(true);
    Runnable onEnd = tables.begin(data.table().loadedBytes());
    new StoreLoad<>(
            services,
            data.table().loading(),
            table -> {
              onEnd.run();
              stepEnded();
              backoff.reset();
              if (!closed) {
                region.onTable(table);
                proceed();
              }
            },
            region::onStoreStalled,
            failure -> {
              onEnd.run();
              services.metrics().storeFailures.increment();
              if (!backoff.failing()) {
                LOG.warn(
                    "region {}: cannot load its table of series: {}",
                    region.id(),
                    failure.toString());
              }
              stepEnded();
              if (StoreLoad.isLoss(failure) && !closed && data.table().isLacking()) {
                onTableLost(String.valueOf(failure.getMessage()));
              }
              pause(backoff.next(), this::describe);
            })
        .start(StoreNeed.TABLE, TABLE_PATIENCE, failovers.areCrowd());
  }

  /**
   * A leader that has the table in memory, or has no entries that need it, loses nothing by a new
   * one. Otherwise the region waits as it does for a lost entry.
   */
  private void onTableLost(String loss) {
    Leader leader = region.openLeader();
    if (leader == null) {
      region.reportLostTable();
      return;
    }
    Consumer<TableLoss.Verdict> onVerdict =
        verdict -> {
          stepEnded();
          pause(backoff.next(), this::describe);
          switch (verdict) {
            case NEEDED ->
                region.onLost(data.applied() + 1, "its table of series is lost: " + loss);
            case NOT_NEEDED -> giveUpTable();
            case UNKNOWN -> {}
          }
        };
    waitFor(new TableLoss(leader, services, onVerdict)::cancel);
  }

  /** Only once a new table is committed, or the next leader might go on with the old one. */
  private void giveUpTable() {
    Leader leader = region.openLeader();
    if (leader == null || !data.table().isLacking()) {
      return;
    }
    boolean restarted =
        leader.restartedAt() > 0 && leader.intake().committed() >= leader.restartedAt();
    if (restarted || leader.stage() instanceof Stage.Sealed) {
      data.table().giveUp();
    } else if (!leader.restartsTable()) {
      leader.restartTable();
    }
  }

  /** The page is waited for however long it takes, and the region takes writes meanwhile. */
  private void readPage() {
    long from = data.applied() + 1;
    MemoryBudget memory = services.memory();
    int maxBytes = region.role() instanceof Leader ? memory.leaderPageBytes() : memory.pageBytes();
    long epoch = region.known().epoch();
    busy = true;
    data.setAwaitsLog(true);
    page = services.log().replay(region.id(), from, maxBytes, epoch, new PageEvents(from));
  }

  private void endPage() {
    Objects.requireNonNull(page).cancel();
    page = null;
    data.setAwaitsLog(false);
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
                  onPage(from, read, 0);
                  if (read.entries().isEmpty() || data.applied() < region.wantedSequence()) {
                    proceed();
                  } else {
                    pause(TAIL_PACE, this::proceed);
                  }
                });
    waitFor(call::cancel);
  }

  /** The first {@code copiedBytes} are only copied, and left for another thread to load. */
  private void onPage(long from, Log.Page read, int copiedBytes) {
    interrupt = null;
    // First, since entries of a later epoch are not a leader's to apply.
    region.learn(read.state());
    long sequence = from;
    long last = region.role() instanceof Leader ? region.wantedSequence() : Long.MAX_VALUE;
    int bytes = 0;
    for (Slice entry : read.entries()) {
      bytes += entry.length();
      if (sequence == data.applier().received() + 1
          && sequence <= last
          && !data.table().isLacking()
          && services.memory().mayReplay()) {
        data.applier().applyNext(entry);
        Buffer live = data.buffers().live();
        if (bytes < copiedBytes && live != null) {
          live.reserve(copiedBytes - bytes);
        }
      }
      sequence++;
    }
    services.metrics().replayedBytes.add(bytes);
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

  private final class PageEvents implements Log.ReplayListener {
    private final long from;

    PageEvents(long from) {
      this.from = from;
    }

    /**
     * Until a leader has the earlier epochs' entries, gateways spell its keys out, which takes the
     * loop from the replay and lengthens it. So those come first, then the entries that only reads
     * wait for, and last the followers' and the moves'. Of each kind the nearest to its end goes.
     */
    @Override
    public long rank() {
      if (!(region.role() instanceof Leader leader)) {
        return 2 * RANKS_OF_A_KIND + pagesUntil(region.wantedSequence());
      }
      return leader.replaying()
          ? pagesUntil(leader.inherited())
          : RANKS_OF_A_KIND + pagesUntil(region.wantedSequence());
    }

    private long pagesUntil(long sequence) {
      return (sequence - data.applied()) / pageEntries;
    }

    @Override
    public void onTurn() {
      if (from != data.applied() + 1 || from > region.wantedSequence() || !region.mayReplay()) {
        endPage();
        stepEnded();
        proceed();
      }
    }

    @Override
    public void onPage(Log.Page read) {
      endPage();
      pageEntries = Math.max(1, read.entries().size());
      int bytes = read.entries().stream().mapToInt(Slice::length).sum();
      boolean elsewhere = loads.takes(bytes);
      Replayer.this.onPage(from, read, elsewhere ? bytes : 0);
      Buffer live = data.buffers().live();
      if (elsewhere && live != null) {
        busy = true;
        data.setAwaitsLog(true);
        loads.add(
            live,
            bytes,
            () -> {
              stepEnded();
              proceed();
            });
      } else {
        proceed();
      }
    }

    @Override
    public void onLost(long through) {
      if (from > waiver.through()) {
        region.onLost(from, "no log replica has a sound copy of entry " + from);
      }
      // Followers get past the entry with the leader's checkpoint.
      if (region.role() instanceof Leader) {
        waiver.ifWaived(from, () -> skipThrough(Math.min(through, waiver.through())));
      }
    }

    private void skipThrough(long last) {
      Leader leader = region.openLeader();
      if (closed
          || leader == null
          || page == null
          || from != data.applied() + 1
          || data.applier().hasQueuedEntries()) {
        return;
      }
      LOG.warn(
          "region {}: after a forced recovery, gives up the lost entries {} to {}, and any later"
              + " unflushed rows that cannot be read without them",
          region.id(),
          from,
          last);
      endPage();
      data.applier().skipThrough(last);
      if (leader.intake().numbersOutliveFlush()) {
        leader.restartTable();
      }
      leader.flushThrough(Long.MAX_VALUE);
      region.onReplayed();
      stepEnded();
      proceed();
    }
  }
}
