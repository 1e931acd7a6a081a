package io.skerry.log;

import io.skerry.base.cluster.DeferredStart;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.LogLink;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.members.Directory;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.LinkRates;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.raft.Replica;
import io.skerry.log.service.Batches;
import io.skerry.log.service.Clients;
import io.skerry.log.service.Replays;
import io.skerry.log.service.Topic;
import io.skerry.log.store.DiskContents;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.LogStore;
import io.skerry.logclient.LogMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A log node: it loads its disk, reads which topics it holds, and routes messages to them. */
public final class LogNode implements Node {
  private static final int TICKS_PER_GAUGE_UPDATE = 10;

  private final NodeContext context;
  private final LogSettings settings;
  private final Replicas replicas;
  private final Directory directory;
  private final Network.Channel<PeerMessage.Envelope> peers;
  private final DiskLoad load;
  private final Clients clients;
  private final Replays replays;
  private final Batches batches;
  private final LogLink link;
  private final TopicGauges gauges;
  private final List<Runnable> onHandedOver = new ArrayList<>();

  /** Null until the disk is loaded. */
  private @Nullable Host host;

  private boolean gaugesDue;
  private boolean stopping;
  private long ticks;

  public LogNode(NodeContext context, LogSettings settings) {
    this.context = context;
    this.settings = settings;
    directory = new Directory(context, this::reconcile);
    peers = context.network().open(PeerMessage.PROTOCOL, new PeerInbox());
    clients = new Clients(context, context.network().open(LogMessage.PROTOCOL, new ClientInbox()));
    replicas = new Replicas(clients, context.loop());
    replays = new Replays(context.metrics(), clients);
    batches = new Batches(context.cluster(), clients, replicas::topic);
    link = new LogLink(context, new Orders());
    link.watchSettings(directory::adopt);
    link.onWipe(this::wipe, replicas::commits);
    gauges = new TopicGauges(context.metrics());
    context.loop().every(Duration.ofMillis(Replica.TICK_MILLIS), this::tick);
    DeferredStart.answerFor(context);
    directory.refresh();
    load = new DiskLoad(context, settings, directory, peers, this::start);
    load.begin();
  }

  private void start(DiskContents contents) {
    Metrics metrics = context.metrics();
    host =
        new Host(
            context,
            settings,
            new LogStore(context, settings, contents, replicas),
            directory,
            replicas::all,
            peers,
            new LinkRates(context.network(), directory),
            metrics.counter("skerry_log_elections_total", "Elections that this node has won"),
            this::onStatusChanged);
    reconcile();
  }

  /** A replica gets ready only through such a change, so a ready node's gauges are all there. */
  private void onStatusChanged() {
    link.statusChanged();
    if (!gaugesDue) {
      gaugesDue = true;
      context.loop().atTurnEnd(this::updateGauges);
    }
  }

  private void updateGauges() {
    gaugesDue = false;
    gauges.update(topics());
    if (host != null) {
      host.store().showRoom();
    }
  }

  private void reconcile() {
    if (host != null && directory.known()) {
      replicas.reconcile(host);
    }
  }

  @Override
  public boolean ready() {
    return host != null
        && directory.known()
        && directory.knowsEveryTopic()
        && host.store().scrubbed()
        && replicas.ready();
  }

  /** How each of this node's replicas sees its topic. */
  public List<TopicStatus> topics() {
    return replicas.all().map(Replica::status).toList();
  }

  /** Steps a topic that this node leads toward these three voters. To be repeated until met. */
  public void reconfigure(int topic, List<NodeInfo> voters) {
    Replica replica = replicas.of(topic);
    if (replica != null) {
      voters.forEach(voter -> directory.learn(voter.id(), voter.address()));
      replica.reconfigure(voters.stream().map(NodeInfo::id).toList());
    }
  }

  /** Hands a topic that this node leads to another voter, if that one is in sync. */
  public void transferLeader(int topic, String to) {
    Replica replica = replicas.of(topic);
    if (replica != null) {
      replica.transferLeadership(to);
    }
  }

  @Override
  public void prepareToStop(Runnable done) {
    stopping = true;
    link.leave(() -> {});
    onHandedOver.add(done);
    replicas.all().forEach(Replica::retire);
  }

  private void tick() {
    directory.tick();
    if (host == null) {
      load.tick();
      return;
    }
    clients.tick();
    host.links().tick();
    host.store().tick(clients.appenders());
    replays.tick(host.store());
    replicas.tick(host);
    link.setReady(ready());
    if (++ticks % TICKS_PER_GAUGE_UPDATE == 0) {
      updateGauges();
    }
    if (stopping && replicas.all().filter(Replica::retire).toList().isEmpty()) {
      onHandedOver.forEach(context.loop()::post);
      onHandedOver.clear();
    }
  }

  /** A replica that is behind may yet be sent the entries, so no wipe begins until it is level. */
  private long wipe(ControlMessage.Wipe order) {
    boolean level = ready() && !order.held() && replicas.haveAll(order.commits());
    return host == null
        ? 0
        : host.store().wiper().proceed(level ? order.throughId() : 0, order.hasten());
  }

