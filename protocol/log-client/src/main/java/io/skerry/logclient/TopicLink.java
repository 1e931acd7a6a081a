package io.skerry.logclient;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives one topic's requests to an answer from whichever node leads it. */
final class TopicLink {
  /** An answer this late starts a search for another leader. */
  private static final long DOUBT_NANOS = 200_000_000;

  /** An answer this late from a live leader was probably lost. */
  private static final long RESEND_NANOS = 500_000_000;

  private static final long STALLED_NANOS = 2_000_000_000;

  /** The log repeats its notice every 200 ms while the pressure lasts. */
  private static final long PRESSURE_NANOS = 500_000_000;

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
  private final Consumer<TopicLink> onUnsent;
  private final LeaderSearch search;
  private final AppendQueue appends;
  private final Map<Long, Pending> calls = new LinkedHashMap<>();
  private @Nullable Address leader;
  private long pressureUntilNanos;
  private long leaderSeenNanos;
  private boolean unsent;
  private boolean pressed;
  private boolean askingForRelief;

  /** After a call of {@code onUnsent}, {@link #sendAppends} must follow soon. */
  TopicLink(int topic, Loop loop, LogNodes nodes, Runnable onBusy, Consumer<TopicLink> onUnsent) {
    this.onUnsent = onUnsent;
    this.topic = topic;
    this.loop = loop;
    this.nodes = nodes;
    this.onBusy = onBusy;
    search = new LeaderSearch(topic, nodes);
    appends = new AppendQueue(topic, loop, nodes);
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

  /** The queue, for adding to. */
  AppendQueue queueToSend() {
    if (!unsent) {
      unsent = true;
      onUnsent.accept(this);
    }
    return appends;
  }

  void hurry() {
    if (appends.expectAnswers() && leader != null) {
      nodes.send(leader, new LogMessage.Hurry());
    }
    onBusy.run();
  }

  void onCommitted(Address from, long id) {
    if (from.equals(leader)) {
      leaderSeenNanos = loop.nowNanos();
    }
    onAnswer(id, List.of(), true);
  }

  private void onAnswer(long id, List<LogMessage.Refusal> refusals, boolean receiptsSent) {
    appends.onAnswer(id, refusals, receiptsSent);
    if (leader != null) {
      appends.sendNew(leader);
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
      search.proceed(now);
    } else {
      nodes.send(leader, pending.request);
    }
  }

  void sendAppends() {
    unsent = false;
    appends.seal();
    if (leader != null) {
      appends.sendNew(leader);
    } else if (!appends.isEmpty()) {
      appends.expectAnswers();
      search.proceed(loop.nowNanos());
    }
  }

  /** Whether an answer is due. */
  boolean busy() {
    return pressed || !calls.isEmpty() || appends.stalledNanos() >= 0;
  }

  /** Whether an answer is due, or will be. */
  boolean waiting() {
    return busy() || !appends.isEmpty();
  }

  boolean congested() {
    return pressed || appends.stalledNanos() > STALLED_NANOS;
  }

  void tick() {
    if (pressed && !askingForRelief && !pressureIsFresh()) {
      askForRelief();
    }
    long now = loop.nowNanos();
    long lateNanos = appends.stalledNanos();
    for (Pending pending : calls.values()) {
      lateNanos = Math.max(lateNanos, now - pending.dueNanos);
    }
    if (leader == null || (lateNanos > DOUBT_NANOS && now - leaderSeenNanos > DOUBT_NANOS)) {
      search.proceed(now);
    }
    if (leader == null || now - leaderSeenNanos > RESEND_NANOS) {
      return;
    }
    for (Pending pending : calls.values()) {
      if (now - pending.dueNanos > RESEND_NANOS) {
        send(pending);
      }
    }
    appends.resendIfUnanswered(leader, RESEND_NANOS);
  }

  void onReply(Address from, LogMessage.Reply reply) {
    if (reply instanceof LogMessage.Redirect redirect) {
      onLeaderLost(from);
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
      onAnswer(appended.id(), appended.refusals(), false);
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
      leader = node;
      appends.rewind();
      appends.sendNew(node);
      onBusy.run();
      calls.values().forEach(this::send);
    }
  }

  void onLeaderLost(Address node) {
    if (node.equals(leader)) {
      leader = null;
      if (waiting()) {
        appends.expectAnswers();
        onBusy.run();
        search.proceed(loop.nowNanos());
      }
    }
  }

  void onPressure() {
    pressed = true;
    pressureUntilNanos = loop.nowNanos() + PRESSURE_NANOS;
    onBusy.run();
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
