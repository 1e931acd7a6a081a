package io.skerry.controller.process;

import static java.util.stream.Collectors.toSet;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.ControlLink;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes are alive, judged from heartbeats. Standbys keep it too, so a controller that takes
 * over acts at once on a node that died along with its predecessor.
 */
public final class Liveness {
  /** One broken connection may be chance. A second with no word between is a refusal. */
  public static final int BREAKS_WHEN_DEAD = 2;

  private static final long BEAT_TICKS = Ticks.of(ControlLink.BEAT) + 1;
  private static final int STALL_MEMORY_TICKS = 60 * Ticks.PER_SECOND;

  /** How many timeouts to wait when most of the cluster falls silent at once. */
  private static final int MASS_SILENCE_FACTOR = 5;

  /** Fewer processes than this may stall together by chance. */
  private static final int PLACE_QUORUM = 3;

  /** Evidence of slowness is this old at most when it is judged. */
  private static final int SHORTAGE_MEMORY_TICKS = 3 * Ticks.PER_SECOND;

  /** A longer gap between heartbeats is silence. */
  private static final long SILENCE_NANOS = ControlLink.BEAT.toNanos() * 7 / 5;

  /** One gap counts for this at most, so that a single pause is no stutter. */
  private static final long GAP_NANOS_MAX = 1_000_000_000;

  private static final double SILENCE_MEMORY_NANOS = 4e9;
  private static final double STUTTER_SHARE = 2.0 / 3;

  /**
   * A node that starts on a crowded machine can send heartbeats and yet be far behind in reading.
   */
  private static final int STARTING_LENIENCY_TICKS = 30 * Ticks.PER_SECOND;

  private static final int ARRIVALS_APART_TICKS = 15 * Ticks.PER_SECOND;

  /** The nodes of one role on one machine. They do the same work, so they starve together. */
  private record Crew(String machine, Role role) {}

  private static final class Pulse {
    NodeInfo node;
    long heardAt;
    long heardNanos;

    /** When it was last heard after a missed beat. */
    long resumedAt;

    /** The share of the last seconds that it spent in silence. */
    double silentShare;

    long excusedUntil;
    boolean starved;
    boolean ready = true;

    /** When it was first heard to be unready. A storage node is so only after its start. */
    long startedAt = Integer.MIN_VALUE;

    /** When it last shared in a general lack of CPU. */
    long shortAt = Integer.MIN_VALUE;

    int breaks;
    boolean alive = true;

    /** False for a node that is only expected. */
    boolean everHeard;

    Pulse(NodeInfo node) {
      this.node = node;
    }
  }

  private final Ticks ticks;
  private final long timeoutTicks;
  private final MassStart massStart;
  private final Map<String, Pulse> pulses = new LinkedHashMap<>();
  private final Map<Address, Pulse> byAddress = new HashMap<>();
  private final List<Places> machinesAndZones;

  /** The storage nodes that have arrived since none was alive. */
  private final Set<String> arrived = new HashSet<>();

  private long stallTicks;
  private long stallSeenAt;
  private long storageArrivedAt;
  private long arrivalsBeganAt;
  private long lenientUntil;
  private boolean shortOfCpu;

  public Liveness(Ticks ticks, Duration timeout) {
    this.ticks = ticks;
    timeoutTicks = Ticks.of(timeout);
    massStart = new MassStart(ticks);
    machinesAndZones =
        List.of(
            new Places(ticks, node -> node.address().host(), timeoutTicks),
            new Places(ticks, NodeInfo::zone, timeoutTicks));
  }

