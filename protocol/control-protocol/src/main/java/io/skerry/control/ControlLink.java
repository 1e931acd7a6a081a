package io.skerry.control;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeSearch;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.Ack;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.control.wire.ControlMessage.Offer;
import io.skerry.control.wire.ControlMessage.Probe;
import io.skerry.control.wire.ControlMessage.Update;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.Session;
import io.skerry.control.wire.TopicCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the links of all roles share: finding controllers, heartbeats, and one session with the
 * active controller. Used on the loop only. Nothing here blocks a node when there is no controller.
 */
public abstract class ControlLink {
  /** The time between heartbeats. */
  public static final Duration BEAT = Duration.ofMillis(250);

  private static final int BEATS_PER_STATUS = 4;

  /** The controller acknowledges a few heartbeats in this many. */
  private static final int BEATS_UNTIL_LOST = 12;

  private static final Logger LOG = LoggerFactory.getLogger(ControlLink.class);

  private record Found(List<Incarnation> controllers, ClusterSettings settings) {}

  protected final NodeContext context;
  private final Network.Channel<ControlMessage> channel;
  private final Set<Address> controllers = new LinkedHashSet<>();
  private final List<Runnable> onReleased = new ArrayList<>();
  private final List<Consumer<ClusterSettings>> settingsWatchers = new ArrayList<>();
  private final SettingsLease lease;
  private final Starvation starvation;
  private final long clockOriginNanos;
  private volatile ClusterSettings settings = ClusterSettings.NONE;
  private ToLongFunction<ControlMessage.Wipe> wiper = _ -> 0;
  private Supplier<List<TopicCommit>> commits = List::of;
  private Supplier<Duration> doubt = () -> Duration.ZERO;
  private Consumer<ControlMessage.NewestGateways> onGateways = _ -> {};
  private boolean namesGateways;
  private String whyKept = "";
  private boolean settingsLoaded;
  private Session session = Session.NONE;
  private @Nullable Address active;
  private long received;
  private long beats;
  private int silentBeats;
  private boolean controllerWantsRelief;
  private final NodeSearch search;
  private boolean searching;
  private boolean ready;
  private boolean leaving;

  protected ControlLink(NodeContext context) {
    this.context = context;
    search = new NodeSearch(context, Role.CONTROLLER, List.of());
    starvation = new Starvation(context.loop());
    clockOriginNanos = context.loop().wallMillis() * 1_000_000 - context.loop().nowNanos();
    lease = new SettingsLease(context, this);
    channel =
        context
            .network()
            .open(
                ControlMessage.PROTOCOL,
                new Network.Receiver<>() {
                  @Override
                  public void onMessage(Address from, ControlMessage message) {
                    receive(from, message);
                  }

                  @Override
                  public void onDisconnect(Address peer) {
                    disconnected(peer);
                  }
                });
    context.loop().every(BEAT, this::beat);
    context.loop().post(this::search);
    context.loop().post(this::greetKnownControllers);
  }

  /** Says whether the node has caught up. Until then the controller shows it as recovering. */
  public final void setReady(boolean nowReady) {
    if (ready != nowReady) {
      ready = nowReady;
      context.loop().post(this::heartbeatNow);
    }
  }

  /**
   * Asks the controller to take this process's work away, for as long as the process lives. Calls
   * back when that is done, when no other node is staying, or after 3 s without a controller.
   */
  public final void leave(Runnable done) {
    leaving = true;
    onReleased.add(done);
    context.loop().post(this::heartbeatNow);
  }

  /** Whether the active controller would have a standby that it misses take its place. */
  public final boolean controllerWantsRelief() {
    return controllerWantsRelief;
  }

  /** Whether an active controller has been heard in the last 3 s. */
  public final boolean connected() {
    return active != null && silentBeats < BEATS_UNTIL_LOST;
  }

  /**
   * The latest settings that this node knows; any thread may ask. They may be defaults, or have
   * been replaced, unless the {@link #lease} is held.
   */
  public final ClusterSettings settings() {
    return settings;
  }

  /** The wall clock at this process's start, plus the monotonic time since. */
  public final long steadyNanos() {
    return clockOriginNanos + context.loop().nowNanos();
  }

