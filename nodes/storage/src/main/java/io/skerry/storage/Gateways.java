package io.skerry.storage;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Recipient;
import io.skerry.write.PartEntry;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import io.skerry.write.WriteMessage.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The gateways that write to this node, and its replies to them. */
final class Gateways {
  private static final long REPLY_NANOS = WriteMessage.REPLY_INTERVAL.toNanos();
  private static final long TICK_SPREAD_NANOS = 9_000_000;
  private static final long DISTRUST_NANOS = 3_000_000_000L;
  private static final long ACTIVE_NANOS = 2_000_000_000L;
  private static final long FORGET_NANOS = 600_000_000_000L;

  /** One gateway process. */
  final class Session {
    private final int slot;
    private final long generation;
    private final Address address;
    private final Recipient recipient;
    private final ByteWriter done = new ByteWriter();
    private final List<Notice> notices = new ArrayList<>();
    private long heardNanos;
    private long repliedNanos;
    private long bytesUntilReply;
    private boolean owed;
    private boolean distrustsReceipts;
    private long distrustedNanos;

    private Session(int slot, long generation, Address address) {
      this.slot = slot;
      this.generation = generation;
      this.address = address;
      recipient = new Recipient(WriteMessage.recipientId(slot, generation), address);
    }

    int slot() {
      return slot;
    }

    long generation() {
      return generation;
    }

    /** How the log is to name the gateway in receipts; null if this node must answer instead. */
    @Nullable Recipient recipient() {
      return distrustsReceipts ? null : recipient;
    }

    void distrustReceipts() {
      distrustsReceipts = true;
      distrustedNanos = heardNanos;
    }

    /** Renews the gateway's credit before it has used much of it. */
    void onFrame(int bytes) {
      bytesUntilReply -= bytes;
      if (bytesUntilReply < 0 || heardNanos - repliedNanos > REPLY_NANOS) {
        oweReply();
      }
      distrustsReceipts &= heardNanos - distrustedNanos < DISTRUST_NANOS;
    }

    void acknowledge(int region, long cut) {
      ReceiptRecords.write(done, region, cut);
      oweReply();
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
  private final Map<Integer, Session> bySlot = new HashMap<>();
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

  /** Acknowledges a committed part, unless the log's receipt does that. */
  void onCommitted(int region, PartEntry part, boolean receiptSent) {
    Session session = bySlot.get(part.slot());
    if (session != null
        && session.generation == part.generation()
        && (!receiptSent || session.distrustsReceipts)) {
      session.acknowledge(region, part.cut());
    }
  }

  void tellAll(Notice notice) {
    tellEach(_ -> notice);
  }

  void tellEach(Function<Session, Notice> notice) {
    bySlot.values().forEach(session -> session.tell(notice.apply(session)));
  }

  /** Whether any gateway has written lately, as of the last {@link #update}. */
  boolean anyActive() {
    return active > 0;
  }

  /** Whether gateways have been told to hold anything back. */
  boolean restricted() {
    return !creditOpen || !limits.isEmpty();
  }

  /** How many gateways have written lately, as of the last {@link #update}. */
  int active() {
    return active;
  }

  /** Whether an active gateway has not been heard in the tick that is under way. */
  boolean someYetToSend() {
    long now = context.loop().nowNanos();
    int heard = 0;
    for (Session session : bySlot.values()) {
      heard += now - session.heardNanos < TICK_SPREAD_NANOS ? 1 : 0;
    }
    return heard < active;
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
      session.repliedNanos = context.loop().nowNanos();
      session.bytesUntilReply = room.creditBytes() / 8;
    }
    unanswered.clear();
  }
}