  public void heard(NodeInfo node, long nowNanos) {
    machinesAndZones.forEach(places -> places.heard(node, nowNanos));
    Pulse pulse = pulses.get(node.id());
    if (node.role() == Role.STORAGE && (pulse == null || !pulse.alive || !pulse.everHeard)) {
      onStorageArrived(node.id());
    }
    if (pulse == null) {
      pulse = watch(node);
    } else if (!pulse.node.equals(node)) {
      byAddress.remove(pulse.node.address(), pulse);
      byAddress.put(node.address(), pulse);
      pulse.node = node;
    } else if (pulse.breaks == 0) {
      noteGap(ticks.since(pulse.heardAt));
    }
    if (ticks.since(pulse.heardAt) > BEAT_TICKS) {
      pulse.resumedAt = ticks.now();
    }
    if (pulse.everHeard) {
      long gap = Math.min(nowNanos - pulse.heardNanos, GAP_NANOS_MAX);
      pulse.silentShare +=
          ((gap > SILENCE_NANOS ? 1 : 0) - pulse.silentShare) * gap / SILENCE_MEMORY_NANOS;
    }
    pulse.heardAt = ticks.now();
    pulse.heardNanos = nowNanos;
    pulse.excusedUntil = 0;
    pulse.breaks = 0;
    pulse.alive = true;
    pulse.everHeard = true;
  }

  private void onStorageArrived(String id) {
    if (pulses.values().stream().noneMatch(it -> it.alive && it.node.role() == Role.STORAGE)) {
      arrived.clear();
    }
    if (arrived.add(id)) {
      boolean first = arrived.size() == 1 || ticks.since(storageArrivedAt) > ARRIVALS_APART_TICKS;
      arrivalsBeganAt = first ? ticks.now() : arrivalsBeganAt;
      storageArrivedAt = ticks.now();
    }
  }

  /** Notes whether a node that has just been {@link #heard} waits long for a core. */
  public void setStarved(NodeInfo node, boolean starved) {
    Objects.requireNonNull(pulses.get(node.id())).starved = starved;
  }

  /** The same for whether it has caught up. */
  public void setReady(NodeInfo node, boolean ready) {
    Pulse pulse = Objects.requireNonNull(pulses.get(node.id()));
    pulse.startedAt = pulse.ready && !ready ? ticks.now() : pulse.startedAt;
    pulse.ready = ready;
  }

  /** See {@link MassStart}. All storage nodes meanwhile count as having {@link #lackedCpu}. */
  public boolean mostAreStarting() {
    return massStart.underWay();
  }

  public boolean starved(String id) {
    Pulse pulse = pulses.get(id);
    return pulse != null && pulse.starved;
  }

  /**
   * Call on taking over. A standby that has lost most nodes was probably cut off itself, and its
   * claim got through with the first packets after that. So they get time to be heard again. One
   * that is dead and refuses connections is still found at once. The overdue count as lost: only
   * the silence of the others spares them, and that ends as the first of those are heard.
   *
   * @param inTouchAt when it last heard the active controller. Nodes that were lost well before
   *     that say nothing of its own link
   */
  public void doubtMassDeath(long inTouchAt) {
    List<Pulse> recent =
        pulses.values().stream()
            .filter(pulse -> pulse.alive || inTouchAt - pulse.heardAt <= patience())
            .toList();
    List<Pulse> lost =
        recent.stream()
            .filter(pulse -> !pulse.alive || ticks.since(pulse.heardAt) > patience())
            .toList();
    if (2 * lost.size() > recent.size()) {
      for (Pulse pulse : lost) {
        pulse.excusedUntil = ticks.now() + MASS_SILENCE_FACTOR * timeoutTicks;
        pulse.breaks = 0;
        pulse.alive = true;
      }
    }
  }

  /** Starts the clock for a node that should be there, unless it is known already. */
  public void expect(NodeInfo node) {
    if (!pulses.containsKey(node.id())) {
      watch(node);
    }
  }

  /** Drops all that is known of a node, unless it is alive. */
  public void forget(String id) {
    Pulse pulse = pulses.get(id);
    if (pulse != null && !pulse.alive) {
      pulses.remove(id);
      byAddress.remove(pulse.node.address(), pulse);
      arrived.remove(id);
    }
  }

  /** Notes a broken connection, and returns the live node at that address, if any. */
  public Optional<NodeInfo> disconnected(Address peer) {
    Pulse pulse = byAddress.get(peer);
    if (pulse == null) {
      return Optional.empty();
    }
    boolean wasAlive = pulse.alive;
    pulse.breaks = Math.min(pulse.breaks + 1, BREAKS_WHEN_DEAD);
    pulse.alive &= pulse.breaks < BREAKS_WHEN_DEAD;
    return wasAlive ? Optional.of(pulse.node) : Optional.empty();
  }

