package io.skerry.storage.intake;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.Log;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Recipient;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Spiller;
import io.skerry.write.DeadlineClock;
import io.skerry.write.NumberAnswer;
import io.skerry.write.PartEntry;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import io.skerry.write.WriteMessage.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The gateways that write to this node, and its replies to them. */
public final class Gateways {
  private static final long REPLY_NANOS = WriteMessage.REPLY_INTERVAL.toNanos();

  /** Frames this close are of one tick. It is for each base period between ticks, and one more. */
  private static final long TICK_SPREAD_NANOS = 4_500_000;

  /** A reply costs about as much as spelling so many texts out once more. */
  private static final int TEXTS_WORTH_REPLY = 64;

  private static final long DISTRUST_NANOS = 3_000_000_000L;
  private static final long PROMPT_NANOS = 100_000_000;
  private static final long ACTIVE_NANOS = 2_000_000_000L;
  private static final long FORGET_NANOS = 600_000_000_000L;

  /** One gateway process. */
  public final class Session {
    private final int slot;
    private final long generation;
    private final Address address;
    private final Recipient recipient;
    private final ByteWriter done = new ByteWriter();
    private final Set<Integer> topicsDone = new TreeSet<>();
    private final List<Notice> notices = new ArrayList<>();
    private ByteWriter numbers = new ByteWriter(0);
    private int textsAnswered;
    private long heardNanos;
    private long repliedNanos;
    private long bytesUntilReply;
    private int periods;
    private boolean owed;
    private boolean distrustsReceipts;
    private long distrustedNanos;

    /** The newest cut that it has asked about while it got no receipts, and when; 0 if none. */
    private long askedCut;

    private long askedNanos;

    private Session(int slot, long generation, Address address) {
      this.slot = slot;
      this.generation = generation;
      this.address = address;
      recipient = new Recipient(WriteMessage.recipientId(slot, generation), address);
    }

    public int slot() {
      return slot;
    }

    public long generation() {
      return generation;
    }

    GatewayIdentity identity() {
      return new GatewayIdentity(slot, generation);
    }

    /** How the log is to name the gateway in receipts; null if this node must answer instead. */
    public @Nullable Recipient recipient() {
      return distrustsReceipts ? null : recipient;
    }

    /**
     * Answering in the log's place costs a node half as much again, and would keep a slow log slow.
     * So it does that for new parts only if a committed one shows that a receipt was lost.
     */
    void missesReceipt(long cut, boolean committed) {
      askedCut = Math.max(askedCut, cut);
      distrustsReceipts |= committed;
      anyDistrusts = true;
      askedNanos = heardNanos;
      distrustedNanos = committed ? heardNanos : distrustedNanos;
    }

    /**
     * The node hears late of commits, so one that it hears of as soon as it asks was made before.
     */
    private void onAskedCommitted() {
      if (context.loop().nowNanos() - askedNanos < PROMPT_NANOS) {
        missesReceipt(askedCut, true);
      }
    }

    /** Renews the gateway's credit before it has used much of it. */
    public void onFrame(WriteMessage.Frame frame) {
      periods = frame.periods();
      bytesUntilReply -= frame.parts().length();
      if (bytesUntilReply < 0 || heardNanos - repliedNanos > REPLY_NANOS) {
        oweReply();
      }
      distrustsReceipts &= heardNanos - distrustedNanos < DISTRUST_NANOS;
    }

    void acknowledge(int region, long cut) {
      ReceiptRecords.write(done, region, cut);
      topicsDone.add(context.cluster().topicOf(region));
      oweReply();
    }

    /**
     * A few answers wait for the next reply, unless the gateway can use no numbers without them.
     */
    void answer(NumberAnswer answer, boolean isAwaited) {
      answer.writeTo(numbers);
      textsAnswered += answer.request().texts();
      if (isAwaited || textsAnswered >= TEXTS_WORTH_REPLY) {
        oweReply();
      }
    }

    public void tell(Notice notice) {
      if (notices.isEmpty() || !notices.getLast().equals(notice)) {
        notices.add(notice);
      }
      oweReply();
    }

