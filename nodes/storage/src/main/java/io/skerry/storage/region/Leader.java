package io.skerry.storage.region;

import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.Stage;
import io.skerry.storage.files.Checkpointer;
import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.util.Set;

/** The role of a node that has won an epoch, and knows of no later one. */
public final class Leader implements Role {
  private final int region;
  private final RegionData data;
  private final RegionState claimed;
  private final Log.RegionWriter writer;
  private final Role.Claiming claim;

  private final RegionWritePath intake;
  private final Checkpointer checkpointer;
  private final Lifecycle lifecycle;
  private final Workers workers;
  private long pauseNanos;
  private boolean openedEarly;

  private long flushWantedThrough;
  private boolean restartWanted;
  private boolean tableFits = true;

  /** The size of the table that its last flush gave up for lack of room; 0 if it gave none up. */
  private long lostTableBytes;

  /** The last entry of this epoch that only started the table again; 0 if none did. */
  private long restartedAt;

  /** The latest purge that it has taken up, and the last entry that it had logged by then. */
  private long purge;

  private long loggedAtPurge;

  Leader(
      int region,
      RegionData data,
      Role.Claiming claim,
      Log.ClaimResult.Won won,
      Services services,
      Workers workers) {
    this.region = region;
    this.data = data;
    this.claim = claim;
    this.workers = workers;
    claimed = won.state();
    writer = won.writer();

    intake =
        new RegionWritePath(
            region,
            data,
            writer,
            claimed.nextSequence() - 1,
            services,
            workers.writes().gateways());
    lifecycle = new Lifecycle(this, claimed.checkpoint().sealed(), services, workers.writes());
    checkpointer =
        new Checkpointer(region, data, writer, intake, lifecycle, services, workers.files());
  }

  public int region() {
    return region;
  }

  public RegionData data() {
    return data;
  }

  /** The memory that a flush begun now would free. */
  public long liveBytes() {
    return data.buffers().liveBytes() + intake.numberingBytes();
  }

  /** The memory that a new table would free. */
  public long tableBytes() {
    return data.table().bytes() + intake.tableNumberingBytes();
  }

  /** The memory of the numbers that it has given to keys. */
  public long numberBytes() {
    return intake.numberingBytes() + intake.tableNumberingBytes();
  }

  /** Frees it, for a leader that cannot flush. Gateways then spell their keys out again. */
  public void shedNumbers() {
    intake.endNumbering();
  }

  public long epoch() {
    return claimed.epoch();
  }

  /** Tells gateways that the region is here. */
  WriteMessage.Leader announcement() {
    return new WriteMessage.Leader(
        region, epoch(), claimed.owner().node(), claimed.owner().address());
  }

  /** The region as the earlier epochs left it. */
  RegionState claimed() {
    return claimed;
  }

  Role.Claiming claim() {
    return claim;
  }

  public RegionWritePath intake() {
    return intake;
  }

  public Checkpointer checkpointer() {
    return checkpointer;
  }

  public Lifecycle lifecycle() {
    return lifecycle;
  }

  public Stage stage() {
    return lifecycle.stage();
  }

  /** Whether it has the last manifest. Reads and flushes need that. */
  boolean open() {
    return !(stage() instanceof Stage.Opening);
  }

  /** Whether the data is older than its claim's checkpoint. Reads may ask after its epoch ends. */
  public boolean lacksManifest() {
    return data.checkpoint().version() < claimed.checkpoint().version();
  }

  /** Applies the entries up to one that the log has confirmed for this epoch, without delay. */
  public void onConfirmed(long sequence) {
    writer.onConfirmed(sequence);
  }

  /** The last entry of the earlier epochs. */
  public long inherited() {
    return claimed.nextSequence() - 1;
  }

  /** Whether it has yet to apply some entries of earlier epochs. */
  public boolean replaying() {
    return data.applied() < inherited();
  }

  /** Whether it has applied all entries of earlier epochs, and has yet to freeze some. */
  public boolean holdsInherited() {
    return !replaying() && data.buffers().frozenThrough() < inherited();
  }

  /** The time from the claim until it took writes. */
  long pauseNanos() {
    return pauseNanos;
  }

  /** Takes these gateways' writes without the manifest. See {@link ActiveGatewayCheck}. */
  void openTo(Set<GatewayIdentity> vouched, long nowNanos) {
    pauseNanos = openedEarly ? pauseNanos : nowNanos - claim.sinceNanos();
    openedEarly = true;
    lifecycle.openTo(vouched);
  }

