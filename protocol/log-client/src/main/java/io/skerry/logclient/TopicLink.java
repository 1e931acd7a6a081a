package io.skerry.logclient;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives one topic's requests to an answer from whichever node leads it. */
final class TopicLink {
  /**
   * An answer this late starts a search for another leader. None is elected sooner, unless a
   * connection breaks, and the search is more work for a leader that is only slow.
   */
  private static final long SEARCH_AFTER_NANOS = 500_000_000;

  /** An answer this late from a live leader was probably lost. */
  private static final long RESEND_NANOS = 500_000_000;

  private static final long STALLED_NANOS = 2_000_000_000;

  /** The log repeats its notice every 200 ms while the pressure lasts. */
  private static final long PRESSURE_NANOS = 500_000_000;

  /** After a spill the topic stays out of batches for this long, since each spill resends. */
  private static final long UNBATCHED_NANOS = 300_000_000;

  /** Behind this many appends a small one waits, so that a slow log gets fewer messages. */
  private static final int MAX_AHEAD_OF_SMALL = 4;

  private static final class Pending {
    final LogMessage.Request request;
    final Consumer<LogMessage.Reply> onReply;
    long dueNanos;

    Pending(LogMessage.Request request, Consumer<LogMessage.Reply> onReply) {
      this.request = request;
      this.onReply = onReply;
    }
  }

  private final int topic;
  private final Loop loop;
  private final LogNodes nodes;
  private final Runnable onBusy;
  private final AppendSender sender;
  private final LeaderSearch search;
  private final AppendQueue appends;
  private final Map<Long, Pending> calls = new LinkedHashMap<>();
  private @Nullable Address leader;

  /** Where new entries go while the topic's own queue is empty and all is well. */
  private @Nullable BatchQueue batches;

  /**
   * Whether a few new entries wait for the appends before them, to go in a batch. Otherwise a log
   * that takes longer than a tick would always have an append open, and never be rid of their cost.
   */
  private boolean returning;

  private long unbatchedUntilNanos;
  private long pressureUntilNanos;
  private long leaderSeenNanos;
  private boolean unsent;
  private boolean pressed;
  private boolean askingForRelief;
  private Log.Call askingWhatIsStored = () -> {};

  TopicLink(int topic, Loop loop, LogNodes nodes, Runnable onBusy, AppendSender sender) {
    this.sender = sender;
    this.topic = topic;
    this.loop = loop;
    this.nodes = nodes;
    this.onBusy = onBusy;
    search = new LeaderSearch(topic, loop, nodes);
    appends = new AppendQueue(topic, loop, nodes);
    unbatchedUntilNanos = loop.nowNanos();
    leaderSeenNanos = loop.nowNanos();
  }

  int topic() {
    return topic;
  }

  @Nullable Address leader() {
    return leader;
  }

  LeaderSearch search() {
    return search;
  }

  /** Only an entry that travels in a batch gets its receipt. */
  void add(Writer writer, long sequence, Slice entry, @Nullable Recipient recipient, long cut) {
    if (batches != null) {
      batches.add(writer, sequence, entry, recipient, cut);
      return;
    }
    if (!unsent) {
      unsent = true;
      sender.sendSoon(this);
    }
    appends.add(writer, sequence, entry);
  }

  void hurry() {
    if (batches != null) {
      batches.hurry();
      onBusy.run();
    }
  }

  /** Outside batches, the log holds back no answer. */
  void offerUnanswered() {
    if (batches != null) {
      batches.offerUnanswered();
    }
  }

  void leaveBatches() {
    batches = null;
    unbatchedUntilNanos = loop.nowNanos() + UNBATCHED_NANOS;
  }

  private void onAppended(Address from, LogMessage.Appended answer) {
    appends.onAnswer(answer.id(), answer.refusals());
    returning =
        batches == null
            && answer.takesBatches()
            && from.equals(leader)
            && loop.nowNanos() - unbatchedUntilNanos >= 0;
    if (returning && appends.sealedCount() == 0) {
      returning = false;
      batches = sender.batchesTo(from);
      batches.join(this);
      appends.giveBackUnsealed();
    }
    sealUnlessWaiting();
    if (leader != null) {
      appends.sendNew(leader);
    }
  }

  private void sealUnlessWaiting() {
    if (!appends.isSmallBehind(returning ? 1 : MAX_AHEAD_OF_SMALL)) {
      appends.seal();
    }
  }

  private void spill() {
    if (batches != null) {
      batches.spill();
    }
  }

  <R extends LogMessage.Reply> Log.Call call(
      LogMessage.Request request, Class<R> replyType, Consumer<R> onReply) {
    Pending pending = new Pending(request, reply -> onReply.accept(replyType.cast(reply)));
    calls.put(request.id(), pending);
    send(pending);
    onBusy.run();
    return () -> calls.remove(request.id());
  }

  private void send(Pending pending) {
    long now = loop.nowNanos();
    pending.dueNanos =
        now
            + (pending.request instanceof LogMessage.Read read
                ? read.waitMillis() * 1_000_000L
                : 0);
    if (leader == null) {
      search.proceed();
    } else {
      nodes.send(leader, pending.request);
    }
  }

  void sendAppends() {
    unsent = false;
    sealUnlessWaiting();
    if (leader != null) {
      appends.sendNew(leader);
    } else if (!appends.isEmpty()) {
      search.proceed();
    }
    onBusy.run();
  }