  /** Only gateways and storage nodes ever hold it. */
  public final SettingsLease lease() {
    return lease;
  }

  /** Calls back on the loop with each newer version of the settings. */
  public final void watchSettings(Consumer<ClusterSettings> watcher) {
    settingsWatchers.add(watcher);
  }

  /**
   * Has a function take each {@link ControlMessage.Wipe} a step on, and say how far the node is.
   */
  public final void onWipe(ToLongFunction<ControlMessage.Wipe> step) {
    wiper = step;
  }

  /** The same for a log node, whose answers also say how far its replicas are. */
  public final void onWipe(
      ToLongFunction<ControlMessage.Wipe> step, Supplier<List<TopicCommit>> replicas) {
    onWipe(step);
    commits = replicas;
  }

  /** Has a storage node's answers to a wipe say for how long an upload still holds it up. */
  public final void reportDoubt(Supplier<Duration> left) {
    doubt = left;
  }

  /** Whether the controller answers {@link #askGateways}. */
  public final boolean mayAskGateways() {
    return namesGateways;
  }

  /** The answer may never come, or may be that of an earlier question. */
  public final void askGateways(long question, Consumer<ControlMessage.NewestGateways> onAnswer) {
    onGateways = onAnswer;
    sendToActive(heartbeat(new NodeStatus.None(), question));
  }

  /** Takes in stored settings, unless it has newer ones. */
  public final void adopt(ClusterSettings stored) {
    settingsLoaded = true;
    if (stored.version() > settings.version()) {
      context.formats().raiseTo(stored.get(FormatLevel.SETTING));
      settings = stored;
      settingsWatchers.forEach(watcher -> watcher.accept(stored));
    }
  }

  /** The role's measurements. */
  protected abstract NodeStatus status();

  /** A message that the shared part does not deal with. */
  protected abstract void handle(Address from, ControlMessage message);

  /** The next delta of the controller's feed. */
  protected void apply(Delta delta) {}

  /** A new session has begun, in which the controller knows nothing of this node. */
  protected void sessionStarted() {}

  /** Whether this node may vouch for the settings to those who hold a {@link SettingsLease}. */
  protected boolean isWitness() {
    return false;
  }

  protected void acknowledged(Ack ack) {}

  protected void beforeBeat(boolean withStatus) {}

  protected void disconnected(Address peer) {}

  protected final Session session() {
    return session;
  }

  /** The controller of the current session. */
  protected final @Nullable Address active() {
    return active;
  }

  public final void send(Address to, ControlMessage message) {
    channel.send(to, message);
  }

  protected final void sendToActive(ControlMessage message) {
    if (active != null) {
      channel.send(active, message);
    }
  }

  /** While the active controller is not heard, the others get it too, and may pass it on. */
  final void sendCall(ControlMessage.Call call) {
    if (connected()) {
      sendToActive(call);
    } else if (active != null) {
      controllers.forEach(controller -> channel.send(controller, call));
    }
  }

  /** Tells the active controller the node's status without waiting for the next beat. */
  protected final void heartbeatNow() {
    sendToActive(heartbeat(status()));
  }

  /** Starts to send heartbeats to a controller. */
  protected final void addController(Address address) {
    if (!address.equals(context.self().address()) && controllers.add(address)) {
      channel.send(address, heartbeat(new NodeStatus.None()));
    }
  }

  private void receive(Address from, ControlMessage message) {
    switch (message) {
      case Probe _ -> {
        addController(from);
        channel.send(from, heartbeat(new NodeStatus.None()));
      }
      case Offer offer -> {
        if (settingsLoaded || context.self().role() == Role.CONTROLLER) {
          accept(from, offer);
        }
      }
      case ControlMessage.Settings(ClusterSettings stored) -> adopt(stored);
      case ControlMessage.AskWitness question -> testify(from, question);
      case ControlMessage.Testimony answer -> lease.onAnswer(from, answer);

      case ControlMessage.Wipe wipe ->
          channel.send(
              from,
              new ControlMessage.Wiped(
                  context.self().id(),
                  wiper.applyAsLong(wipe),
                  wipe.throughId(),
                  commits.get(),
                  doubt.get().toMillis()));
      case Ack ack when ack.session().equals(session) -> onAck(ack);
      case Update update when update.session().equals(session) -> {
        if (update.delta().follows(received)) {
          received = update.delta().version();
          apply(update.delta());
        }
      }
      default -> handle(from, message);
    }
  }