  /** Whether the node's connection has broken since it was last heard. */
  public boolean connectionBroke(String id) {
    Pulse pulse = pulses.get(id);
    return pulse != null && pulse.breaks > 0;
  }

  public boolean alive(String id) {
    Pulse pulse = pulses.get(id);
    return pulse != null && pulse.alive;
  }

  /** Whether a node has missed some beats. It may not have been given up yet. */
  public boolean quiet(String id) {
    Pulse pulse = pulses.get(id);
    return pulse == null || quiet(pulse);
  }

  private boolean quiet(Pulse pulse) {
    return ticks.since(pulse.heardAt) > timeoutTicks / 2;
  }

  /** Each node counts once, or one that comes and goes would never leave a lull. */
  public long ticksSinceStorageArrived() {
    return ticks.since(storageArrivedAt);
  }

  /** For how long storage nodes had kept arriving by then. */
  public long ticksOfArrivals() {
    return storageArrivedAt - arrivalsBeganAt;
  }

  /** The timeout, stretched by up to half if live nodes have lately been late. */
  public long patience() {
    boolean recent = ticks.since(stallSeenAt) < STALL_MEMORY_TICKS;
    return timeoutTicks + (recent ? Math.min(stallTicks, timeoutTicks / 2) : 0);
  }

  /** How long this node may be silent: half the timeout if its machine or zone has just gone. */
  public long patienceWith(NodeInfo node) {
    return machinesAndZones.stream().anyMatch(places -> places.justLost(node))
        ? timeoutTicks / 2
        : longestSilence(pulses.get(node.id()));
  }

  private long longestSilence(@Nullable Pulse pulse) {
    return patience() * (lenient(pulse) ? MASS_SILENCE_FACTOR : 1);
  }

  /** The least that a node is owed while most are silent or it lacks CPU, and otherwise zero. */
  public long leniencyTicks(String id) {
    long owed = lenient(pulses.get(id)) ? MASS_SILENCE_FACTOR * timeoutTicks : 0;
    return mostAreStarting() ? Math.max(owed, STARTING_LENIENCY_TICKS) : owed;
  }

  /** Nodes come out of it one by one, so the last has a whole timeout from its end. */
  private boolean lenient(@Nullable Pulse pulse) {
    return ticks.now() < lenientUntil
        || (pulse == null ? shortOfCpu : ticks.since(pulse.shortAt) < patience());
  }

  /**
   * Whether most nodes are on machines that are short of CPU. A machine is so if most of its nodes
   * of any one role say that they are starved. On a machine with three gateways and 150 storage
   * nodes, only the gateways have enough work to wait for a quarter of the time.
   */
  public boolean shortOfCpu() {
    return shortOfCpu;
  }

  /**
   * Whether the node has lately shared in a general lack of CPU: that of most nodes, or that of
   * most machines with storage nodes, its own among them.
   */
  public boolean lackedCpu(String id) {
    Pulse pulse = pulses.get(id);
    return pulse != null && ticks.since(pulse.shortAt) < SHORTAGE_MEMORY_TICKS;
  }

  /**
   * Whether a storage node is mostly silent though it waits for no core, while most others are
   * well. No load explains that, since a loop that is only busy still sends its heartbeats. A peer
   * that starves in a general lack of CPU is not well: this loop may wait for threads that do.
   */
  public boolean stuttersAlone(String id) {
    Pulse pulse = pulses.get(id);
    if (pulse == null || pulse.starved || pulse.silentShare <= STUTTER_SHARE || mostAreStarting()) {
      return false;
    }
    List<Pulse> peers =
        pulses.values().stream()
            .filter(peer -> peer.alive && peer.node.role() == Role.STORAGE)
            .toList();
    return peers.stream().filter(this::ails).count() <= Math.ceilDiv(peers.size(), 3);
  }

  private boolean ails(Pulse pulse) {
    return pulse.silentShare > STUTTER_SHARE / 2 || (pulse.starved && lackedCpu(pulse.node.id()));
  }

