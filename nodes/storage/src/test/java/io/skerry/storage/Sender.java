package io.skerry.storage;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
import io.skerry.write.Deadline;
import io.skerry.write.NodeClock;
import io.skerry.write.NumberedFrameWriter;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A plain gateway. Its nth part for a region holds point n of two series and corrects a third to n,
 * so a region's content shows which parts it has, whether each is whole, and which came last.
 */
final class Sender {
  private static final int HEAVY_BYTES = 8 << 10;
  private static final long LIFETIME_NANOS = 20_000_000_000L;

  private static final class Stream {
    final TreeMap<Long, Slice> held = new TreeMap<>();
    Address leader = new Address("s1", 1);
    long epoch;
    long written;
    long acknowledged;
    long waitingSinceNanos;
    long longestWaitNanos;
  }

  private final NodeContext context;
  private final long generation;
  private final Network.Channel<WriteMessage> channel;
  private final Map<Integer, Stream> streams = new TreeMap<>();
  private final Map<Address, Room> rooms = new HashMap<>();
  private final Map<Address, NodeClock> clocks = new HashMap<>();
  private final NumberedFrameWriter frames = new NumberedFrameWriter();
  private final Set<Long> incarnationsHeard = new HashSet<>();
  private boolean superseded;
  private boolean packsKeys;

  Sender(NodeContext context, long generation) {
    this.context = context;
    this.generation = generation;
    channel = context.network().open(WriteMessage.PROTOCOL, this::receive);
    context.loop().every(Duration.ofMillis(50), () -> streams.keySet().forEach(this::sendAgain));
  }

  void packKeys() {
    packsKeys = true;
  }

  /** The label value of this sender's series. */
  String name() {
    return "g" + generation;
  }

  void write(int region) {
    write(region, 0);
  }

  /** Writes a part whether or not there is room, with a string of this size to pad it. */
  void write(int region, int padding) {
    long part = written(region) + 1;
    Map<String, String> labels = Map.of("by", name());
    BatchBuilder batch = new BatchBuilder().point("left", labels, part, part);
    if (padding > 0) {
      batch.point("padding", labels, part, noise(part, padding));
    }
    batch.point("right", labels, part, part).point("last", labels, 0, part);
    write(region, batch.build());
  }

  /** Text that takes as much room in a file as in a buffer. */
  private static String noise(long seed, int length) {
    var text = new StringBuilder(length);
    new SplittableRandom(seed).ints(length, '0', 'z').forEach(text::appendCodePoint);
    return text.toString();
  }

  /** Writes any rows as the next part. */
  void write(int region, Slice batch) {
    Stream stream = stream(region);
    long part = ++stream.written;
    if (stream.held.isEmpty()) {
      stream.waitingSinceNanos = context.loop().nowNanos();
    }
    stream.held.put(part, batch);
    send(region, stream, Map.of(part, stream.held.get(part)));
  }

  /** The limits that a region's leader has announced. */
  List<Room.Limit> limitsAtLeaderOf(int region) {
    return rooms.getOrDefault(stream(region).leader, Room.INITIAL).limits();
  }

  boolean hasRoomForBackFill(int region) {
    Room room = rooms.getOrDefault(stream(region).leader, Room.INITIAL);
    return room.creditBytes() > room.liveOnlyBytes();
  }

  /** Writes a part if the node's room admits it, and says whether it did. */
  boolean offer(int region, int padding) {
    Address leader = stream(region).leader;
    Room room = rooms.getOrDefault(leader, Room.INITIAL);
    long held =
        streams.values().stream()
            .filter(stream -> stream.leader.equals(leader))
            .flatMap(stream -> stream.held.values().stream())
            .mapToLong(Slice::length)
            .sum();
    // Large parts stand for those of a heavy sender.
    boolean limited =
        room.limits().stream()
            .filter(limit -> limit.region() == region && limit.creditBytes() <= held)
            .anyMatch(limit -> limit.closed() || padding >= HEAVY_BYTES);
    if (limited || held >= room.creditBytes()) {
      channel.send(leader, new WriteMessage.Probe(0, generation, new int[0]));
      return false;
    }
    write(region, padding);
    return true;
  }

