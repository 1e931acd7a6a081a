package io.skerry.storage;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.write.DoneRecords;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import io.skerry.write.WriteMessage.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that write to this node, and their replies. A frame's parts commit topic by topic,
 * so acknowledgements gather until the gateway has nothing more in flight, or for a few ms.
 */
final class Gateways {
  private static final Duration GATHER = Duration.ofMillis(4);
  private static final long ACTIVE_NANOS = 2_000_000_000L;
  private static final long FORGET_NANOS = 600_000_000_000L;

  /** One gateway process. */
  final class Session {
    private final int slot;
    private final long generation;
    private final Address address;
    private final ByteWriter done = new ByteWriter();
    private final List<Notice> notices = new ArrayList<>();
    private long heardNanos;
    private int partsInFlight;
    private boolean owed;
    private Loop.@Nullable Timer gathering;

    private Session(int slot, long generation, Address address) {
      this.slot = slot;
      this.generation = generation;
      this.address = address;
    }

    int slot() {
      return slot;
    }

    long generation() {
      return generation;
    }

    void acknowledge(int region, long sequence) {
      DoneRecords.write(done, region, sequence);
      if (partsInFlight == 0) {
        oweReply();
      } else if (gathering == null && !owed) {
        gathering = context.loop().after(GATHER, this::oweReply);
      }
    }

    void countInFlight(int parts) {
      partsInFlight += parts;
    }

    void tell(Notice notice) {
      if (notices.isEmpty() || !notices.getLast().equals(notice)) {
        notices.add(notice);
      }
      oweReply();
    }

    void oweReply() {
      if (!owed) {
        owed = true;
        if (unanswered.isEmpty()) {
          context.loop().atTurnEnd(Gateways.this::reply);
        }
        unanswered.add(this);
      }
    }
  }

  private final NodeContext context;
  private final MemoryBudget memory;
  private final Network.Channel<WriteMessage> channel;
  private final Map<Integer, Session> bySlot = new TreeMap<>();
  private final List<Session> unanswered = new ArrayList<>();
  private List<Room.Limit> limits = List.of();
  private long roomVersion;
  private boolean creditOpen = true;
  private int active;

  Gateways(NodeContext context, MemoryBudget memory, Network.Channel<WriteMessage> channel) {
    this.context = context;
    this.memory = memory;
    this.channel = channel;
  }

  /** The session of a frame's sender. That of an outdated generation is not kept. */
  Session heardFrom(Address from, int slot, long generation) {
    Session session = bySlot.get(slot);
    if (session == null || session.generation != generation || !session.address.equals(from)) {
      Session known = session;
      session = new Session(slot, generation, from);
      if (known == null || known.generation <= generation) {
        bySlot.put(slot, session);
      }
    }
    session.heardNanos = context.loop().nowNanos();
    return session;
  }

  void tellAll(Notice notice) {
    bySlot.values().forEach(session -> session.tell(notice));
  }

  /** Whether any gateway has written lately, as of the last {@link #update}. */
  boolean anyActive() {
    return active > 0;
  }

  /** Takes the regions' new limits, and tells every gateway if the room has really changed. */
  void update(List<Room.Limit> newLimits) {
    long now = context.loop().nowNanos();
    bySlot.values().removeIf(session -> now - session.heardNanos > FORGET_NANOS);
    active = 0;
    for (Session session : bySlot.values()) {
      active += now - session.heardNanos < ACTIVE_NANOS ? 1 : 0;
    }
    boolean open = creditBytes() > 0;
    if (open != creditOpen || !newLimits.equals(limits)) {
      creditOpen = open;
      limits = newLimits;
      bySlot.values().forEach(Session::oweReply);
    }
  }

  /** Half of an equal share of what is free, since new series take more memory than their rows. */
  private long creditBytes() {
    long free = memory.creditBytes();
    return free <= 0 ? 0 : 1 + free / (2L * Math.max(1, active));
  }

  private void reply() {
    Room room = new Room(context.incarnation(), ++roomVersion, creditBytes(), limits);
    for (Session session : unanswered) {
      channel.send(
          session.address,
          new WriteMessage.Reply(
              session.slot,
              session.generation,
              session.done.slice(),
              session.notices,
              room,
              context.loop().nowNanos()));
      session.done.reset();
      session.notices.clear();
      session.owed = false;
      if (session.gathering != null) {
        session.gathering.cancel();
        session.gathering = null;
      }
    }
    unanswered.clear();
  }
}
