package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes may leave the gateway. A write is admitted whole, waits, or is refused
 * whole.
 *
 * <p>Admitted writes have half of the memory, and waiting ones what is left, so those stuck behind
 * a hot region never keep out the rest. Large writes give way first: they may not use the last
 * eighth of any room, and are the first to be refused when too many wait.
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
  private static final int REGION_SHARES = 8;

  private final GatewaySettings settings;

  /** Routes rows again if regions have been split since they were packed. */
  private final UnaryOperator<PackedRows> reroute;

  private final Destinations destinations;
  private final BiConsumer<Write, String> refuse;

  /** In order of arrival. */
  private final List<Write> waiting = new ArrayList<>();

  private long waitingBytes;
  private long admittedBytes;
  private boolean saturated;
  private int rowsInTick;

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

  /** Whether the last admission ran out of memory, and enough writes wait to fill what is freed. */
  boolean isSaturated() {
    return saturated;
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
    waiting.removeIf(
        write -> {
          if (isLate(write, nowNanos) || write.listener.hasLeft()) {
            late.add(write);
          } else if (open && fits(write)) {
            hold(write, nowNanos);
            admitted.add(write);
          } else {
            return false;
          }
          waitingBytes -= write.bytes;
          return true;
        });
    List<Write> shed = shedLargest();
    saturated =
        !hasRoom(admittedBytes, settings.memoryBytes() / 2, false)
            && waitingBytes >= settings.memoryBytes() / 8;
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

  private boolean fits(Write write) {
    boolean small = write.bytes <= settings.smallWriteBytes();
    if (!hasRoom(admittedBytes, settings.memoryBytes() / 2, small)
        || (!small && rowsInTick >= FULL_TICK_ROWS)) {
      write.blocker = Write.NO_REGION;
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
    for (int run = 0; run < packed.runs(); run++) {
      int region = packed.region(run);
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

  private void addShare(Write write, int run) {
    PackedRows packed = write.packed;
    RoutedRows rows = write.rows;
    var share = shares.computeIfAbsent(packed.region(run), _ -> new RegionLimit.Share(write));
    for (int place = packed.firstPlace(run); place < packed.endPlace(run); place++) {
      share.add(rows.partition(packed.row(place)), rows.weight(packed.row(place)));
    }
  }

  private boolean isOpen(int region, Write write, boolean small) {
    Peer peer = destinations.leader(region);
    return peer != null
        && peer.reachable
        && !peer.clock.doubts(write.arrivedNanos)
        && !destinations.stalled[region]
        && hasRoom(peer, small)
        && hasRoom(
            destinations.unansweredBytes(region),
            Math.ceilDiv(peer.creditBytes(), REGION_SHARES),
            small)
        && !(peer.restricts() && peer.closes(region));
  }

  /** No one node, and no set of lagging ones, can take the room that the others need. */
  private boolean hasRoom(Peer peer, boolean small) {
    long roomBytes = settings.memoryBytes() / 2;
    return hasRoom(peer.unansweredBytes, Math.min(peer.creditBytes(), roomBytes / 4), small)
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
    return usedBytes < (small ? roomBytes : roomBytes - roomBytes / 8);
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
    rowsInTick += write.rows.count();
    PackedRows packed = write.packed;
    for (int run = 0; run < packed.runs(); run++) {
      destinations.hold(packed.region(run), packed.weight(run));
    }
    shares.forEach(
        (region, share) -> Objects.requireNonNull(limitOf(region)).charge(share, nowNanos));
  }

  /** Sheds to an eighth under the bound, so that the sort is not paid for at every arrival. */
  private List<Write> shedLargest() {
    long bound = Math.max(settings.memoryBytes() / 2, settings.memoryBytes() - admittedBytes);
    if (waitingBytes <= bound || waiting.size() == 1) {
      return List.of();
    }
    waiting.sort(Comparator.comparingLong(write -> write.bytes));
    List<Write> shed = new ArrayList<>();
    while (waitingBytes > bound - bound / 8 && waiting.size() > 1) {
      shed.add(waiting.removeLast());
      waitingBytes -= shed.getLast().bytes;
    }
    waiting.sort(Comparator.comparingLong(write -> write.number));
    return shed;
  }

  private String cause(Write write) {
    if (write.blocker == Write.NO_REGION) {
      return "the gateway is short of memory or time";
    }
    Peer peer = destinations.leader(write.blocker);
    String region = "region " + write.blocker;
    if (peer == null) {
      return region + " has no leader";
    } else if (peer.clock.doubts(write.arrivedNanos)) {
      return "the gateway's clock has stood still, by that of "
          + peer.address
          + ", so the write may be out of date";
    } else if (!peer.reachable
        || destinations.stalled[write.blocker]
        || peer.isUnconfirmed(write.blocker)) {
      return region + " is not taking writes at " + peer.address;
    } else if (peer.closes(write.blocker)) {
      return region + " " + Objects.requireNonNull(peer.limitOf(write.blocker)).closure().text();
    } else if (write.heavy) {
      return region + " is over its share of memory, and this sender is among its heaviest";
    }
    return "the storage node at " + peer.address + " has no room";
  }
}