  public void tick() {
    List<Pulse> live = pulses.values().stream().filter(pulse -> pulse.alive).toList();
    judgeCpu(live);
    judgeStart(live.stream().filter(pulse -> pulse.node.role() == Role.STORAGE).toList());
    // When most nodes go quiet together, the likelier cause is this controller's own network.
    if (3 * live.stream().filter(this::quiet).count() > 2L * live.size()) {
      lenientUntil = ticks.now() + patience();
    }
    for (Pulse pulse : live) {
      pulse.alive =
          ticks.since(pulse.heardAt) <= longestSilence(pulse) || ticks.now() < pulse.excusedUntil;
    }
    if (!mostAreStarting()) {
      machinesAndZones.forEach(places -> places.silent().forEach(place -> judge(places, place)));
    }
  }

  private void judgeStart(List<Pulse> storage) {
    List<Pulse> young =
        storage.stream()
            .filter(pulse -> ticks.since(pulse.startedAt) < MassStart.YOUNG_TICKS)
            .toList();
    massStart.review(
        storage.size(), young.size(), young.stream().filter(pulse -> !pulse.ready).count());
    if (mostAreStarting()) {
      storage.forEach(pulse -> pulse.shortAt = ticks.now());
    }
  }

  private void judgeCpu(List<Pulse> live) {
    Map<Crew, Integer> margins = new HashMap<>();
    for (Pulse pulse : live) {
      var crew = new Crew(pulse.node.address().host(), pulse.node.role());
      margins.merge(crew, pulse.starved ? 1 : -1, Integer::sum);
    }
    margins.values().removeIf(margin -> margin <= 0);
    Set<String> machines = margins.keySet().stream().map(Crew::machine).collect(toSet());
    List<Pulse> onThem =
        live.stream().filter(pulse -> machines.contains(pulse.node.address().host())).toList();
    shortOfCpu = 2 * onThem.size() > live.size();
    // Otherwise the fault is those machines', and their regions are better off elsewhere.
    if (shortOfCpu || 2 * storageMachines(onThem) > storageMachines(live)) {
      (shortOfCpu ? live : onThem).forEach(pulse -> pulse.shortAt = ticks.now());
    }
  }

  private static long storageMachines(List<Pulse> nodes) {
    return nodes.stream()
        .filter(pulse -> pulse.node.role() == Role.STORAGE)
        .map(pulse -> pulse.node.address().host())
        .distinct()
        .count();
  }

  /**
   * Gives up a silent machine or zone, unless the fault may be this controller's. Most nodes must
   * have been heard over a beat later than the place, which one cut here cannot cause. Its end can,
   * so a node that was itself silent counts only once the place has had a beat to follow it.
   */
  private void judge(Places places, Places.Place place) {
    List<Pulse> live = pulses.values().stream().filter(pulse -> pulse.alive).toList();
    List<Pulse> inside = live.stream().filter(pulse -> places.contains(place, pulse.node)).toList();
    long heardSince =
        live.stream()
            .filter(pulse -> pulse.heardAt >= place.heardAt + BEAT_TICKS)
            .filter(
                pulse -> pulse.heardNanos - place.heardNanos > BEAT_TICKS * Ticks.PERIOD.toNanos())
            .filter(pulse -> ticks.since(pulse.resumedAt) > BEAT_TICKS)
            .count();
    if (inside.size() >= PLACE_QUORUM && 2 * heardSince > live.size()) {
      place.lost = true;
      inside.forEach(pulse -> pulse.alive = ticks.now() < pulse.excusedUntil);
    }
  }

  private Pulse watch(NodeInfo node) {
    Pulse pulse = new Pulse(node);
    pulse.heardAt = ticks.now();
    pulses.put(node.id(), pulse);
    byAddress.put(node.address(), pulse);
    return pulse;
  }

  /** A short gap that ended shows a busy machine or network. A long one was a real outage. */
  private void noteGap(long gap) {
    long late = gap - BEAT_TICKS;
    boolean worst = late >= stallTicks || ticks.since(stallSeenAt) >= STALL_MEMORY_TICKS;
    if (late > 0 && gap <= 2 * timeoutTicks && worst) {
      stallTicks = late;
      stallSeenAt = ticks.now();
    }
  }
}