  /** Takes a route, as from the controller. */
  void route(int region, long epoch, Address leader) {
    Stream stream = stream(region);
    if (epoch > stream.epoch) {
      stream.epoch = epoch;
      stream.leader = leader;
      channel.send(leader, new WriteMessage.Probe(0, generation, new int[0]));
      sendAgain(region);
    }
  }

  long written(int region) {
    return stream(region).written;
  }

  long acknowledged(int region) {
    return stream(region).acknowledged;
  }

  boolean idle() {
    return streams.values().stream().allMatch(stream -> stream.held.isEmpty());
  }

  /** The longest that the region held parts without an acknowledgement. */
  Duration longestWait(int region) {
    return Duration.ofNanos(stream(region).longestWaitNanos);
  }

  boolean superseded() {
    return superseded;
  }

  private Stream stream(int region) {
    return streams.computeIfAbsent(region, _ -> new Stream());
  }

  private void sendAgain(int region) {
    Stream stream = stream(region);
    if (!stream.held.isEmpty()) {
      send(region, stream, stream.held);
    }
  }

  private void send(int region, Stream stream, Map<Long, Slice> parts) {
    Deadline deadline =
        clockOf(stream.leader)
            .noLaterThan(context.loop().nowNanos() + LIFETIME_NANOS, context.loop().nowNanos());
    parts.forEach(
        (part, batch) -> {
          HashedRows rows = HashedRows.of(batch);
          Long previous = stream.held.lowerKey(part);
          frames.reset();
          frames.beginPart(
              region, previous == null ? 0 : part - previous, rows.count(), batch.length(), 0, 0);
          while (frames.wantsSample()) {
            frames.addSample(rows.key(frames.rowToSample(rows.count())));
          }
          if (packsKeys) {
            frames.packDefinitions();
          }
          var texts = new ByteWriter();
          new Numbering().write(rows, 0, rows.count(), texts, frames.rows());
          for (var in = new ByteReader(texts.slice()); in.hasRemaining(); ) {
            frames.define(in.readSized());
          }
          frames.endPart();
          Slice packed = Slice.of(frames.parts().toArray());
          channel.send(
              stream.leader,
              new WriteMessage.Numbered(
                  new WriteMessage.Frame(
                      0,
                      generation,
                      part,
                      deadline,
                      Slice.EMPTY,
                      packed,
                      false,
                      1,
                      false,
                      true,
                      Slice.EMPTY)));
        });
  }

  private NodeClock clockOf(Address node) {
    return clocks.computeIfAbsent(node, _ -> new NodeClock());
  }

  private void receive(Address from, WriteMessage message) {
    WriteMessage.Reply reply = (WriteMessage.Reply) message;
    if (reply.generation() != generation) {
      return;
    }
    clockOf(from).heard(reply, context.loop().nowNanos());
    if (incarnationsHeard.add(reply.room().incarnation())) {
      streams.keySet().forEach(this::sendAgain);
    }
    if (reply.room().replaces(rooms.getOrDefault(from, Room.INITIAL))) {
      rooms.put(from, reply.room());
    }
    ReceiptRecords done = new ReceiptRecords();
    for (done.reset(reply.done()); done.next(); ) {
      Stream stream = stream(done.region());
      if (done.cut() > stream.acknowledged) {
        long now = context.loop().nowNanos();
        stream.longestWaitNanos = Math.max(stream.longestWaitNanos, now - stream.waitingSinceNanos);
        stream.waitingSinceNanos = now;
        stream.acknowledged = done.cut();
        stream.held.headMap(done.cut(), true).clear();
      }
    }
    for (WriteMessage.Notice notice : reply.notices()) {
      if (notice instanceof WriteMessage.Leader leader) {
        route(leader.region(), leader.epoch(), leader.address());
      }
      superseded |= notice instanceof WriteMessage.Superseded;
    }
  }
}
