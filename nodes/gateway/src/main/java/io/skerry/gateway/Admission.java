package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.gateway.Saturation.Unwanted;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.write.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes may leave the gateway. A write is admitted whole, waits, or is refused
 * whole.
 *
 * <p>Admitted writes have half of the memory, and waiting ones what is left, so those stuck behind
 * a hot region never keep out the rest. Large writes give way first: they may not use the last
 * eighth of any room, and are the first to be refused when too many wait.
 *
 * <p>Back-fill takes what live writes leave: they are admitted before it and shed after it, and it
 * leaves them some of each room. Only its {@link BackFillShare} and a trickle of small writes go on
 * their terms.
 */
final class Admission {
  /**
   * After this many rows a tick admits only small writes. A backlog then leaves oldest first, and
   * the loop takes answers between its pieces.
   */
  static final int FULL_TICK_ROWS = 1 << 17;

  /**
   * One region may have this fraction of its node's credit on the way. A flood then arrives in
   * steps small enough for the node to slow it while there is still room for everyone else.
   */
  static final int REGION_SHARES = 8;

  private static final Comparator<Write> BY_ARRIVAL =
      Comparator.comparingLong(write -> write.number);

  private final GatewaySettings settings;

  /** Routes rows again if regions have been split since they were packed. */
  private final UnaryOperator<PackedRows> reroute;

  private final Destinations destinations;
  private final BiConsumer<Write, String> refuse;

  // Apart, so that a correction does not queue behind a bulk load.
  private final BackFillPace smallBackFill = new BackFillPace();
  private final BackFillPace largeBackFill = new BackFillPace();

  /** In order of arrival. */
  private final List<Write> waiting = new ArrayList<>();

  private long waitingBytes;
  private long admittedBytes;
  private Saturation saturation = Saturation.NONE;
  private int rowsInTick;
  private long queuedRows;
  private long judgements;

  /** What the write last judged has for each region that has a limit. */
  private final Map<Integer, RegionLimit.Share> shares = new LinkedHashMap<>();

  Admission(
      GatewaySettings settings,
      UnaryOperator<PackedRows> reroute,
      Destinations destinations,
      BiConsumer<Write, String> refuse) {
    this.settings = settings;
    this.reroute = reroute;
    this.destinations = destinations;
    this.refuse = refuse;
  }

  void add(Write write) {
    waiting.add(write);
    waitingBytes += write.bytes;
  }

  int waitingWrites() {
    return waiting.size();
  }

  long waitingBytes() {
    return waitingBytes;
  }

  /** As of the last admission. */
  Saturation saturation() {
    return saturation;
  }

  /** Whether admitted writes hold half of their memory. */
  boolean isHalfFull() {
    return admittedBytes >= settings.memoryBytes() / 4;
  }

  long admittedBytes() {
    return admittedBytes;
  }

  /**
   * Returns the writes that may go now, and refuses those that may wait no longer.
   *
   * @param open whether the gateway is able to send at all
   */
  List<Write> admit(long nowNanos, boolean open) {
    List<Write> admitted = new ArrayList<>();
    List<Write> late = new ArrayList<>();
    rowsInTick = 0;
    queuedRows = 0;
    List<Predicate<Write>> turns =
        List.of(
            write -> write.backFill && !yields(write, nowNanos),
            write -> !write.backFill,
            write -> write.backFill);
    for (Predicate<Write> turn : turns) {
      waiting.removeIf(
          write -> {
            if (!turn.test(write)) {
              return false;
            } else if (isLate(write, nowNanos)
                || isOutOfDate(write, nowNanos)
                || write.listener.hasLeft()) {
              late.add(write);
            } else if (open && fits(write, nowNanos)) {
              hold(write, nowNanos);
              admitted.add(write);
            } else {
              return false;
            }
            waitingBytes -= write.bytes;
            return true;
          });
    }
    admitted.sort(BY_ARRIVAL);
    List<Write> shed = shed();
    saturation = new Saturation(judgeUnwanted(nowNanos), queuedRows);
    late.forEach(
        write -> refuse.accept(write, open ? cause(write) : "the gateway has no controller yet"));
    shed.forEach(write -> refuse.accept(write, "too many writes are waiting: " + cause(write)));
    return admitted;
  }