  /** For a child, runs {@code onInherited} once it has its parent's data. */
  void open(long nowNanos, Runnable onInherited) {
    workers.failovers().vouching().remove(this);
    pauseNanos = openedEarly ? pauseNanos : nowNanos - claim.sinceNanos();
    lifecycle.open(onInherited);
    checkpointer.start();
    // After a move the old leader deletes its own leftovers, and the node's round finds the rest.
    if (epoch() > 1 && claim.from().isEmpty()) {
      workers.files().janitor().sweepLater(checkpointer);
    }
  }

  /** Flushes every entry up to this one, once it is applied. */
  public void flushThrough(long sequence) {
    flushWantedThrough = Math.max(flushWantedThrough, Math.min(sequence, intake.logged()));
    afterReplay();
  }

  /**
   * Flushes all that is logged, once it is applied. A region that is behind the log needs the room
   * sooner, so it also flushes what is applied now.
   */
  public void flush() {
    if (!open()) {
      return;
    }
    if (!restartsTable() && !data.applier().awaitsFreeze() && data.buffers().hasLiveEntries()) {
      lostTableBytes = tableFits ? 0 : tableBytes();
      restartWanted = !tableFits;
      tableFits = true;
    }
    if (restartWanted || !(intake.numbersOutliveFlush() || intake.awaitsTable())) {
      if ((restartWanted || !data.applier().awaitsFreeze())
          && intake.mayEndNumbering(this::flush)) {
        endNumbering();
      }
    } else if (intake.awaitsTable()) {
      flushWantedThrough = intake.logged();
    } else if (!data.applier().awaitsFreeze()) {
      data.applier().freezeAfter(intake.endBuffer());
    }
    if (intake.behind()) {
      data.applier().freeze();
    }
    checkpointer.proceed();
  }

  private void endNumbering() {
    long last = intake.endNumbering();
    checkpointer.onNumberingEnded(last);
    if (restartWanted && stage().holdsWholeRange()) {
      restartedAt = intake.startTable();
    }
    restartWanted = false;
    data.applier().freezeAfter(intake.logged());
  }

  /** Flushes, and begins an empty table. The keys that are still written are then logged again. */
  public void restartTable() {
    restartWanted = true;
    flush();
  }

  /** If it does not fit, the next flush also starts the table again. */
  public void setTableFits(boolean fits) {
    tableFits = fits;
  }

  /** The same as {@link #restartTable}, for one that does not fit and cannot await its flush. */
  public void giveUpTable() {
    lostTableBytes = tableBytes();
    restartTable();
  }

  /** What its table would take if the node had room. */
  public long wantedTableBytes() {
    return Math.max(tableBytes(), lostTableBytes);
  }

  /** Whether a table that it was told to {@linkplain #restartTable restart} is still in use. */
  public boolean restartsTable() {
    return restartWanted || data.applied() < restartedAt;
  }

  /** The last entry of this epoch that started the table again on request; 0 if none did. */
  public long restartedAt() {
    return restartedAt;
  }

  /**
   * Brings about a manifest that spells out no key from before a purge, in its table or its
   * definitions. Says whether there is one yet.
   */
  public boolean forgetKeys(long purgeId) {
    if (purgeId != purge) {
      purge = purgeId;
      loggedAtPurge = intake.logged();
    }
    if (data.manifest().table().isPresent() || data.table().stored() != null) {
      if (restartedAt <= loggedAtPurge) {
        restartTable();
      }
      return restartedAt > loggedAtPurge && data.manifest().sequence() >= restartedAt;
    } else if (data.manifest().definitions().length() == 0) {
      return true;
    } else if (data.buffers().frozen().isEmpty()
        || data.buffers().frozen().getLast().end().definitions().length() > 0) {
      flush();
    }
    return false;
  }

  /** Goes on with whatever waited for entries to be applied. */
  void afterReplay() {
    if (!open()) {
      return;
    }
    intake.applyRecent();
    if (data.buffers().frozenThrough() < flushWantedThrough
        && (data.applied() >= flushWantedThrough || !intake.behind())) {
      flush();
    } else if (!data.buffers().frozen().isEmpty()) {
      checkpointer.proceed();
    }
  }

  @Override
  public void end() {
    workers.failovers().vouching().remove(this);
    writer.close();
    lifecycle.close();
    intake.close();
    data.applier().cancelFreeze();
    data.summary().forget();
    checkpointer.close();
  }
}
