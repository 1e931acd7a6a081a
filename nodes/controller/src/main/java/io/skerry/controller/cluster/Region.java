package io.skerry.controller.cluster;

import io.skerry.control.wire.RegionReport;
import io.skerry.controller.state.Change.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the active controller knows of one region. Only the placements are durable. */
public final class Region {
  public final int id;
  public final int topic;

  /** Whether it holds no points: it has been split, or is the controller's own. */
  public boolean retired;

  /** Whether it is being split, and the log last showed that its children have yet to take over. */
  public boolean unsealed;

  /** The latest placement, on which further decisions build. */
  public Placement placement;

  /** The committed placement, from which orders follow. */
  public Placement committed;

  /** How many placements are on their way to the log. */
  public int uncommitted;

  /** The highest epoch that any node has reported. */
  public long epoch;

  /** The node that has reported holding {@link #epoch}. */
  public @Nullable Member holder;

  /** A {@link #holder} that the placement does not name. It leads until its successor claims. */
  @Nullable Member caretaker;

  /** The recent deaths of its leaders, until it has proved harmless. */
  public @Nullable CrashRecord crashes;

  /** The regions, itself included, that are equally to blame for its last leader's death. */
  public List<Region> tied = List.of();

  /** Whether its leader must not replay it. */
  public boolean held;

  /** Where the region goes back to, after leaving a node that was stopping. */
  public @Nullable Member home;

  /** The tick before which the balancer leaves the region alone. */
  public long restUntil;

  /** The tick before which a failed move is not tried again. */
  public long retryAt;

  /** As of the last survey of its leader, or -1. */
  public long bytesPerSecond = -1;

  public long readsPerSecond;
  public long steadyBytesPerSecond;
  public long bufferBytes;
  public long memoryBytes;

  /** The partition key that most of its writes have; empty if there is none. */
  public String hotKey = "";

  /**
   * The tick since which every survey has found it too hot, or the last that found a hot key; -1 if
   * the last found it cool.
   */
  public long hotSince = -1;

  /** The rate on which the balancer planned the latest move; 0 after any other move. */
  public long rateAtMove;

  public long readsAtMove;

  /** Its {@link #memoryBytes} as the latest move began. */
  public long memoryAtMove;

  Region(int id, int topic) {
    this.id = id;
    this.topic = topic;
    placement = Placement.none(id);
    committed = placement;
  }

  /** Whether it holds so much of its leader's write buffer that its heavy senders must wait. */
  public boolean fillsBufferOf(Member leader) {
    return 3 * bufferBytes > leader.storage.bufferLimit();
  }

  /** Its writes and reads as of the last survey, or -1. */
  public long load() {
    return bytesPerSecond + readsPerSecond;
  }

  public boolean moving() {
    return placement.move().isPresent();
  }

  /** Whether a live node takes the region's writes. */
  public boolean served() {
    return holder != null && holder.up() && holder.reports(id, RegionReport.Phase.LEADING);
  }

  /** Whether the region is served where it should be, so that a move can start. */
  public boolean atRest() {
    return !moving() && served() && holder != null && holder.id().equals(placement.leader());
  }

  public boolean replayed() {
    return atRest() && holder != null && holder.hasReplayed(id);
  }

  /** Takes in one node's word on the region. */
  public void observe(Member member, RegionReport report) {
    boolean showsEpoch = report.holdsEpoch() || report.phase() == RegionReport.Phase.DEPOSED;
    if (showsEpoch && report.epoch() > epoch) {
      epoch = report.epoch();
      holder = null;
    }
    if (report.holdsEpoch() && report.epoch() == epoch) {
      holder = member;
    } else if (member.equals(holder)) {
      holder = null;
    }
  }
}
