package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.ControlMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long a node may act on its settings. Each second it asks the <i>witnesses</i>, a few log
 * nodes, for newer ones, and it reads the store if most of those do not answer. A change succeeds
 * only when a node has it, or a {@link #TERM} after the store and the witnesses had it. So a node
 * that holds the lease has every change that has succeeded, and needs no controller to know that. A
 * node that the settings list as {@link Serving#forgotten} holds none.
 */
public final class SettingsLease {
  /** From the question, so that an answer which was held up counts for no longer. */
  public static final Duration TERM = Duration.ofSeconds(5);

  /**
   * A {@link #confirm} may wait for a load from the store that is under way, and then for its own.
   */
  public static final Duration CONFIRM_LIMIT = TERM.multipliedBy(2);

  /** What to tell a client that is turned away for want of the lease. */
  public static final String NOT_HELD =
      "the gateway cannot vouch for the cluster's settings: it is starting, was forgotten, or"
          + " reaches neither the log nodes of topic 0 nor the object store";

  private static final long RENEW_NANOS = Duration.ofSeconds(1).toNanos();

  /** For how long a {@link #confirm} waits for the witnesses before it tries the store. */
  private static final Duration PATIENCE = Duration.ofMillis(100);

  private record Waiter(long sinceNanos, Runnable task) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final NodeContext context;
  private final Loop loop;
  private final ControlLink link;
  private final long bornNanos;

  /** For each witness, the latest question that it has answered. */
  private final Map<Address, Long> answered = new HashMap<>();

  private final PeerClocks clocks = new PeerClocks();
  private List<Address> witnesses = List.of();
  private volatile long vouchedNanos;
  private volatile boolean forgotten;
  private long lapsedNanos;
  private long nextQuestionNanos;
  private long nextLoadNanos;
  private boolean loading;
  private boolean pressing;

  SettingsLease(NodeContext context, ControlLink link) {
    this.context = context;
    this.link = link;
    loop = context.loop();
    bornNanos = loop.nowNanos();
    vouchedNanos = bornNanos - TERM.toNanos();
    lapsedNanos = bornNanos;
    nextQuestionNanos = bornNanos;
    nextLoadNanos = bornNanos;
    link.watchSettings(
        settings ->
            forgotten = settings.get(Serving.SETTING).forgotten().contains(context.self().id()));
  }

  /** Whether nodes of a role answer clients by the settings. */
  public static boolean isNeededBy(Role role) {
    return role == Role.GATEWAY || role == Role.STORAGE;
  }

  /** Any thread may ask, and must do so before it looks at the settings. */
  public boolean held() {
    return ageNanos() < TERM.toNanos() && !forgotten;
  }

  /**
   * Runs a task on the loop once a question that is asked from now on has renewed the lease, or
   * never if that takes over {@link #CONFIRM_LIMIT}. Unlike {@link #held}, this does not trust the
   * node's clock. Any thread may call it.
   */
  public void confirm(Runnable task) {
    loop.post(() -> await(task));
  }

  private void await(Runnable task) {
    waiters.add(new Waiter(loop.nowNanos(), task));
    if (waiters.size() == 1) {
      ask();
    }
    pressSoon();
  }

  private void pressSoon() {
    if (!pressing && !waiters.isEmpty()) {
      pressing = true;
      loop.after(PATIENCE, this::press);
    }
  }

  private void press() {
    pressing = false;
    long now = loop.nowNanos();
    waiters.removeIf(waiter -> now - waiter.sinceNanos > CONFIRM_LIMIT.toNanos());
    if (!waiters.isEmpty() && now - waiters.getFirst().sinceNanos >= PATIENCE.toNanos()) {
      ask();
      if (!loading) {
        load();
      }
    }
    pressSoon();
  }

  /** Gives the lease up until it is renewed, since the node's clock may have stood still. */
  public void lapse() {
    lapsedNanos = loop.nowNanos();
    vouchedNanos = lapsedNanos - TERM.toNanos();
    confirm(() -> {});
  }

  /** Call it only once the node has joined, since no change waits for a node that is unknown. */
  void renew() {
    long now = loop.nowNanos();
    if (now - nextQuestionNanos >= 0) {
      ask();
    }
    if (ageNanos() >= 2 * RENEW_NANOS && !loading && now - nextLoadNanos >= 0) {
      load();
    }
  }

  void onAck(List<Address> named) {
    if (!named.isEmpty() && !named.equals(witnesses)) {
      witnesses = named;
      answered.keySet().retainAll(named);
      clocks.onWitnesses(named);
      ask();
    }
  }

  void onAnswer(Address from, ControlMessage.Testimony answer) {
    if (answer.incarnation() != context.incarnation() || !witnesses.contains(from)) {
      return;
    }
    answer.newer().ifPresent(link::adopt);
    clocks.onAnswer(
        from, bornNanos + answer.askedAfterNanos(), answer.clockNanos(), loop.nowNanos());
    answered.merge(from, answer.askedAfterNanos(), Math::max);
    answered.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(witnesses.size() / 2)
        .findFirst()
        .ifPresent(askedAfterNanos -> extend(bornNanos + askedAfterNanos));
  }

  public PeerClocks clocks() {
    return clocks;
  }

  /** Asks the witnesses now, and not only when the next second is up. */
  public void ask() {
    long now = loop.nowNanos();
    nextQuestionNanos = now + RENEW_NANOS;
    var question =
        new ControlMessage.AskWitness(
            context.incarnation(), now - bornNanos, link.settings().version());
    witnesses.forEach(witness -> link.send(witness, question));
  }

  private void load() {
    long askedNanos = loop.nowNanos();
    nextLoadNanos = askedNanos + RENEW_NANOS;
    loading = true;
    loop.offload(
        Loop.Pool.IO,
        () -> SettingsStore.load(context.store()),
        stored -> {
          loading = false;
          link.adopt(stored);
          extend(askedNanos);
        },
        _ -> loading = false);
  }

  private long ageNanos() {
    return loop.nowNanos() - vouchedNanos;
  }

  private void extend(long askedNanos) {
    if (askedNanos - vouchedNanos > 0 && askedNanos - lapsedNanos >= 0) {
      vouchedNanos = askedNanos;
    }
    int waited = waiters.size();
    while (!waiters.isEmpty() && askedNanos - waiters.getFirst().sinceNanos >= 0) {
      waiters.removeFirst().task.run();
    }
    if (!waiters.isEmpty() && waiters.size() < waited) {
      ask();
    }
  }
}