  /** What held a write back may no longer be one of its regions. */
  void onSplit(int parent) {
    waiting.stream()
        .filter(write -> write.blocker == parent)
        .forEach(write -> write.blocker = Write.NO_REGION);
  }

  /** Frees what an admitted write held. */
  void release(Write write, long nowNanos) {
    release(write.bytes);
    write.slots.forEach(slot -> slot.release(nowNanos));
  }

  /** Frees memory of admitted writes. */
  void release(long bytes) {
    admittedBytes -= bytes;
    Invariant.check(admittedBytes >= 0, "no more is released than was admitted");
  }

  /**
   * Waiting rides out a burst. A flood does not pass, so its senders are told sooner to back off,
   * and fewer of their requests come in together when a flush makes room.
   */
  private boolean isLate(Write write, long nowNanos) {
    RegionLimit limit =
        write.heavy && write.blocker != Write.NO_REGION ? limitOf(write.blocker) : null;
    long deadlineNanos = settings.admissionDeadline().toNanos();
    boolean floods = limit != null && limit.isFlooded(nowNanos);
    return nowNanos - write.arrivedNanos >= (floods ? deadlineNanos / 2 : deadlineNanos);
  }

  /**
   * A node whose clock has leapt since a write came never takes it. So it waits only until a resend
   * would be taken.
   */
  private boolean isOutOfDate(Write write, long nowNanos) {
    Peer peer = write.blocker == Write.NO_REGION ? null : destinations.leader(write.blocker);
    return peer != null && peer.clock.doubts(write.arrivedNanos) && !peer.clock.doubts(nowNanos);
  }

  /** Parsing pauses only if enough writes wait to fill what is freed. */
  private Unwanted judgeUnwanted(long nowNanos) {
    if (waitingBytes < settings.memoryBytes() / 32) {
      return Unwanted.NONE;
    } else if (waitingBytes >= settings.memoryBytes() / 8 && admitsNothingLarge()) {
      return Unwanted.ALL;
    }
    return largeBackFill.isFull(nowNanos) && waiting.stream().anyMatch(write -> write.backFill)
        ? Unwanted.BACK_FILL
        : Unwanted.NONE;
  }

  /** As when the log has stalled. One node with room is enough to go on parsing for. */
  private boolean admitsNothingLarge() {
    return !hasRoom(admittedBytes, settings.memoryBytes() / 2, false)
        || destinations.peers().stream()
            .noneMatch(peer -> peer.regions > 0 && hasRoom(peer, false));
  }

  /** The node in whose window and share a write counts. */
  private @Nullable Peer pacer(Write write) {
    return destinations.leader(write.packed.region(0));
  }

  private boolean yields(Write write, long nowNanos) {
    Peer pacer = write.backFill ? pacer(write) : null;
    return pacer != null
        && !(isSmall(write) && smallBackFill.isTrickle(pacer, nowNanos))
        && !pacer.backFillShare.asksFor(write.bytes);
  }

  private boolean isInWindow(Write write, long nowNanos) {
    Peer pacer = pacer(write);
    return pacer == null || paceOf(write).hasRoom(pacer, nowNanos);
  }

  private BackFillPace paceOf(Write write) {
    return isSmall(write) ? smallBackFill : largeBackFill;
  }

  private boolean isSmall(Write write) {
    return write.bytes <= settings.smallWriteBytes();
  }

