package io.skerry.storage.region;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.storage.data.RegionBuffers;
import io.skerry.storage.data.Stage;
import io.skerry.storage.files.Milestones;
import io.skerry.storage.intake.Gateways;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every change of a region's {@link Stage} in one epoch, and sends the region's writes where
 * the stage wants them. A split ends a region with a sealed checkpoint:
 *
 * <ol>
 *   <li>Sealing: the region flushes and stores a manifest, while it takes writes. It flushes again
 *       until little comes in during one flush.
 *   <li>Stopping: it stops taking them, waits until those that it has logged are committed, and has
 *       the log name the manifest as sealed. Writes pause for these two commits.
 *   <li>Sealed: it points the gateways at the children, and flushes the little that came in
 *       meanwhile. The children take over the manifest of that flush.
 * </ol>
 */
public final class Lifecycle implements Milestones {
  private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

  private static final long QUICK_FLUSH_NANOS = 1_000_000_000L;
  private static final long PARENT_PATIENCE_NANOS = 3 * QUICK_FLUSH_NANOS;

  private static final long SLOWEST_FLUSH_NANOS = 30 * QUICK_FLUSH_NANOS;

  private final Leader leader;
  private final Services services;
  private final WriteService writes;
  private Stage stage;
  private boolean vouchedFor;

  /** When the latest flush for a split began. */
  private long flushNanos;

  /** What the one before took, if there was one. */
  private long earlierFlushNanos = Long.MAX_VALUE;

  /** When it was last seen to have no entry, or else when the epoch began. */
  private long unwrittenNanos;

  private @Nullable Inheritance inheritance;
  private Runnable onInherited = () -> {};

  Lifecycle(Leader leader, boolean sealed, Services services, WriteService writes) {
    this.leader = leader;
    this.services = services;
    this.writes = writes;
    stage = new Stage.Opening(sealed);
    unwrittenNanos = services.loop().nowNanos();
  }

  @Override
  public Stage stage() {
    return stage;
  }

  /**
   * The manifest is loaded. For a child, runs {@code onInherited} once it has its parent's data.
   */
  void open(Runnable onInherited) {
    leader.intake().onManifestLoaded();
    if (stage.handedOver()) {
      handOver();
      return;
    }
    if (leader.data().awaitsParent()) {
      become(new Stage.Inheriting(Optional.empty()));
      this.onInherited = onInherited;
      inheritance = new Inheritance(leader.region(), services, this::inherit);
    } else {
      become(new Stage.Open());
    }
    takeWrites();
  }

  /**
   * The manifest is not loaded yet, and these gateways need none. See {@link ActiveGatewayCheck}.
   */
  void openTo(Set<GatewayIdentity> vouched) {
    Invariant.check(stage.equals(new Stage.Opening(false)), "a sealed region takes no writes");
    leader.intake().vouchFor(vouched);
    vouchedFor = true;
    takeWrites();
  }

  /** The store has lost the manifest. Until it is back, writes would only pile up in the log. */
  void onManifestLost() {
    vouchedFor = false;
    writes.route(leader.region(), null);
  }

  /** Whether a child has had writes for so long that the store must be failing its parent. */
  boolean awaitsParentInVain() {
    long nowNanos = services.loop().nowNanos();
    unwrittenNanos = leader.intake().logged() == 0 ? nowNanos : unwrittenNanos;
    return stage instanceof Stage.Inheriting && nowNanos - unwrittenNanos > PARENT_PATIENCE_NANOS;
  }

  boolean takesWrites() {
    return stage instanceof Stage.Opening ? vouchedFor : !stage.handedOver();
  }

  private void takeWrites() {
    writes.route(leader.region(), leader.intake());
    writes.gateways().tellAll(leader.announcement());
  }

  /** The controller repeats this request until the split is finished, so it may be passed over. */
  public void seal() {
    if (stage instanceof Stage.Open || isOverdue()) {
      if (stage instanceof Stage.Sealing) {
        earlierFlushNanos = services.loop().nowNanos() - flushNanos;
      }
      flushNanos = services.loop().nowNanos();
      long logged = leader.intake().logged();
      if (!stage.equals(new Stage.Sealing(logged))) {
        become(new Stage.Sealing(logged));
      }
      leader.flushThrough(logged);
      leader.checkpointer().publish();
    }
  }