  private void testify(Address to, ControlMessage.AskWitness question) {
    if (settingsLoaded && isWitness()) {
      channel.send(
          to,
          new ControlMessage.Testimony(
              question.incarnation(),
              question.askedAfterNanos(),
              Optional.of(settings).filter(own -> own.version() > question.version()),
              steadyNanos()));
    }
  }

  private boolean needsLease() {
    return active != null && SettingsLease.isNeededBy(context.self().role());
  }

  private void accept(Address from, Offer offer) {
    if (offer.incarnation() != context.incarnation() || !offer.session().isAfter(session)) {
      return;
    }
    LOG.info("joining the controller at {}, epoch {}", from, offer.session().epoch());
    session = offer.session();
    active = from;
    controllers.add(from);
    controllerWantsRelief = false;
    received = 0;
    silentBeats = 0;
    heartbeatNow();
    sessionStarted();
    if (needsLease()) {
      lease.renew();
    }
  }

  private void onAck(Ack ack) {
    silentBeats = 0;
    controllerWantsRelief = ack.wantsRelief();
    namesGateways = ack.namesGateways();
    ack.newestGateways().ifPresent(onGateways);
    if (whyKept.isEmpty() && !ack.whyKept().isEmpty()) {
      whyKept = ack.whyKept();
      LOG.warn("serving on until the grace is over, since {}", whyKept);
    }
    controllers.retainAll(ack.controllers());
    ack.controllers().forEach(this::addController);
    if (needsLease()) {
      lease.onAck(ack.witnesses());
    }
    acknowledged(ack);
    if (ack.released()) {
      release();
    }
  }

  private void release() {
    onReleased.forEach(context.loop()::post);
    onReleased.clear();
  }

  private void beat() {
    boolean withStatus = ++beats % BEATS_PER_STATUS == 0;
    silentBeats++;
    if (withStatus) {
      starvation.check();
    }
    beforeBeat(withStatus);
    if (needsLease()) {
      lease.renew();
    }
    for (Address controller : controllers) {
      boolean full = withStatus && controller.equals(active);
      channel.send(controller, heartbeat(full ? status() : new NodeStatus.None()));
    }
    if (!connected()) {
      release();
      // When a cluster starts, the first controller found may not be the one that becomes active.
      if (controllers.isEmpty()
          || beats < BEATS_UNTIL_LOST
          || beats % (2 * BEATS_PER_STATUS) == 0) {
        search();
      }
    }
  }

  private Heartbeat heartbeat(NodeStatus status) {
    return heartbeat(status, 0);
  }

  private Heartbeat heartbeat(NodeStatus status, long gatewayQuestion) {
    return new Heartbeat(
        context.self(),
        context.incarnation(),
        session,
        received,
        ready,
        leaving,
        settings.version(),
        context.loop().wallMillis(),
        status,
        true,
        context.certificateExpiryMillis().getAsLong(),
        context.network().refusedCertificate(),
        connected() && !controllerWantsRelief,
        starvation.starved(),
        gatewayQuestion);
  }

  /** Those that a node which starts without the store has from its last start. */
  private void greetKnownControllers() {
    if (context.peers().isUnstored()) {
      context.peers().hubs(Role.CONTROLLER).forEach(known -> addController(known.node().address()));
    }
  }

  /** Controllers need no search: the log tells them which one is active. */
  private void search() {
    if (searching || !search.isDue() || context.self().role() == Role.CONTROLLER) {
      return;
    }
    searching = true;
    boolean withSettings = !settingsLoaded;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () ->
                new Found(
                    search.list(),
                    withSettings ? SettingsStore.load(context.store()) : ClusterSettings.NONE),
            found -> {
              searching = false;
              adopt(found.settings);
              search.onListed(found.controllers);
              found.controllers.forEach(start -> addController(start.node().address()));
            },
            failure -> {
              searching = false;
              LOG.warn(
                  "cannot read the controllers and settings in the store: {}", failure.toString());
            });
  }
}
