package io.skerry.gateway;

import io.skerry.base.env.Address;
import io.skerry.control.PeerClocks;
import io.skerry.write.Deadline;
import io.skerry.write.NodeClock;
import io.skerry.write.NumberedFrameWriter;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the gateway knows of one storage node. */
final class Peer {
  /** The same on every gateway. */
  static final Comparator<Peer> SENDING_ORDER = Comparator.comparingInt(peer -> peer.rank);

  private static final long OVERDUE_NANOS = WriteMessage.REPLY_INTERVAL.toNanos() * 3 / 2;

  private static final int STAND_IN_SWEEPS = 20;

  /** For how long a write may have waited, in its socket and for admission, when it is cut. */
  private static final long UNCUT_NANOS =
      GatewaySettings.defaults().admissionDeadline().toNanos() + NodeClock.UNCOUNTED_NANOS;

  final Address address;
  private final int rank;
  private final PeerClocks witnesses;
  final NodeClock clock = new NodeClock();
  final BackFillShare backFillShare = new BackFillShare();

  /** The bytes of the unacknowledged parts of the regions that it is believed to lead. */
  long unansweredBytes;

  /** Of those, what stalled regions had beyond their shares at the last sweep. */
  long stalledBytes;

  /** False from a broken connection until the next reply. */
  boolean reachable = true;

  /** Whether it has replied on this connection. Otherwise overdue parts are sent again unasked. */
  boolean hasReplied;

  /** Whether the last sweep found one of its parts overdue. */
  boolean lagging;

  /** Whether a write waits for news from this node. */
  boolean wanted;

  /** How many sweeps have found writes waiting for it since it last replied. */
  int silentSweeps;

  /** How many regions it is believed to lead. */
  int regions;

  // What admission made of it for the write that it judged last.
  long judgement;
  long plainRoomBytes;

  /** The frame that {@link Frames} is writing for it, if any. */
  @Nullable NumberedFrameWriter frame;

  /**
   * When its present process was first heard. Its monotonic clock cannot vouch for the time before.
   */
  private OptionalLong metNanos = OptionalLong.empty();

  private boolean wallClockVouches;

  /** Regions that it is believed to lead, and that admit nothing until it says so itself. */
  private final Set<Integer> unconfirmed = new TreeSet<>();

  /** Whether it has been sent a frame since it last replied, and when the first was. */
  private boolean owesReply;

  private long owedNanos;

  /** The newest cut of which a part has been acknowledged, and when one last was. */
  private long acknowledgedCut;

  private long acknowledgedNanos;
  private OptionalLong sentNanos = OptionalLong.empty();
  private Room room = Room.INITIAL;
  private long creditBytes = room.creditBytes();
  private Map<Integer, RegionLimit> limits = Map.of();
  private boolean restricts;

  /** The limits that it had when its connection broke, for its regions' next leaders. */
  private Map<Integer, RegionLimit> lostLimits = Map.of();

  /**
   * The limits that regions had at their last leader. A new leader needs a moment to replay and
   * measure a flood, which would meanwhile fill the room that it keeps for light senders.
   */
  private final Map<Integer, RegionLimit> standIns = new HashMap<>();

  private int sweepsUntilStandInsEnd;

  Peer(Address address, PeerClocks witnesses) {
    this.witnesses = witnesses;
    this.address = address;
    rank = address.toString().hashCode();
  }

  void met(long nowNanos) {
    metNanos = OptionalLong.of(nowNanos);
    wallClockVouches = false;
  }

  /** Lets the wall clock of the process that was met at this time stand in for silent witnesses. */
  void trustWallClock(long nanos) {
    wallClockVouches |= metNanos.equals(OptionalLong.of(nanos));
  }

  /** Whether a request may have waited through a suspension of the gateway. */
  boolean doubts(long arrivedNanos) {
    long sinceNanos = arrivedNanos - NodeClock.UNCOUNTED_NANOS;
    return clock.doubts(arrivedNanos) || (wasMetSince(sinceNanos) && isUnvouched(sinceNanos));
  }

  /** One that has passed, for as long as the cut's age is unknown. */
  Deadline deadline(Cut cut, long lifetimeNanos, long nowNanos) {
    long leftNanos =
        wasMetSince(cut.nanos) && isUnvouched(cut.nanos - UNCUT_NANOS) ? 0 : lifetimeNanos;
    return clock.noLaterThan(cut.nanos + leftNanos - clock.leapSince(cut.nanos), nowNanos);
  }