  private boolean fits(Write write, long nowNanos) {
    boolean small = isSmall(write);
    write.yields = yields(write, nowNanos);
    if (!hasRoom(admittedBytes, settings.memoryBytes() / (write.yields ? 3 : 2), small)
        || (write.yields && !isInWindow(write, nowNanos))) {
      write.blocker = Write.NO_REGION;
      return false;
    } else if (!small && rowsInTick >= FULL_TICK_ROWS) {
      // Neither back-fill nor the writes of a stuck region may keep live ones from being parsed.
      queuedRows += write.backFill || write.blocker != Write.NO_REGION ? 0 : write.rows.count();
      return false;
    }
    if (write.blocker != Write.NO_REGION
        && (!isOpen(write.blocker, write, small) || staysHeavy(write))) {
      return block(write, write.blocker, write.heavy);
    }
    shares.clear();
    boolean fits = true;
    PackedRows packed = reroute.apply(write.packed);
    write.packed = packed;
    judgements++;
    for (int run = 0; run < packed.runs(); run++) {
      int region = packed.region(run);
      if (isPlainlyOpen(region, write, small)) {
        continue;
      }
      if (!isOpen(region, write, small)) {
        fits = block(write, region, false);
      } else if (limitOf(region) != null) {
        addShare(write, run);
      }
    }
    for (Map.Entry<Integer, RegionLimit.Share> share : shares.entrySet()) {
      int region = share.getKey();
      if (holdsHeavy(region)
          && Objects.requireNonNull(limitOf(region)).holdsBack(share.getValue())) {
        write.heavyBytesPerSecond = Objects.requireNonNull(limitOf(region)).heavyBytesPerSecond();
        return block(write, region, true);
      }
    }
    return fits;
  }

  /** A row whose texts have numbers adds only its values to the region's memory. */
  private void addShare(Write write, int run) {
    PackedRows packed = write.packed;
    RoutedRows rows = write.rows;
    var share = shares.computeIfAbsent(packed.region(run), _ -> new RegionLimit.Share(write));
    for (int place = packed.firstPlace(run); place < packed.endPlace(run); place++) {
      int row = packed.row(place);
      share.add(
          rows.partition(row),
          packed.isLoose(run) ? rows.weight(row) : Rows.HEADER_BYTES + rows.valuesLength(row));
    }
  }

  /** Whether it is open and has no limit. Each node is judged once for all of a write's runs. */
  private boolean isPlainlyOpen(int region, Write write, boolean small) {
    Peer peer = destinations.leader(region);
    if (peer == null) {
      return false;
    } else if (peer.judgement != judgements) {
      peer.judgement = judgements;
      peer.plainRoomBytes = peer.restricts() ? 0 : regionRoomBytes(peer, write, small);
    }
    return destinations.unansweredBytes(region) < peer.plainRoomBytes
        && !destinations.stalled[region];
  }

  private boolean isOpen(int region, Write write, boolean small) {
    Peer peer = destinations.leader(region);
    return peer != null
        && !destinations.stalled[region]
        && destinations.unansweredBytes(region) < regionRoomBytes(peer, write, small)
        && !(peer.restricts() && peer.closes(region));
  }

  /** A region of this node takes the write while it has less than this on the way. */
  private long regionRoomBytes(Peer peer, Write write, boolean small) {
    boolean open =
        peer.reachable
            && !peer.doubts(write.arrivedNanos)
            && hasRoom(peer, small)
            && (!write.yields || peer.unansweredBytes < peer.backFillCreditBytes());
    return open ? usable(Math.ceilDiv(peer.creditBytes(), REGION_SHARES), small) : 0;
  }

  /** How much a node may have on the way. */
  static long windowBytes(Peer peer, GatewaySettings settings) {
    return Math.min(peer.creditBytes(), settings.memoryBytes() / 8);
  }

  /**
   * No one node, and no set of lagging ones, can take the room that the others need. Nor can one
   * large write to a stalled region take its node's.
   */
  private boolean hasRoom(Peer peer, boolean small) {
    long roomBytes = settings.memoryBytes() / 2;
    return hasRoom(peer.unansweredBytes - peer.stalledBytes, windowBytes(peer, settings), small)
        && (!peer.lagging || hasRoom(admittedBytes, roomBytes / 4 * 3, small));
  }

  private @Nullable RegionLimit limitOf(int region) {
    Peer peer = destinations.leader(region);
    return peer != null && peer.restricts() ? peer.limitOf(region) : null;
  }

  /** Spares a look at each row of each waiting write at each tick. */
  private boolean staysHeavy(Write write) {
    RegionLimit limit = write.heavy ? limitOf(write.blocker) : null;
    return limit != null
        && limit.heavyBytesPerSecond() <= write.heavyBytesPerSecond
        && holdsHeavy(write.blocker);
  }