  /** Whether the flush for a split is committed, and too much came in meanwhile for a seal. */
  private boolean isOverdue() {
    long flushed = leader.data().checkpoint().sequence();
    return stage instanceof Stage.Sealing(long dueAt)
        && flushed >= dueAt
        && !leavesLittleAfter(flushed);
  }

  /**
   * Until the rest is stored, the children can neither be read nor apply their writes. That takes
   * about as long as this flush did, and about as much comes in. Another flush is of no use if this
   * one has not halved that time, as on a slow store.
   */
  @Override
  public boolean leavesLittleAfter(long sequence) {
    RegionBuffers buffers = leader.data().buffers();
    long nanos = services.loop().nowNanos() - flushNanos;
    return nanos < QUICK_FLUSH_NANOS
        || (nanos > earlierFlushNanos / 2 && nanos < SLOWEST_FLUSH_NANOS)
        || buffers.liveBytes() + buffers.frozenBufferBytesAfter(sequence)
            <= services.memory().floodBytes();
  }

  @Override
  public void onStored(boolean sealed, Runnable commit) {
    if (sealed && stage instanceof Stage.Sealing) {
      become(new Stage.Stopping(services.loop().nowNanos()));
      writes.route(leader.region(), null);
      leader.intake().whenAllCommitted(commit);
    } else {
      Invariant.check(sealed == stage.handedOver(), "writes stop with the first sealed manifest");
      commit.run();
    }
  }

  @Override
  public void flushThrough(long sequence) {
    leader.flushThrough(sequence);
  }

  @Override
  public void onCommitted() {
    switch (stage) {
      case Stage.Opening _ -> Invariant.check(false, "a region publishes only once it is open");
      case Stage.Inheriting _ -> {
        become(new Stage.Open());
        onInherited.run();
      }
      case Stage.Stopping(long sinceNanos) -> {
        long pauseNanos = services.loop().nowNanos() - sinceNanos;
        services.metrics().splitPause.recordNanos(pauseNanos);
        LOG.info(
            "region {}: sealed for a split, with a pause of {} us",
            leader.region(),
            pauseNanos / 1_000);
        handOver();
      }
      case Stage.Sealing _ -> seal();
      case Stage.Open _, Stage.Sealed _ -> {}
    }
  }

  /** The epoch is over. */
  void close() {
    if (inheritance != null) {
      inheritance.close();
    }
  }

  /**
   * What to tell a gateway whose parts are not taken. A child logs parts before it has its parent's
   * marks, which may no longer cover a superseded gateway's repeats. So such a gateway must not
   * learn of the children.
   */
  WriteMessage.Notice redirection(Gateways.Session gateway) {
    int region = leader.region();
    int child = firstChild();
    if (child == RegionLayout.UNSPLIT) {
      return new WriteMessage.Wait(region);
    }
    return leader.data().marks().superseded(gateway.slot(), gateway.generation())
        ? new WriteMessage.Superseded(region)
        : new WriteMessage.Split(region, child, services.lineage().layout().splits().spread());
  }

  /** {@link RegionLayout#UNSPLIT} until the seal is committed, and this node knows the children. */
  int firstChild() {
    return stage instanceof Stage.Sealed
        ? services.lineage().layout().firstChild(leader.region())
        : RegionLayout.UNSPLIT;
  }

  private void inherit(Manifest first) {
    become(new Stage.Inheriting(Optional.of(first)));
    leader.checkpointer().publish();
  }

  private void handOver() {
    become(new Stage.Sealed());
    writes.gateways().tellEach(this::redirection);
    leader.flushThrough(Long.MAX_VALUE);
  }

  private void become(Stage next) {
    Invariant.check(stage.mayBecome(next), "a region passes through its stages in order");
    Invariant.check(
        (next instanceof Stage.Inheriting) == leader.data().awaitsParent(),
        "a child inherits until its first checkpoint");
    Invariant.check(
        (next instanceof Stage.Sealed) == leader.data().checkpoint().sealed(),
        "a region is sealed by its checkpoint");
    stage = next;
    leader.data().summary().forget();
  }
}