    public void oweReply() {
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
  private final DeadlineClock clock;
  private final MemoryBudget memory;
  private final Spiller spiller;
  private final Log log;
  private final Network.Channel<WriteMessage> channel;
  private final Map<Integer, Session> bySlot = new HashMap<>();
  private final List<Session> unanswered = new ArrayList<>();
  private List<Room.Limit> limits = List.of();
  private long roomVersion;
  private boolean creditOpen = true;
  private boolean backFillOpen = true;

  /** Each gateway's part of the log's headroom, as of the last {@link #update}. */
  private long logCreditBytes = Long.MAX_VALUE;

  private int active;
  private int periods;

  /** False only if no session misses receipts. */
  private boolean anyDistrusts;

  public Gateways(
      NodeContext context,
      MemoryBudget memory,
      Spiller spiller,
      Log log,
      Network.Channel<WriteMessage> channel) {
    this.context = context;
    clock = new DeadlineClock(context);
    this.memory = memory;
    this.spiller = spiller;
    this.log = log;
    this.channel = channel;
  }

  /** The session of a frame's sender. That of an outdated generation is not kept. */
  public Session heardFrom(Address from, int slot, long generation) {
    Session session = bySlot.get(slot);
    if (session == null || session.generation != generation || !session.address.equals(from)) {
      Session known = session;
      session = new Session(slot, generation, from);
      if (known == null || known.generation <= generation) {
        bySlot.remove(slot);
        // The others need the newcomer's first reading of the clock: see DeadlineClock.
        bySlot.values().forEach(Session::oweReply);
        bySlot.put(slot, session);
      }
    }
    session.heardNanos = context.loop().nowNanos();
    return session;
  }

  /** Acknowledges a committed part, unless the log's receipt does that. */
  void onCommitted(int region, PartEntry part, boolean receiptSent) {
    Session session = receiptSent && !anyDistrusts ? null : bySlot.get(part.slot());
    if (session != null
        && session.generation == part.generation()
        && (!receiptSent || session.distrustsReceipts || part.cut() <= session.askedCut)) {
      session.acknowledge(region, part.cut());
      if (receiptSent && !session.distrustsReceipts) {
        session.onAskedCommitted();
      }
    }
  }

  public void tellAll(Notice notice) {
    tellEach(_ -> notice);
  }

  public void tellEach(Function<Session, Notice> notice) {
    bySlot.values().forEach(session -> session.tell(notice.apply(session)));
  }

  /** The newest process that has been heard in each slot. */
  public List<GatewayIdentity> identities() {
    return bySlot.values().stream().map(Session::identity).toList();
  }

  /** Whether any gateway has written lately, as of the last {@link #update}. */
  public boolean anyActive() {
    return active > 0;
  }

  public DeadlineClock clock() {
    return clock;
  }

  /** Whether gateways have been told to hold anything back. */
  public boolean restricted() {
    return !backFillOpen || !limits.isEmpty();
  }

  /** How many gateways have written lately, as of the last {@link #update}. */
  public int active() {
    return active;
  }

  /** Whether an active gateway has not been heard in the tick that is under way. */
  public boolean someYetToSend() {
    long now = context.loop().nowNanos();
    int heard = 0;
    for (Session session : bySlot.values()) {
      heard += now - session.heardNanos < TICK_SPREAD_NANOS * (periods + 1) ? 1 : 0;
    }
    return heard < active;
  }

  /** Takes the regions' new limits, and tells every gateway if the room has really changed. */
  public void update(List<Room.Limit> newLimits) {
    long now = context.loop().nowNanos();
    bySlot.values().removeIf(session -> now - session.heardNanos > FORGET_NANOS);
    active = 0;
    periods = 0;
    anyDistrusts = false;
    for (Session session : bySlot.values()) {
      session.askedCut = now - session.askedNanos < DISTRUST_NANOS ? session.askedCut : 0;
      anyDistrusts |= session.distrustsReceipts || session.askedCut > 0;
      if (now - session.heardNanos < ACTIVE_NANOS) {
        active++;
        periods = Math.max(periods, session.periods);
      }
    }
    long logCreditBefore = logCreditBytes;
    long headroom = log.headroomBytes();
    // An idle gateway keeps its credit, and may use it at any time.
    logCreditBytes =
        headroom == Long.MAX_VALUE ? headroom : 1 + headroom / Math.max(1, bySlot.size());
    boolean open = creditBytes() > 0;
    boolean openToBackFill = creditBytes() > liveOnlyBytes();
    if (open != creditOpen
        || openToBackFill != backFillOpen
        || logCreditBytes < logCreditBefore
        || !newLimits.equals(limits)) {
      creditOpen = open;
      backFillOpen = openToBackFill;
      limits = newLimits;
      bySlot.values().forEach(Session::oweReply);
    }
  }

  private long creditBytes() {
    long free = memory.creditBytes();
    return free <= 0 ? 0 : Math.min(logCreditBytes, 1 + shareOf(free));
  }

  /** Less than the reserve, if the log's headroom already keeps gateways from that memory. */
  private long liveOnlyBytes() {
    long unofferedBytes = Math.max(0, shareOf(memory.creditBytes()) - creditBytes());
    return Math.max(0, shareOf(memory.liveReserveBytes()) - unofferedBytes);
  }

  /** Half of an equal share, since new series take more memory than their rows. */
  private long shareOf(long freeBytes) {
    return freeBytes / (2L * Math.max(1, active));
  }

  private void reply() {
    Room room =
        new Room(
            context.incarnation(),
            ++roomVersion,
            creditBytes(),
            limits,
            liveOnlyBytes(),
            spiller.isFull());
    // A flush may make room again before the next update, which must then tell of it.
    creditOpen &= room.creditBytes() > 0;
    backFillOpen &= room.creditBytes() > room.liveOnlyBytes();
    long clockNanos = clock.nowNanos();
    for (Session session : unanswered) {
      channel.send(
          session.address,
          new WriteMessage.Reply(
              session.slot,
              session.generation,
              session.done.slice(),
              session.notices,
              room,
              clockNanos,
              periods,
              true,
              true,
              session.topicsDone.stream().flatMap(topic -> log.lastCommit(topic).stream()).toList(),
              context.loop().wallMillis(),
              session.numbers.slice()));
      session.numbers = new ByteWriter(0);
      session.textsAnswered = 0;
      session.done.reset();
      session.topicsDone.clear();
      session.notices.clear();
      session.owed = false;
      session.repliedNanos = context.loop().nowNanos();
      session.bytesUntilReply = room.creditBytes() / 8;
    }
    unanswered.clear();
  }
}