  private boolean holdsHeavy(int region) {
    RegionLimit limit = limitOf(region);
    return limit != null && !limit.admitsHeavy(destinations.unansweredBytes(region));
  }

  /** Judged before the write is counted, so that one of any size can get in. */
  private static boolean hasRoom(long usedBytes, long roomBytes, boolean small) {
    return usedBytes < usable(roomBytes, small);
  }

  private static long usable(long roomBytes, boolean small) {
    return small ? roomBytes : roomBytes - roomBytes / 8;
  }

  /** Asks for news of a region's node. Returns false, as the answer to whether the write fits. */
  private boolean block(Write write, int region, boolean heavy) {
    write.blocker = region;
    write.heavy = heavy;
    Peer peer = destinations.leader(region);
    if (peer != null) {
      peer.wanted = true;
    }
    return false;
  }

  /** Counts the write that has just been found to fit. */
  private void hold(Write write, long nowNanos) {
    admittedBytes += write.bytes;
    Peer pacer = Objects.requireNonNull(pacer(write));
    pacer.backFillShare.count(write.backFill, write.bytes);
    if (write.backFill) {
      write.slots = paceOf(write).take(pacer, write.bytes, nowNanos);
    }
    rowsInTick += write.rows.count();
    PackedRows packed = write.packed;
    for (int run = 0; run < packed.runs(); run++) {
      destinations.hold(packed.region(run), packed.weight(run));
    }
    shares.forEach(
        (region, share) -> Objects.requireNonNull(limitOf(region)).charge(share, nowNanos));
  }

  /** Sheds to an eighth under the bound, so that the sort is not paid for at every arrival. */
  private List<Write> shed() {
    long bound = Math.max(settings.memoryBytes() / 2, settings.memoryBytes() - admittedBytes);
    if (waitingBytes <= bound || waiting.size() == 1) {
      return List.of();
    }
    waiting.sort(
        Comparator.comparing((Write write) -> write.yields)
            .thenComparingLong(write -> write.bytes));
    List<Write> shed = new ArrayList<>();
    while (waitingBytes > bound - bound / 8 && waiting.size() > 1) {
      shed.add(waiting.removeLast());
      waitingBytes -= shed.getLast().bytes;
    }
    waiting.sort(BY_ARRIVAL);
    return shed;
  }

  private String cause(Write write) {
    if (write.blocker == Write.NO_REGION) {
      return write.yields
          ? "the cluster is busy, and puts live writes before back-fill"
          : "the gateway is short of memory or time";
    }
    Peer peer = destinations.leader(write.blocker);
    String region = "region " + write.blocker;
    if (peer == null) {
      return region + " has no leader";
    } else if (peer.clock.doubts(write.arrivedNanos)) {
      return "the gateway's clock has stood still, by that of "
          + peer.address
          + ", so the write may be out of date";
    } else if (peer.doubts(write.arrivedNanos)) {
      return "the log nodes of topic 0 do not confirm that the gateway's clock has kept running,"
          + " so the write may be out of date";
    } else if (!peer.reachable
        || destinations.stalled[write.blocker]
        || peer.isUnconfirmed(write.blocker)) {
      return region + " is not taking writes at " + peer.address;
    }
    Room.Closure closure =
        peer.closes(write.blocker)
            ? Objects.requireNonNull(peer.limitOf(write.blocker)).closure()
            : Room.Closure.NONE;
    if (peer.spillIsFull() && (closure == Room.Closure.NONE || closure == Room.Closure.MEMORY)) {
      return "the storage node at "
          + peer.address
          + " has no room: its files wait for the object store, and --spill or its disk takes no"
          + " more";
    } else if (closure != Room.Closure.NONE) {
      return region + " " + closure.text();
    } else if (write.heavy) {
      return region + " is over its share of memory, and this sender is among its heaviest";
    }
    return "the storage node at "
        + peer.address
        + " has no room"
        + (write.yields ? " for back-fill" : "");
  }
}
