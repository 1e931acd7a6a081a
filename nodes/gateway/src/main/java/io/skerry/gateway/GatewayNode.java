package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.GatewayLink;
import io.skerry.control.RouteTable;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.Receipts;
import io.skerry.logclient.WitnessFile;
import io.skerry.rows.Digests;
import io.skerry.rows.NumberCache;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.write.NodeClock;
import io.skerry.write.NumberAnswer;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's deciding half: it takes parsed writes and answers each exactly once. */
public final class GatewayNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);

  /** How often deadlines are checked and nodes probed, while any write is unanswered. */
  static final Duration SWEEP = Duration.ofMillis(100);

  /** Nodes are counted over several ticks, so that all gateways choose the same period. */
  private static final long FAN_OUT_WINDOW_NANOS = 200_000_000;

  /** An idle gateway reads one node's clock this often, to see a leap before a write meets it. */
  private static final Duration CLOCK_ROUND = Duration.ofSeconds(5);

  private static final Duration WITNESS_PATIENCE = Duration.ofMillis(500);

  private static final int SWEEPS_UNTIL_COMPLAINT = 10;

  /** The controller is told that a write which must be sent again has waited for so long. */
  private static final long RESEND_NANOS = 5_000_000_000L;

  private static final String SUPERSEDED = "a newer process has taken this gateway's id";
  private static final WriteResult STORED = new WriteResult.Stored();

  /** What exists once the controller has given this process its identity. */
  private record Sender(GatewayIdentity identity, Frames frames, Retransmitter retransmitter) {}

  private final NodeContext context;
  private final Loop loop;
  private final GatewaySettings settings;
  private final Partitioner partitioner;
  private final Destinations destinations;
  private final Cutter cutter;
  private final KeyNumbers numbers;
  private final Packer packer;
  private final Admission admission;
  private final TickTimer ticks;
  private final WriteMeters meters;
  private final GatewayLink link;
  private final Network.Channel<WriteMessage> channel;
  private final LogClient log;
  private final WitnessFile commits;
  private final UnconfirmedRoutes unconfirmedRoutes;
  private final MissingRoutes missingRoutes;
  private final List<Runnable> beforeTick = new ArrayList<>();
  private volatile Packer.Routing routing;
  private @Nullable Sender sender;
  private boolean superseded;
  private boolean warmingUp;
  private boolean sweeping;
  private boolean gathering;

  private long clockRounds;
  private long writesBegun;
  private long writesOpen;

  /** During a stop: how many of the writes numbered up to the mark are still open. */
  private long openBeforeStop;

  private long stopMark = -1;
  private Runnable onStopped = () -> {};
  private LongSupplier numberRoomBytes;

  public GatewayNode(NodeContext context, GatewaySettings settings) {
    this.context = context;
    this.settings = settings;
    loop = context.loop();
    partitioner = new Partitioner(context.cluster(), new Digests(loop.random().nextLong()));
    link = new GatewayLink(context, this::identified);
    link.onSpread(partitioner::spreadOver);
    destinations = new Destinations(link.lease().clocks());
    cutter = new Cutter();
    numberRoomBytes = settings::memoryBytes;
    numbers = new KeyNumbers(context, routes().tree(), this::numberBytesMax);
    resize();
    routing = currentRouting();
    packer = newPacker();
    meters = new WriteMeters(context.metrics());
    admission =
        new Admission(
            settings,
            rows -> rows.routing.equals(routing) ? rows : packer.pack(rows.rows()),
            destinations,
            (write, why) -> end(write, new WriteResult.Refused(why)));
    ticks = new TickTimer(loop, settings.coalesce(), this::tick);
    channel = context.network().open(WriteMessage.PROTOCOL, new Replies());
    context.network().open(Receipts.PROTOCOL, this::onReceipts);
    log = new LogClient(context);
    commits = new WitnessFile(context, log);
    unconfirmedRoutes = new UnconfirmedRoutes(loop, routes(), this::probe);
    missingRoutes = new MissingRoutes(link);
    link.routes().onChange(this::rerouted);
    link.routes().onSplit(this::onSplit);
    loop.every(CLOCK_ROUND, this::onRound);
  }

  /** Keys' numbers only save work, so they get what unanswered writes leave of this memory. */
  public void fitNumbersInto(LongSupplier bytes) {
    numberRoomBytes =
        () -> bytes.getAsLong() - admission.admittedBytes() - admission.waitingBytes();
  }

  private long numberBytesMax() {
    return Math.max(numberRoomBytes.getAsLong(), settings.memoryBytes() / 4);
  }

  /** The log, as this gateway's reads may ask it. */
  public Log.Confirmer log() {
    return log::confirm;
  }

  public RouteTable routes() {
    return link.routes();
  }

  public GatewayLink controlLink() {
    return link;
  }

  /** Safe to use from any thread. */
  public Partitioner partitioner() {
    return partitioner;
  }

  /** Safe to use from any thread. */
  public GatewaySettings settings() {
    return settings;
  }

  /** Any thread may look keys up in it. */
  public NumberCache knownKeys() {
    return numbers.caches().keys();
  }

  /** Safe to call from any thread, which may then use the result. */
  public Packer newPacker() {
    return new Packer(() -> routing, numbers);
  }

  /** Packs rows on the loop. A thread with a {@linkplain #newPacker packer} spares it that. */
  public PackedRows pack(RoutedRows rows) {
    return packer.pack(rows);
  }

  private Packer.Routing currentRouting() {
    return new Packer.Routing(routes().tree().snapshot(), partitioner.spreads());
  }

  /**
   * The time from which a request's deadlines count. One that lay unread for long is older than it
   * looks: its client may have given up on it, and sent a correction by another way.
   *
   * @param held for how long it may have waited to be read. That is only a bound, so its first
   *     second is left out, which fits in what the deadlines leave of 30 s
   */
  public static long arrivalOf(long readNanos, Duration held) {
    return readNanos - Math.max(0, held.toNanos() - NodeClock.UNCOUNTED_NANOS);
  }

  /** Writes a batch whose rows may be for any regions. */
  public void write(Slice batch, WriteListener listener) {
    write(RoutedRows.of(batch, partitioner), listener);
  }

  /** Writes rows that were routed with {@link #partitioner}, and have only just arrived. */
  public void write(RoutedRows rows, WriteListener listener) {
    write(rows, Duration.ZERO, listener);
  }

  /** Writes rows that have only just been read, and may have waited this long for that. */
  public void write(RoutedRows rows, Duration held, WriteListener listener) {
    write(pack(rows), arrivalOf(loop.nowNanos(), held), listener);
  }

  /** Writes rows whose deadlines count from an earlier moment. */
  public void write(PackedRows rows, long arrivedNanos, WriteListener listener) {
    Write write = new Write(writesBegun++, rows, listener, arrivedNanos, loop.wallMillis());
    write.phaseNanos = loop.nowNanos();
    writesOpen++;
    if (rows.runs() == 0 || superseded) {
      WriteResult result = superseded ? new WriteResult.Refused(SUPERSEDED) : STORED;
      loop.post(() -> end(write, result));
      return;
    }
    admission.add(write);
    if (!gathering) {
      ticks.request();
    }
    sweepSoon();
  }

  /**
   * Runs a task just before writes are next sent. Other threads can gather writes until then, and
   * so wake the loop once a tick rather than once a write.
   */
  public void beforeNextTick(Runnable task) {
    beforeTick.add(task);
    ticks.request();
  }

  public Saturation saturation() {
    return admission.saturation();
  }

  /** When a tick that is asked for now will run. */
  public long nextTickNanos() {
    return ticks.nextNanos();
  }

  @Override
  public boolean ready() {
    return serves() && link.lease().held() && !link.cutOff();
  }

  private boolean serves() {
    return sender != null && !missingRoutes.areAwaited() && !superseded && stopMark < 0;
  }

  /** While its port stays closed, the controller must not count on it in place of another. */
  public void setWarmingUp(boolean warming) {
    warmingUp = warming;
    reportReadiness();
  }

  private void reportReadiness() {
    link.setReady(serves() && !warmingUp);
  }

  /**
   * Waits for the writes in hand. Later ones are still served, for as long as the process lives.
   */
  @Override
  public void prepareToStop(Runnable whenDone) {
    stopMark = writesBegun;
    openBeforeStop = writesOpen;
    onStopped = whenDone;
    link.setReady(false);
    if (writesOpen == 0) {
      loop.post(whenDone);
    }
  }

  private void tick() {
    gathering = true;
    beforeTick.forEach(Runnable::run);
    beforeTick.clear();
    gathering = false;
    resize();
    routing = currentRouting();
    long nowNanos = loop.nowNanos();
    Sender current = sender;
    List<Write> admitted = admission.admit(nowNanos, current != null && !superseded);
    if (current != null && !admitted.isEmpty()) {
      int rows = 0;
      for (Write write : admitted) {
        rows += write.openRows;
        meters.admitted(write, nowNanos);
      }
      int parts =
          cutter.cut(
              admitted,
              nowNanos,
              (cut, staged) -> current.retransmitter.send(cut, staged, ticks.timing()));
      meters.cut(loop.nowNanos() - nowNanos, ticks.leavingNanos() - nowNanos);
      int nodesReached = destinations.reachedSince(nowNanos - FAN_OUT_WINDOW_NANOS);
      ticks.ticked(nowNanos, writesOpen, nodesReached, parts, rows);
      if (rows >= Admission.FULL_TICK_ROWS && admission.waitingWrites() > 0) {
        ticks.hurry();
      }
    } else {
      ticks.tickedInVain(nowNanos, admission.waitingWrites());
    }
  }

  private void sweepSoon() {
    if (!sweeping) {
      sweeping = true;
      loop.after(SWEEP, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    Sender current = sender;
    if (current != null) {
      admission.release(current.retransmitter.sweep(loop.nowNanos(), admission.isHalfFull()));
      for (Peer peer : destinations.peers()) {
        peer.onSweep();
        peer.wanted |= peer.isOverdue(loop.nowNanos());
        if ((peer.wanted || peer.unansweredBytes > 0)
            && ++peer.silentSweeps >= SWEEPS_UNTIL_COMPLAINT) {
          link.complainOfSilence();
        }
        if (peer.wanted || (!peer.reachable && peer.unansweredBytes > 0)) {
          peer.wanted = false;
          current.frames.probe(peer);
        }
      }
    }
    retryWaiting();
    numbers.caches().update();
    meters.show(admission);
    if (writesOpen > 0) {
      sweepSoon();
    }
  }

  private void retryWaiting() {
    if (admission.waitingWrites() > 0) {
      ticks.request();
    }
  }

  private void endAdmitted(Write write) {
    Invariant.check(write.openRows == 0, "a sent write ends with its last row");
    admission.release(write, loop.nowNanos());
    if (write.doubt == null) {
      meters.acknowledged(write, loop.nowNanos());
      answerOnceWitnessed(write);
    } else {
      end(write, new WriteResult.InDoubt(write.doubt));
    }
  }

  private void answerOnceWitnessed(Write write) {
    Runnable answer = write.listener.prepareStored();
    if (answer == null) {
      commits.whenWritten(() -> end(write, STORED));
      return;
    }
    commits.whenWrittenOnAnyThread(
        () -> {
          meters.ended(write, STORED, loop.nowNanos());
          answer.run();
        });
    commits.whenWritten(() -> close(write, true));
  }

  private void end(Write write, WriteResult result) {
    meters.ended(write, result, loop.nowNanos());
    write.listener.onResult(result);
    close(write, result instanceof WriteResult.Stored);
  }

  private void close(Write write, boolean stored) {
    if (!write.backFill) {
      link.waits().recordRequest(stored ? loop.nowNanos() - write.arrivedNanos : RESEND_NANOS);
    }
    Invariant.check(--writesOpen >= 0, "a write is answered once");
    if (write.number < stopMark && --openBeforeStop == 0) {
      loop.post(onStopped);
    }
  }

  private void identified(GatewayIdentity identity) {
    Frames frames =
        new Frames(
            context, channel, identity, settings.partLifetime(), numbers, ticks::wantedPeriods);
    sender =
        new Sender(
            identity,
            frames,
            new Retransmitter(
                context,
                settings,
                destinations,
                frames,
                new Inquiries(context, channel, identity),
                link.waits(),
                this::endAdmitted));
    destinations.peers().forEach(frames::probeSoon);
    reportReadiness();
    retryWaiting();
  }

  private void resize() {
    int regions = routes().regions();
    if (regions > destinations.regions()) {
      destinations.resize(regions);
      cutter.resize(regions);
      numbers.resize(regions);
      if (sender != null) {
        sender.retransmitter.resize(regions);
      }
    }
  }

  private void onSplit(int parent) {
    resize();
    numbers.onSplit(parent);
    if (sender != null) {
      sender.retransmitter.onSplit(parent, routes().tree());
    }
    destinations.retire(parent);
    admission.onSplit(parent);
    reportReadiness();
    retryWaiting();
  }

  private void probe(Address node, int[] regions) {
    if (sender != null) {
      sender.frames.probe(node, regions);
    }
  }

  private void onRound() {
    readNextClock();
    missingRoutes.onRound(CLOCK_ROUND);
    reportReadiness();
  }

  private void readNextClock() {
    long sinceNanos = loop.nowNanos() - CLOCK_ROUND.toNanos();
    List<Peer> unread =
        destinations.peers().stream().filter(peer -> peer.clock.isUnreadSince(sinceNanos)).toList();
    if (!unread.isEmpty()) {
      readClock(unread.get(Math.floorMod(clockRounds++, unread.size())));
    }
  }

  private void readClock(Peer peer) {
    if (sender != null) {
      sender.frames.probe(peer);
    }
  }

  private void rerouted(int region) {
    resize();
    if (destinations.leader(region) == null) {
      missingRoutes.onFirstRoute();
    }
    unconfirmedRoutes.watch(region);
    numbers.doubt(region);
    Peer leader = destinations.route(region, Objects.requireNonNull(routes().leader(region)));
    if (sender != null) {
      sender.retransmitter.onMove(region);
      sender.frames.probeSoon(leader);
    }
    reportReadiness();
    retryWaiting();
  }

  private void onReceipts(Address from, Receipts receipts) {
    Sender current = sender;
    if (current != null
        && receipts.recipient()
            == WriteMessage.recipientId(current.identity.slot(), current.identity.generation())) {
      commits.witness(receipts.points());
      current.retransmitter.onReceipts(from, receipts);
      retryWaiting();
    }
  }

  private void meet(Peer node, long itsWallMillis) {
    long nowNanos = loop.nowNanos();
    node.met(nowNanos);
    link.lease().ask();
    if (Math.abs(itsWallMillis * 1_000_000 - link.steadyNanos()) <= NodeClock.LEAP_NANOS) {
      loop.after(WITNESS_PATIENCE, () -> node.trustWallClock(nowNanos));
    }
  }

  private void onReply(Address from, WriteMessage.Reply reply, Retransmitter retransmitter) {
    Peer peer = destinations.peer(from);
    if (peer != null && !peer.reachable) {
      // What was on its way may have been lost with the connection. Not at once: on a link that
      // keeps breaking, each resend would draw replies that each cause another.
      destinations.forEachRegionOf(peer, retransmitter::pause);
    }
    commits.witness(reply.points());
    retransmitter.acknowledge(from, reply.done());
    learnNumbers(from, reply.numbers());
    reply.notices().forEach(notice -> onNotice(from, notice, retransmitter));
    // After the notices, since this room no longer closes the regions that they send elsewhere.
    Peer node = destinations.peer(from);
    if (node != null) {
      node.heard(reply.room());
      if (node.clock.isFirst(reply)) {
        meet(node, reply.wallMillis());
      }
      if (node.clock.heard(reply, loop.nowNanos())) {
        LOG.warn("the clock of {} has leapt ahead: this machine may have been suspended", from);
        destinations.peers().forEach(this::readClock);
        link.lease().lapse();
      }
    }
    if (from.equals(routes().leader(routes().tree().regionOf(0)))) {
      ticks.readClock(reply.room().incarnation(), reply.clockNanos(), reply.periods());
    }
    retryWaiting();
  }

  private void learnNumbers(Address from, Slice packed) {
    Peer node = destinations.peer(from);
    if (packed.length() > 0 && node != null) {
      List<NumberAnswer> answers = NumberAnswer.readAll(packed);
      answers.removeIf(
          answer ->
              answer.region() >= destinations.regions()
                  || !node.equals(destinations.leader(answer.region()))
                  || routes().tree().isSplit(answer.region()));
      numbers.learn(answers);
    }
  }

  private void onNotice(Address from, WriteMessage.Notice notice, Retransmitter retransmitter) {
    int region = notice.region();
    // A node that is no longer the route may still be answering what it was sent before.
    boolean fromLeader = from.equals(routes().leader(region));
    switch (notice) {
      case WriteMessage.Wait _ -> {
        if (fromLeader) {
          destinations.keepClosed(region);
          retransmitter.pause(region);
        }
      }
      case WriteMessage.Leader leader -> {
        boolean news = routes().hint(region, leader.epoch(), leader.address());
        if (from.equals(leader.address())) {
          Peer peer = destinations.peer(from);
          if (peer != null) {
            peer.confirm(region);
          }
        } else if (!news && fromLeader) {
          destinations.keepClosed(region);
          retransmitter.pause(region);
        }
      }
      case WriteMessage.Renumber _ -> {
        // Every gateway is told, also one that has yet to hear of the region.
        if (region < numbers.regions()) {
          numbers.forget(region);
        }
      }
      case WriteMessage.Split split -> {
        partitioner.spreadOver(split.spread());
        routes().split(region, split.firstChild());
      }
      case WriteMessage.Superseded _ -> {
        if (!superseded) {
          LOG.error("refusing all writes: {}", SUPERSEDED);
          superseded = true;
          link.setReady(false);
        }
      }
    }
  }

  private final class Replies implements Network.Receiver<WriteMessage> {
    @Override
    public void onMessage(Address from, WriteMessage message) {
      Sender current = sender;
      if (current != null
          && message instanceof WriteMessage.Reply reply
          && reply.slot() == current.identity.slot()
          && reply.generation() == current.identity.generation()) {
        onReply(from, reply, current.retransmitter);
      }
    }

    @Override
    public void onDisconnect(Address address) {
      Peer peer = destinations.peer(address);
      if (peer != null && peer.reachable && sender != null) {
        destinations.disconnected(peer);
        destinations.forEachRegionOf(peer, numbers::doubt);
        sender.frames.probe(peer);
      }
    }
  }
}
