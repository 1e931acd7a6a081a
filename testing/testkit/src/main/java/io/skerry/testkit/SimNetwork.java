package io.skerry.testkit;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.IdentityCheck.Verdict;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The network between hosts. Every message is encoded and decoded. Without faults it arrives once,
 * in order, within a millisecond. As over TCP, two processes first judge each other's identity.
 */
public final class SimNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(SimNetwork.class);

  /** Sees each message as it is sent. To act on a host, it schedules a task with the world. */
  public interface Filter {
    /** Whether the message goes on its way. */
    boolean allow(String from, String to, Object message);
  }

  /**
   * The chance of each fault, for each message.
   *
   * @param delay held up to {@code maxDelayMillis} while later messages pass it
   */
  public record Faults(double loss, double duplication, double delay, int maxDelayMillis) {
    public static final Faults NONE = new Faults(0, 0, 0, 1);
  }

  /**
   * A slow link under TCP, which loses nothing and keeps the order.
   *
   * @param loss the chance that a message must be sent again, which holds up those behind it too
   * @param bothWays whether it applies to what a host receives, as well as to what it sends
   * @param resend how long it takes to send a lost message again: less if others follow it closely
   */
  public record Drag(Duration delay, double loss, boolean bothWays, Duration resend) {
    public static final Drag NONE = new Drag(Duration.ZERO, 0, false);

    /** With a quiet connection's time to send again. */
    public Drag(Duration delay, double loss, boolean bothWays) {
      this(delay, loss, bothWays, Duration.ofMillis(200));
    }
  }

  private record Link(String from, String to) {}

  private record Detour(String from, Class<?> kind, Duration delay) {}

  /** The time for which a link has, or last had, bytes to carry without a break. */
  private record Spell(long fromNanos, long untilNanos, long bytesBefore, long bytes) {
    static final Spell NONE = new Spell(Long.MIN_VALUE, Long.MIN_VALUE, 0, 0);

    long bytesCarriedBy(long nanos) {
      double part = nanos >= untilNanos ? 1 : (nanos - fromNanos) / (untilNanos - fromNanos + 0.0);
      return bytesBefore + (long) (part * bytes);
    }
  }

  private static final long BUSY_AFTER_NANOS = 100_000_000;

  private final Map<Link, Spell> spells = new HashMap<>();
  private final List<Detour> detours = new ArrayList<>();
  private final SimWorld world;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Set<Link> cut = new HashSet<>();
  private final Map<String, Drag> drags = new HashMap<>();
  private final Map<Link, Long> bandwidths = new HashMap<>();
  private final Map<Link, Drag> slowLinks = new HashMap<>();
  private final List<Filter> filters = new ArrayList<>();
  private Faults faults = Faults.NONE;
  private long messages;
  private long bytesPerSecond;
  private long queueNanos;

  SimNetwork(SimWorld world) {
    this.world = world;
  }

  public void setFaults(Faults newFaults) {
    faults = newFaults;
  }

  public void addFilter(Filter filter) {
    filters.add(filter);
  }

  public void removeFilter(Filter filter) {
    filters.remove(filter);
  }

  /** Silently drops what one host sends to another. The other direction stays open. */
  public void cut(String from, String to) {
    LOG.info("CUT {} -> {}", from, to);
    cut.add(new Link(from, to));
  }

  /** Cuts a host off from all others, both ways. */
  public void isolate(String id) {
    for (SimHost other : world.hosts()) {
      cut(id, other.id());
      cut(other.id(), id);
    }
  }

  /** Delays the messages of one kind that a host sends, until the next {@link #heal}. */
  public void delay(String from, Class<?> kind, Duration delay) {
    detours.add(new Detour(from, kind, delay));
  }

  /** Slows all of one host's traffic, until the next {@link #heal}. */
  public void slow(String id, Drag drag) {
    LOG.info("SLOW {}: {}", id, drag);
    drags.put(id, drag);
  }

  /** Delays what one host sends to one other, until the next {@link #heal}. */
  public void slowLink(String from, String to, Duration delay) {
    slowLink(from, to, new Drag(delay, 0, false));
  }

  /** Slows what one host sends to one other, until the next {@link #heal}. */
  public void slowLink(String from, String to, Drag drag) {
    LOG.info("SLOW {} -> {}: {}", from, to, drag);
    slowLinks.put(new Link(from, to), drag);
  }

  /** Limits what each host can send to each other, until the next {@link #heal}. */
  public void limitBandwidth(long linkBytesPerSecond) {
    LOG.info("LINKS of {} bytes a second", linkBytesPerSecond);
    bytesPerSecond = linkBytesPerSecond;
  }

  /** As {@link #limitBandwidth(long)}, for what one host sends to one other. */
  public void limitBandwidth(String from, String to, long linkBytesPerSecond) {
    LOG.info("LINK {} -> {} of {} bytes a second", from, to, linkBytesPerSecond);
    bandwidths.put(new Link(from, to), linkBytesPerSecond);
  }

  /**
   * While any of a host's links is busy, all that it sends waits this long, as in the full queue of
   * its network card. Lasts until the next {@link #heal}.
   */
  public void queueBehindBusyLinks(Duration delay) {
    queueNanos = delay.toNanos();
  }

  /** Undoes every cut and delay. */
  public void heal() {
    LOG.info("HEAL");
    cut.clear();
    detours.clear();
    drags.clear();
    slowLinks.clear();
    bandwidths.clear();
    bytesPerSecond = 0;
    queueNanos = 0;
  }

  public long messagesSent() {
    return messages;
  }

  Network attach(SimProcess process, IdentityCheck check) {
    Endpoint endpoint = new Endpoint(process, check);
    endpoints.put(endpoint.address, endpoint);
    return endpoint;
  }

  void breakConnections(SimProcess process) {
    Endpoint dying = endpoints.get(process.host().info().address());
    if (dying != null) {
      for (Address peer : dying.lastArrivalNanos.keySet()) {
        Endpoint endpoint = endpoints.get(peer);
        if (endpoint != null && !cut.contains(new Link(dying.id, peer.host()))) {
          endpoint.hintDisconnect(process.host().info().address());
        }
      }
    }
  }

  private long latencyNanos() {
    return world.random().nextLong(50_000, 400_000);
  }

  private long dragNanos(String from, String to, Consumer<Network.Packets> count) {
    count.accept(new Network.Packets(1, 0));
    if ((drags.isEmpty() && slowLinks.isEmpty() && queueNanos == 0) || from.equals(to)) {
      return 0;
    }
    long nanos = delayNanos(from, to);
    Drag drag = dragOf(from, to);
    for (int losses = 0; drag != null && losses < 2 && world.chance(drag.loss); losses++) {
      nanos += drag.resend.toNanos() << losses;
      count.accept(new Network.Packets(1, 1));
    }
    return nanos;
  }

  /** Puts a message on a link, and returns how long it takes until its last byte is across. */
  private long transitNanos(Link link, int bytes) {
    if (bytesPerSecond == 0 && bandwidths.isEmpty()) {
      return 0;
    }
    long rate = bandwidths.getOrDefault(link, bytesPerSecond);
    long now = world.nowNanos();
    Spell last = spells.getOrDefault(link, Spell.NONE);
    Spell spell = last.untilNanos < now ? new Spell(now, now, last.bytesCarriedBy(now), 0) : last;
    long untilNanos = spell.untilNanos + (rate == 0 ? 0 : bytes * 1_000_000_000L / rate);
    spells.put(
        link, new Spell(spell.fromNanos, untilNanos, spell.bytesBefore, spell.bytes + bytes));
    return untilNanos - now;
  }

  private boolean busy(Link link) {
    Spell spell = spells.get(link);
    return spell != null
        && !cut.contains(link)
        && world.nowNanos() >= spell.fromNanos + BUSY_AFTER_NANOS
        && world.nowNanos() <= spell.untilNanos;
  }

  private long delayNanos(String from, String to) {
    Drag drag = dragOf(from, to);
    boolean queued =
        queueNanos > 0
            && spells.keySet().stream().anyMatch(link -> link.from.equals(from) && busy(link));
    return (drag == null ? 0 : drag.delay.toNanos()) + (queued ? queueNanos : 0);
  }

  private @Nullable Drag dragOf(String from, String to) {
    Drag inward = drags.get(to);
    return slowLinks.getOrDefault(
        new Link(from, to),
        drags.getOrDefault(from, inward != null && inward.bothWays ? inward : null));
  }

  private final class Endpoint implements Network {
    private record Listener(Network.Receiver<?> receiver, Consumer<Packet> deliver) {}

    private record Packet(Address from, int protocol, byte[] content) {}

    private final SimProcess process;
    private final IdentityCheck check;
    private final Incarnation incarnation;
    private final Address address;
    private final String id;
    private final Set<Endpoint> accepted = new HashSet<>();

    /** What has arrived from each peer that this process has not agreed with yet. */
    private final Map<Endpoint, List<Packet>> parked = new HashMap<>();

    private final Map<Integer, Listener> listeners = new TreeMap<>();

    /** By every peer that this process has a connection with. */
    private final Map<Address, Long> lastArrivalNanos = new LinkedHashMap<>();

    private final Map<Address, Packets> counts = new HashMap<>();

    Endpoint(SimProcess process, IdentityCheck check) {
      this.process = process;
      this.check = check;
      incarnation = check.credentials().incarnation();
      address = incarnation.node().address();
      id = address.host();
    }

    @Override
    public <M> Channel<M> open(Protocol<M> protocol, Receiver<M> receiver) {
      Consumer<Packet> deliver =
          packet -> {
            M message = protocol.codec().decode(Slice.of(packet.content.clone()));
            LOG.debug("from {}: {}", packet.from.host(), message);
            receiver.onMessage(packet.from, message);
          };
      Invariant.check(
          listeners.put(protocol.id(), new Listener(receiver, deliver)) == null,
          "a protocol is opened once");
      return (to, message) ->
          send(to, message, new Packet(address, protocol.id(), protocol.codec().encode(message)));
    }

    @Override
    public Packets packetsTo(Address peer) {
      return counts.getOrDefault(peer, Packets.NONE);
    }

    @Override
    public Packets packetsToAll() {
      return counts.values().stream().reduce(Packets.NONE, Packets::plus);
    }

    @Override
    public long roundTripNanos(Address peer) {
      return delayNanos(id, peer.host()) + delayNanos(peer.host(), id);
    }

    @Override
    public boolean busyWith(Address peer) {
      return runs(peer) && (busy(new Link(id, peer.host())) || busy(new Link(peer.host(), id)));
    }

    /** Bytes are counted only while some link has a bandwidth. */
    @Override
    public Inflow inflowFrom(Address peer) {
      Link link = new Link(peer.host(), id);
      long bytes = spells.getOrDefault(link, Spell.NONE).bytesCarriedBy(world.nowNanos());
      return new Inflow(bytes, runs(peer) && busy(link));
    }

    private boolean runs(Address peer) {
      Endpoint other = endpoints.get(peer);
      return other != null && other.process.alive() && !other.process.paused();
    }

    private void send(Address to, Object message, Packet packet) {
      if (!process.alive()) {
        return;
      }
      messages++;
      Endpoint target = endpoints.get(to);
      boolean watched =
          !process.host().copied() && (target == null || !target.process.host().copied());
      for (int i = 0; watched && i < filters.size(); i++) {
        if (!filters.get(i).allow(id, to.host(), message)) {
          return;
        }
      }
      if (!cut.isEmpty() && cut.contains(new Link(id, to.host()))) {
        return;
      }
      if (world.chance(faults.loss)) {
        if (world.chance(0.2)) {
          hintDisconnect(to);
        }
        return;
      }
      for (Detour detour : detours) {
        if (detour.from.equals(id) && detour.kind.isInstance(message)) {
          world.schedule(detour.delay.toNanos(), () -> arrive(to, packet));
          return;
        }
      }
      long arrival =
          Math.max(
              world.nowNanos()
                  + latencyNanos()
                  + transitNanos(new Link(id, to.host()), packet.content.length)
                  + dragNanos(id, to.host(), more -> counts.merge(to, more, Packets::plus)),
              lastArrivalNanos.getOrDefault(to, 0L));
      lastArrivalNanos.put(to, arrival);
      long delay = world.chance(faults.delay) ? longDelayNanos() : arrival - world.nowNanos();
      world.schedule(delay, () -> arrive(to, packet));
      if (world.chance(faults.duplication)) {
        world.schedule(longDelayNanos(), () -> arrive(to, packet));
      }
    }

    /** Short delays reorder neighbours and long ones revive the past, so draw both often. */
    private long longDelayNanos() {
      return (long) (1e6 * Math.pow(faults.maxDelayMillis, world.random().nextDouble()));
    }

    private void arrive(Address to, Packet packet) {
      Endpoint target = endpoints.get(to);
      if (target == null || !target.process.alive()) {
        if (target == null || target.process.host().powered()) {
          hintDisconnect(to);
        }
        return;
      }
      target.lastArrivalNanos.putIfAbsent(address, 0L);
      target.process.run(() -> target.receive(this, packet));
    }

    private void receive(Endpoint from, Packet packet) {
      if (accepted.contains(from)) {
        deliver(from, packet);
        return;
      }
      List<Packet> waiting = parked.computeIfAbsent(from, _ -> new ArrayList<>());
      waiting.add(packet);
      if (waiting.size() == 1) {
        judge(from, () -> from.judgeInTurn(this));
      }
    }

    /** The handshake's second half. A process that is dead by now never finishes it. */
    private void judgeInTurn(Endpoint dialled) {
      world.schedule(0, () -> process.run(() -> judge(dialled, () -> connect(dialled))));
    }

    private void judge(Endpoint other, Runnable onAccepted) {
      check.judge(
          other.check.credentials(),
          verdict -> {
            if (verdict == Verdict.ACCEPTED) {
              onAccepted.run();
              return;
            }
            LOG.debug("refusing {}: {}", other.address, verdict);
            parked.remove(other);
            other.parked.remove(this);
            other.process.post(() -> other.check.onRefused(verdict));
            hintDisconnect(other.address);
            other.hintDisconnect(address);
          });
    }

    private void connect(Endpoint other) {
      process.post(() -> onConnected(other));
      other.process.post(() -> other.onConnected(this));
    }

    private void onConnected(Endpoint other) {
      check.onConnected(other.incarnation);
      accepted.add(other);
      Objects.requireNonNullElse(parked.remove(other), List.<Packet>of())
          .forEach(packet -> deliver(other, packet));
    }

    private void deliver(Endpoint from, Packet packet) {
      Listener listener = listeners.get(packet.protocol);
      if (check.superseded(from.incarnation)) {
        accepted.remove(from);
        from.hintDisconnect(address);
      } else if (listener != null && process.alive()) {
        listener.deliver.accept(packet);
      }
    }

    private void hintDisconnect(Address peer) {
      world.schedule(
          latencyNanos(),
          () ->
              process.run(
                  () ->
                      List.copyOf(listeners.values())
                          .forEach(listener -> listener.receiver.onDisconnect(peer))));
    }
  }
}
