package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Decides which writes may leave the gateway. A write is admitted whole, waits, or is refused
 * whole.
 *
 * <p>Waiting and admitted writes have separate memory, so those stuck behind a hot region never
 * keep out the rest. Large writes give way first: they may not use the last eighth of any room, and
 * are the first to be refused when too many wait.
 */
final class Admission {
  private final GatewaySettings settings;
  private final Lanes lanes;
  private final BiConsumer<Write, String> refuse;

  /** In order of arrival. */
  private final List<Write> waiting = new ArrayList<>();

  private long waitingBytes;
  private long admittedBytes;

  Admission(GatewaySettings settings, Lanes lanes, BiConsumer<Write, String> refuse) {
    this.settings = settings;
    this.lanes = lanes;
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
    long deadlineNanos = settings.admissionDeadline().toNanos();
    waiting.removeIf(
        write -> {
          if (nowNanos - write.arrivedNanos >= deadlineNanos || write.listener.hasLeft()) {
            late.add(write);
          } else if (open && fits(write)) {
            hold(write);
            admitted.add(write);
          } else {
            return false;
          }
          waitingBytes -= write.bytes;
          return true;
        });
    List<Write> shed = shedLargest();
    late.forEach(
        write -> refuse.accept(write, open ? cause(write) : "the gateway has no controller yet"));
    shed.forEach(write -> refuse.accept(write, "too many writes are waiting: " + cause(write)));
    return admitted;
  }

  /** Frees the memory of an admitted write. */
  void release(Write write) {
    admittedBytes -= write.bytes;
  }

  private boolean fits(Write write) {
    boolean small = write.bytes <= settings.smallWriteBytes();
    if (!hasRoom(admittedBytes, settings.memoryBytes() / 2, small)) {
      write.blocker = null;
      return false;
    }
    if (write.blocker != null && write.bytesForBlocker > limit(write.blocker, small)) {
      return want(write.blocker);
    }
    RoutedRows rows = write.rows;
    boolean fits = true;
    for (int run = 0; run < rows.runs(); run++) {
      Lane lane = lanes.of(rows.regions()[run]);
      if (rows.bytes(run) > limit(lane, small)) {
        write.blocker = lane;
        write.bytesForBlocker = rows.bytes(run);
        fits = want(lane);
      }
    }
    return fits;
  }

  /** The most that a write may have for a region now. */
  private static int limit(Lane lane, boolean small) {
    Peer peer = lane.peer;
    return peer != null
            && peer.reachable
            && !lane.stalled
            && hasRoom(peer.heldBytes, peer.creditBytes(), small)
        ? peer.limitOf(lane)
        : 0;
  }

  /** Judged before the write is counted, so that one of any size can get in. */
  private static boolean hasRoom(long usedBytes, long roomBytes, boolean small) {
    return usedBytes < (small ? roomBytes : roomBytes - roomBytes / 8);
  }

  /** Asks for news of a region's node. Returns false, as the answer to whether a write fits. */
  private static boolean want(Lane lane) {
    if (lane.peer != null) {
      lane.peer.wanted = true;
    }
    return false;
  }

  private void hold(Write write) {
    admittedBytes += write.bytes;
    RoutedRows rows = write.rows;
    for (int run = 0; run < rows.runs(); run++) {
      lanes.of(rows.regions()[run]).hold(rows.bytes(run));
    }
  }

  /** Sheds to an eighth under the bound, so that the sort is not paid for at every arrival. */
  private List<Write> shedLargest() {
    long bound = settings.memoryBytes() / 2;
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

  private static String cause(Write write) {
    Lane lane = write.blocker;
    if (lane == null) {
      return "the gateway is short of memory or time";
    }
    Peer peer = lane.peer;
    String region = "region " + lane.region;
    if (peer == null) {
      return region + " has no leader";
    } else if (!peer.reachable || lane.stalled || peer.unconfirmed.contains(lane.region)) {
      return region + " is not taking writes at " + peer.address;
    } else if (write.bytesForBlocker > peer.limitOf(lane)) {
      return region + " is over its share of memory or log space";
    }
    return "the storage node at " + peer.address + " has no room";
  }
}
