package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.env.Address;
import io.skerry.write.NodeClock;
import io.skerry.write.Room;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What the gateway knows of one storage node, and the frame that it is filling for it. */
final class Peer {
  private static final int NO_LIMIT = Integer.MAX_VALUE;

  final Address address;
  final NodeClock clock = new NodeClock();
  ByteWriter frame = new ByteWriter();

  /** When the oldest part in the frame was cut. */
  long frameCutNanos;

  /** The bytes of the unacknowledged parts of the regions that it is believed to lead. */
  long heldBytes;

  /** False from a broken connection until the next reply. */
  boolean reachable = true;

  /** Whether a write waits for news from this node. */
  boolean wanted;

  /** How many sweeps have found writes waiting for it since it last replied. */
  int silentSweeps;

  /** Regions that it is believed to lead, and that admit nothing until it says so itself. */
  final Set<Integer> unconfirmed = new TreeSet<>();

  private Room room = Room.INITIAL;
  private int[] limitedRegions = {};
  private List<Room.Limit> limits = List.of();

  Peer(Address address) {
    this.address = address;
  }

  long creditBytes() {
    return room.creditBytes();
  }

  /** The most that one write may have for a region. */
  int limitOf(Lane lane) {
    if (!unconfirmed.isEmpty() && unconfirmed.contains(lane.region)) {
      return 0;
    }
    int index = limitedRegions.length == 0 ? -1 : Arrays.binarySearch(limitedRegions, lane.region);
    return index < 0 || lane.heldBytes < limits.get(index).creditBytes()
        ? NO_LIMIT
        : limits.get(index).maxBatchBytes();
  }

  void heard(Room latest) {
    reachable = true;
    silentSweeps = 0;
    if (latest.replaces(room)) {
      setRoom(latest);
    }
  }

  void disconnected() {
    reachable = false;
    setRoom(Room.INITIAL);
  }

  private void setRoom(Room latest) {
    if (!latest.limits().equals(room.limits())) {
      limits =
          latest.limits().stream().sorted(Comparator.comparingInt(Room.Limit::region)).toList();
      limitedRegions = limits.stream().mapToInt(Room.Limit::region).toArray();
    }
    room = latest;
  }
}