  private static boolean takesWrites(LogStore store) {
    return store.room().plenty() && !store.stalled();
  }

  private boolean exists(int topic) {
    return directory.layout().hasTopic(topic);
  }

  private void onClientMessage(Address from, LogMessage message) {
    if (message instanceof LogMessage.Batch batch) {
      batches.onBatch(from, batch);
      if (host != null) {
        host.store().onBatch();
      }
    } else if (message instanceof LogMessage.Hurry) {
      clients.hurry(from);
    } else if (message instanceof LogMessage.Appends appends) {
      appends.forEach(append -> onClientMessage(from, append));
    } else if (message instanceof LogMessage.Testimony testimony && exists(testimony.topic())) {
      Optional.ofNullable(replicas.topic(testimony.topic()))
          .ifPresent(topic -> topic.onTestimony(from, testimony));
    } else if (message instanceof LogMessage.Read read
        && read.replay()
        && read.maxBytes() == 0
        && !exists(read.topic())) {
      // A client asks this node for no other page until its probe is answered, even if a split has
      // ended the topic meanwhile.
      clients.send(
          from,
          new LogMessage.Unserved(
              read.topic(), read.id(), LogMessage.Unserved.Cause.BEHIND, List.of()));
    }
    if (!(message instanceof LogMessage.Request request) || !exists(request.topic())) {
      return;
    }
    Topic topic = replicas.topic(request.topic());
    if (topic != null && request instanceof LogMessage.Read read && read.replay()) {
      replays.onRead(topic.replica(), from, read);
    } else if (topic != null) {
      topic.onRequest(from, request);
    } else {
      List<Address> voters = directory.addressesOf(directory.membership(request.topic()).voters());
      clients.send(
          from, new LogMessage.Redirect(request.topic(), request.id(), Optional.empty(), voters));
    }
  }

  private final class ClientInbox implements Network.Receiver<LogMessage> {
    @Override
    public void onMessage(Address from, LogMessage message) {
      onClientMessage(from, message);
    }

    @Override
    public long intakeBytes() {
      return 2 * settings.heapShareBytes();
    }
  }

  private final class PeerInbox implements Network.Receiver<PeerMessage.Envelope> {
    @Override
    public void onMessage(Address from, PeerMessage.Envelope envelope) {
      if (!envelope.to().equals(context.self().id()) || !exists(envelope.topic())) {
        return;
      }
      directory.learn(envelope.from(), from);
      directory.onPeerVersion(envelope.topic(), envelope.storedVersion());
      load.onMessage(envelope);
      Replica replica = replicas.of(envelope.topic());
      if (replica != null) {
        replica.onPeerMessage(envelope.from(), envelope.body());
      } else if (!(envelope.body() instanceof PeerMessage.SpareRequest)) {
        directory.refresh();
        if (envelope.storedVersion() > 0
            && envelope.storedVersion() < directory.version(envelope.topic())) {
          // The sender takes this node for a member, and may have no other peer that knows better.
          answer(from, envelope, new PeerMessage.MembershipChanged());
        }
      } else if (host != null && !stopping && takesWrites(host.store())) {
        answer(from, envelope, new PeerMessage.SpareResponse());
      }
    }

    private void answer(Address to, PeerMessage.Envelope asked, PeerMessage body) {
      long version = directory.version(asked.topic());
      peers.send(
          to, new PeerMessage.Envelope(asked.to(), asked.from(), asked.topic(), body, version));
    }

    @Override
    public void onDisconnect(Address peer) {
      replicas.all().forEach(replica -> replica.onDisconnect(peer));
    }
  }

  private final class Orders implements LogLink.Listener {
    @Override
    public List<TopicStatus> topics() {
      return LogNode.this.topics();
    }

    @Override
    public boolean votesIn(int topic) {
      Replica replica = replicas.of(topic);
      return replica != null && replica.votesUnderLeader();
    }

    @Override
    public long journalledBytes() {
      return host == null ? 0 : host.store().journalledBytes();
    }

    @Override
    public void onReconfigure(int topic, List<NodeInfo> voters) {
      reconfigure(topic, voters);
    }

    @Override
    public void onTransferLeader(int topic, String to) {
      transferLeader(topic, to);
    }

    @Override
    public void onTakeLead(int topic, long term) {
      Replica replica = replicas.of(topic);
      if (replica != null) {
        replica.takeLead(term);
      }
    }

    @Override
    public long diskNanos() {
      return host == null ? 0 : host.store().diskNanos();
    }

    @Override
    public List<String> logsAside() {
      return host == null ? List.of() : host.store().aside().names();
    }

    @Override
    public boolean saturated() {
      return replicas.all().anyMatch(Replica::hasBusyLink);
    }

    @Override
    public boolean storeless() {
      return directory.storeless();
    }

    @Override
    public long roomBytes() {
      return host == null ? Long.MAX_VALUE : host.store().room().forNewWrites();
    }

    @Override
    public boolean lowOnDisk() {
      return host != null && !takesWrites(host.store());
    }
  }
}