  /** Whether a cut has reached a limit of age, or waited through a suspension of unknown length. */
  boolean hasAged(Cut cut, long ageNanos, long limitNanos) {
    return ageNanos + clock.leapSince(cut.nanos) >= limitNanos
        || (wasMetSince(cut.nanos) && witnesses.stoodStillSince(cut.nanos - UNCUT_NANOS));
  }

  private boolean isUnvouched(long sinceNanos) {
    return !witnesses.ranBetween(sinceNanos, metNanos.orElseThrow())
        && !(wallClockVouches && witnesses.undisputedSince(sinceNanos));
  }

  private boolean wasMetSince(long nanos) {
    return metNanos.isPresent() && metNanos.getAsLong() - nanos >= 0;
  }

  long creditBytes() {
    return creditBytes;
  }

  long backFillCreditBytes() {
    return creditBytes - room.liveOnlyBytes();
  }

  boolean spillIsFull() {
    return room.spillIsFull();
  }

  /** Whether any of its regions is unconfirmed or has a limit. */
  boolean restricts() {
    return restricts;
  }

  /** Whether the region admits nothing. */
  boolean closes(int region) {
    RegionLimit limit = limits.get(region);
    return isUnconfirmed(region) || (limit != null && limit.closed());
  }

  @Nullable RegionLimit limitOf(int region) {
    RegionLimit own = limits.get(region);
    return own != null ? own : standIns.get(region);
  }

  /** Paces the heavy senders of a region that has come from another node. */
  void takeLimit(int region, Peer last) {
    RegionLimit known = last.limitOf(region);
    RegionLimit limit = known != null ? known : last.lostLimits.get(region);
    if (limit != null && limit.hasHeavyFlows() && !limits.containsKey(region)) {
      standIns.put(region, limit.forNextLeader());
      sweepsUntilStandInsEnd = STAND_IN_SWEEPS;
      noteRestrictions();
    }
  }

  void onSweep() {
    if (!standIns.isEmpty() && --sweepsUntilStandInsEnd == 0) {
      standIns.clear();
      noteRestrictions();
    }
  }

  private void noteRestrictions() {
    restricts = !unconfirmed.isEmpty() || !limits.isEmpty() || !standIns.isEmpty();
  }

  boolean isUnconfirmed(int region) {
    return unconfirmed.contains(region);
  }

  int[] unconfirmed() {
    return unconfirmed.stream().mapToInt(Integer::intValue).toArray();
  }

  void unconfirm(int region) {
    unconfirmed.add(region);
    restricts = true;
  }

  /** Says whether the region was unconfirmed. */
  boolean confirm(int region) {
    boolean was = unconfirmed.remove(region);
    noteRestrictions();
    return was;
  }

  void acknowledged(long cut, long nowNanos) {
    if (cut >= acknowledgedCut) {
      acknowledgedCut = cut;
      acknowledgedNanos = nowNanos;
    }
  }

  /** How long a cut has had no sign that it is only queued behind earlier ones. */
  long nanosWithoutProgressTo(Cut cut, long nowNanos) {
    boolean queued = acknowledgedCut > 0 && acknowledgedCut <= cut.number;
    return Math.min(nowNanos - cut.nanos, queued ? nowNanos - acknowledgedNanos : Long.MAX_VALUE);
  }

  boolean wasSentSince(long nanos) {
    return sentNanos.isPresent() && sentNanos.getAsLong() - nanos >= 0;
  }

  void sentFrame(long nowNanos) {
    sentNanos = OptionalLong.of(nowNanos);
    if (!owesReply) {
      owesReply = true;
      owedNanos = nowNanos;
    }
  }

  /**
   * The log's receipts may hide that this gateway cannot hear the node, and so cannot read from it.
   */
  boolean isOverdue(long nowNanos) {
    return owesReply && regions > 0 && nowNanos - owedNanos > OVERDUE_NANOS;
  }

  void heard(Room latest) {
    owesReply = false;
    reachable = true;
    hasReplied = true;
    lostLimits = Map.of();
    silentSweeps = 0;
    if (latest.replaces(room)) {
      setRoom(latest);
    }
  }

  void disconnected() {
    reachable = false;
    hasReplied = false;
    lostLimits = limits;
    setRoom(Room.INITIAL);
  }

  private void setRoom(Room latest) {
    if (!latest.limits().equals(room.limits())) {
      Map<Integer, RegionLimit> earlier = limits;
      limits = new HashMap<>();
      for (Room.Limit limit : latest.limits()) {
        RegionLimit standIn = standIns.remove(limit.region());
        limits.put(
            limit.region(), new RegionLimit(limit, earlier.getOrDefault(limit.region(), standIn)));
      }
      noteRestrictions();
    }
    room = latest;
    creditBytes = latest.creditBytes();
  }
}
