package io.skerry.storage.region;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.storage.files.Seal;
import io.skerry.storage.intake.Gateways;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the writes of a region that is being split, for one epoch. The seal is a checkpoint:
 *
 * <ol>
 *   <li>The region flushes and stores a manifest, while it takes writes.
 *   <li>It stops taking them, waits until those that it has logged are committed, and has the log
 *       name the manifest as sealed. Writes pause for these two commits.
 *   <li>It points the gateways at the children, and flushes the little that came in meanwhile. The
 *       children take over the manifest of that flush.
 * </ol>
 */
public final class Sealer implements Seal {
  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  private final Leader leader;
  private final Services services;
  private final WriteService writes;

  /** The first manifest that reaches this entry is to be sealed. */
  private long dueAt = Long.MAX_VALUE;

  private boolean stopped;
  private long stoppedNanos;

  Sealer(Leader leader, boolean sealed, Services services, WriteService writes) {
    this.leader = leader;
    this.services = services;
    this.writes = writes;
    stopped = sealed;
  }

  @Override
  public boolean stopped() {
    return stopped;
  }

  public void begin() {
    if (!stopped && dueAt == Long.MAX_VALUE) {
      dueAt = leader.intake().logged();
      leader.flushThrough(dueAt);
      leader.checkpointer().publish();
    }
  }

  @Override
  public boolean isDue(long flushedSequence) {
    return flushedSequence >= dueAt;
  }

  @Override
  public void stopWrites(Runnable whenCommitted) {
    stopped = true;
    stoppedNanos = services.loop().nowNanos();
    writes.route(leader.region(), null);
    leader.intake().whenAllCommitted(whenCommitted);
  }

  @Override
  public void onSealed() {
    long pauseNanos = services.loop().nowNanos() - stoppedNanos;
    services.metrics().splitPause.recordNanos(pauseNanos);
    LOG.info(
        "region {}: sealed for a split, with a pause of {} us",
        leader.region(),
        pauseNanos / 1_000);
    handOver();
  }

  /** What the leader of a sealed region does. */
  void handOver() {
    writes.gateways().tellEach(this::redirection);
    leader.flushThrough(Long.MAX_VALUE);
  }

  /**
   * A child logs parts before it has its parent's marks, which may no longer cover a superseded
   * gateway's repeats. So such a gateway must not learn of the children.
   */
  WriteMessage.Notice redirection(Gateways.Session gateway) {
    int region = leader.region();
    int child = firstChild();
    if (child == RegionLayout.UNSPLIT) {
      return new WriteMessage.Wait(region);
    }
    return leader.data().marks().superseded(gateway.slot(), gateway.generation())
        ? new WriteMessage.Superseded(region)
        : new WriteMessage.Split(region, child);
  }

  /** {@link RegionLayout#UNSPLIT} until the seal is committed, and this node knows the children. */
  int firstChild() {
    return leader.data().checkpoint().sealed()
        ? services.lineage().layout().firstChild(leader.region())
        : RegionLayout.UNSPLIT;
  }
}