  /** Whether an answer is due. */
  boolean busy() {
    return pressed || !calls.isEmpty() || !appends.isEmpty();
  }

  boolean congested() {
    long queuedNanos = batches == null ? appends.queuedNanos() : batches.queuedNanos();
    return pressed || Math.max(appends.stalledNanos(), queuedNanos) > STALLED_NANOS;
  }

  void tick() {
    if (pressed && !askingForRelief && !pressureIsFresh()) {
      askForRelief();
    }
    long now = loop.nowNanos();
    if (leader != null && nodes.busyWith(leader)) {
      excuseLargeMessages(now);
    }
    long lateNanos = appends.stalledNanos();
    for (Pending pending : calls.values()) {
      lateNanos = Math.max(lateNanos, now - pending.dueNanos);
    }
    if (leader == null
        || (lateNanos > SEARCH_AFTER_NANOS && now - leaderSeenNanos > SEARCH_AFTER_NANOS)) {
      search.proceed();
    }
    if (leader == null || now - leaderSeenNanos > RESEND_NANOS) {
      return;
    }
    for (Pending pending : calls.values()) {
      if (now - pending.dueNanos > RESEND_NANOS) {
        send(pending);
      }
    }
    if (appends.resendIfUnanswered(leader, RESEND_NANOS)
        && pressed
        && appends.stalledNanos() > STALLED_NANOS) {
      askWhatIsStored();
    }
  }

  /**
   * An entry may be committed though its answer was lost, or never sent after a change of leader.
   * Until its writer hears, it cannot be flushed and pins its segment, so it must not wait for room
   * along with other entries.
   */
  private void askWhatIsStored() {
    int[] regions = appends.regions();
    askingWhatIsStored.cancel();
    askingWhatIsStored =
        call(
            new LogMessage.Confirm(topic, nodes.nextRequestId(), regions),
            LogMessage.Confirmed.class,
            reply -> {
              appends.putFirst(
                  record -> {
                    int i = Arrays.binarySearch(regions, record.region());
                    return i >= 0
                        && record.epoch() == reply.epochs()[i]
                        && record.sequence() < reply.nextSequences()[i];
                  });
              sendAppends();
            });
  }

  /** Any append or page may be on the wire. Other calls cost too little to be worth the wait. */
  private void excuseLargeMessages(long now) {
    appends.excuseDelay();
    for (Pending pending : calls.values()) {
      if (pending.request instanceof LogMessage.Read read
          && read.maxBytes() > 0
          && now - pending.dueNanos > 0) {
        pending.dueNanos = now;
      }
    }
  }

  void onHolding(Address from) {
    if (from.equals(leader)) {
      appends.excuseDelay();
    }
  }

  void onReply(Address from, LogMessage.Reply reply) {
    if (reply instanceof LogMessage.Redirect redirect) {
      // An owner need not keep asking followers, since a new leader announces itself to owners.
      if (from.equals(leader) || redirect.leader().isEmpty() || appends.isEmpty()) {
        onLeaderLost(from);
      }
      search.onRedirect(redirect);
      return;
    }
    if (search.isProbe(reply.id())) {
      follow(from);
      return;
    }
    if (from.equals(leader)) {
      leaderSeenNanos = loop.nowNanos();
    }
    if (reply instanceof LogMessage.Appended appended) {
      onAppended(from, appended);
      return;
    }
    Pending pending = calls.get(reply.id());
    if (pending != null
        && pending.request instanceof LogMessage.Publish publish
        && reply instanceof LogMessage.State answer
        && publish.showsRollbackIn(answer.state())) {
      // The topic stops serving once it has this client's testimony, which each resend asks for.
      return;
    }
    if (pending != null) {
      calls.remove(reply.id());
      pending.onReply.accept(reply);
    }
  }

  /** A new term: even the same node has forgotten what it was asked. */
  void onLeading(Address node) {
    leader = null;
    follow(node);
  }

  private void follow(Address node) {
    search.end();
    leaderSeenNanos = loop.nowNanos();
    if (!node.equals(leader)) {
      spill();
      leader = node;
      returning = false;
      appends.seal();
      appends.rewind();
      appends.sendNew(node);
      onBusy.run();
      calls.values().forEach(this::send);
    }
  }

  void onLeaderLost(Address node) {
    search.expectNoAnswerFrom(node);
    if (node.equals(leader)) {
      leader = null;
      spill();
      if (busy()) {
        onBusy.run();
        search.proceed();
      }
    }
  }

  /** Says whether that is news, as it is for a region whose claim is about to be answered. */
  boolean onPressure() {
    boolean news =
        !pressed
            || calls.values().stream().anyMatch(call -> call.request instanceof LogMessage.Claim);
    pressed = true;
    pressureUntilNanos = loop.nowNanos() + PRESSURE_NANOS;
    onBusy.run();
    return news;
  }

  private boolean pressureIsFresh() {
    return loop.nowNanos() - pressureUntilNanos < 0;
  }

  /**
   * Notices also cease when the leader fails, and even a short gap in the pressure lets in every
   * write that waits. So it ends only when a leader answers with no notice ahead of the answer.
   */
  private void askForRelief() {
    askingForRelief = true;
    call(
        new LogMessage.Confirm(topic, nodes.nextRequestId(), new int[0]),
        LogMessage.Confirmed.class,
        _ -> {
          askingForRelief = false;
          pressed = pressureIsFresh();
        });
  }
}
