package io.skerry.control.timing;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.timing.TimingMessage.Finding;
import io.skerry.control.timing.TimingMessage.Findings;
import io.skerry.control.timing.TimingMessage.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's part in finding slow nodes. It reports its writes' waits, pings the nodes that the
 * controller names, and says which of them stand out. A node that has been late or lost packets is
 * pinged closely whatever the controller says, so a new controller has the findings at once.
 */
public final class Examiner {
  /** At this pace, a loss of one packet in ten shows within three seconds. */
  private static final long CLOSE_GAP_NANOS = 20_000_000;

  private static final long LOOSE_GAP_NANOS = 100_000_000;
  private static final long WATCH_LIFE_NANOS = 15_000_000_000L;

  /** A node is slow with this many late answers that took this long, if the witnesses had none. */
  private static final int LATE_COUNT = 3;

  private static final long LATE_NANOS = 1_200_000_000;

  /** With witnesses late this often, the fault is this gateway's own or everyone's. */
  private static final double NOISE_LIMIT = 2.5;

  /** Halves the memory of the witnesses' lateness in ten seconds. */
  private static final double NOISE_KEPT_PER_BEAT = 0.983;

  private static final int MIN_WITNESSES = 2;

  /**
   * This many prompt witnesses clear the gateway and the network, even if they are not most. A
   * third of the cluster may be slow, and a sample of seven often has four from that third.
   */
  private static final int ENOUGH_WITNESSES = 3;

  private static final long SLOW_DISK_NANOS = 40_000_000;
  private static final int SLOW_DISK_FACTOR = 4;

  private final Loop loop;
  private final Network network;
  private final String machine;
  private final Network.Channel<TimingMessage> channel;
  private final Supplier<@Nullable Address> controller;
  private final WaitMeter waits = new WaitMeter();
  private final Map<Address, Examinee> examinees = new LinkedHashMap<>();
  private Watch watch = Watch.NOTHING;
  private long watchedNanos;
  private Loop.@Nullable Timer nextRound;
  private long roundDueNanos;

  /** What to take from the loop's clock to get one that stands still while this process does. */
  private long clockOffsetNanos;

  /** How many late answers the usual witness has had lately. */
  private double noise;

  private boolean accusing;

  public Examiner(NodeContext context, Supplier<@Nullable Address> controller) {
    loop = context.loop();
    machine = context.self().address().host();
    this.controller = controller;
    clockOffsetNanos = loop.nowNanos();
    network = context.network();
    channel = network.open(TimingMessage.PROTOCOL, this::receive);
  }

  public WaitMeter waits() {
    return waits;
  }

  /** Call four times a second, and say when a whole second has passed. */
  public void beat(boolean second) {
    if (second) {
      waits.take().ifPresent(this::tell);
    }
    noise *= NOISE_KEPT_PER_BEAT;
    if (examinees.isEmpty()) {
      return;
    }
    long nowNanos = awakeNanos();
    if (nowNanos - watchedNanos > WATCH_LIFE_NANOS) {
      watch = Watch.NOTHING;
    }
    examinees.values().forEach(examinee -> examinee.forgetOld(nowNanos));
    Findings findings = judge(nowNanos);
    if (second || accusing || !findings.slow().isEmpty()) {
      tell(findings);
    }
    accusing = !findings.slow().isEmpty();
    Set<Address> named = new HashSet<>(watch.suspects());
    named.addAll(watch.loosely());
    named.addAll(watch.witnesses());
    examinees
        .entrySet()
        .removeIf(
            node ->
                !named.contains(node.getKey())
                    && (!node.getValue().doubtful(nowNanos) || !findings.believed()));
  }

  private void tell(TimingMessage message) {
    Address active = controller.get();
    if (active != null) {
      channel.send(active, message);
    }
  }

  private void receive(Address from, TimingMessage message) {
    if (message instanceof TimingMessage.Pong pong) {
      Examinee examinee = examinees.get(from);
      if (examinee != null) {
        examinee.onPong(pong, network.packetsTo(from), network.roundTripNanos(from), awakeNanos());
      }
    } else if (message instanceof Watch next && from.equals(controller.get())) {
      watch = next;
      watchedNanos = awakeNanos();
      for (List<Address> nodes : List.of(next.suspects(), next.loosely(), next.witnesses())) {
        nodes.forEach(node -> examinees.computeIfAbsent(node, _ -> new Examinee()));
      }
      if (nextRound == null) {
        round();
      }
    }
  }

  /** This gateway's own pauses show as an overdue round, and must not count against others. */
  private long awakeNanos() {
    long nowNanos = loop.nowNanos();
    if (nextRound != null && nowNanos - roundDueNanos > 0) {
      clockOffsetNanos += nowNanos - roundDueNanos;
      roundDueNanos = nowNanos;
    }
    return nowNanos - clockOffsetNanos;
  }

  private void round() {
    long nowNanos = awakeNanos();
    Set<Address> closely = new HashSet<>(watch.suspects());
    examinees.forEach(
        (node, examinee) -> {
          if (examinee.doubtful(nowNanos)) {
            closely.add(node);
          }
        });
    if (!closely.isEmpty()) {
      closely.addAll(watch.witnesses());
    }
    Set<Address> loosely = new HashSet<>(watch.loosely());
    examinees.forEach(
        (node, examinee) -> {
          // Half a round's slack, so that a timer that fires a little early skips nobody.
          boolean close = closely.contains(node);
          long gapNanos = (close ? CLOSE_GAP_NANOS : LOOSE_GAP_NANOS) - CLOSE_GAP_NANOS / 2;
          if ((close || loosely.contains(node)) && examinee.ask(nowNanos, gapNanos)) {
            channel.send(node, new TimingMessage.Ping(nowNanos));
          }
        });
    long gapNanos = closely.isEmpty() ? LOOSE_GAP_NANOS : CLOSE_GAP_NANOS;
    roundDueNanos = loop.nowNanos() + gapNanos;
    nextRound = examinees.isEmpty() ? null : loop.after(Duration.ofNanos(gapNanos), this::round);
  }

  private Findings judge(long nowNanos) {
    Collection<List<Examinee>> machines = witnessesByMachine(nowNanos);
    int witnesses = machines.stream().mapToInt(List::size).sum();
    long usualCount = usual(machines, Examinee::lateCount);
    noise = Math.clamp((double) usualCount, noise, 2 * NOISE_LIMIT);
    if (noise >= NOISE_LIMIT) {
      return new Findings(false, List.of());
    }
    long usualLateNanos = usual(machines, Examinee::lateNanos);
    List<Examinee> writers =
        examinees.values().stream().filter(node -> node.usualDiskNanos() > 0).toList();
    long usualDiskNanos = median(writers, Examinee::usualDiskNanos);
    List<Finding> slow = new ArrayList<>();
    examinees.forEach(
        (node, examinee) -> {
          Optional<String> loss =
              loss(examinee, Examinee::fromNode, "from", machines, nowNanos)
                  .or(() -> loss(examinee, Examinee::toNode, "to", machines, nowNanos))
                  .filter(_ -> witnesses >= MIN_WITNESSES);
          if (witnesses >= MIN_WITNESSES
              && examinee.stillLate(nowNanos)
              && examinee.lateCount() >= Math.round(LATE_COUNT * (1 + noise))
              && examinee.lateNanos() >= LATE_NANOS + usualLateNanos) {
            boolean inNetwork = loss.isPresent() || examinee.delayedByNetwork();
            slow.add(new Finding(node, lateness(examinee, usualLateNanos), inNetwork));
          } else if (examinee.diskSlowerThan(
              Math.max(SLOW_DISK_NANOS, SLOW_DISK_FACTOR * usualDiskNanos))) {
            slow.add(new Finding(node, diskTime(examinee, usualDiskNanos), loss.isPresent()));
          } else {
            loss.ifPresent(evidence -> slow.add(new Finding(node, evidence, true)));
          }
        });
    return new Findings(true, slow);
  }

  /**
   * The evidence, if the node loses packets in one direction and meanwhile the witnesses do not.
   */
  private static Optional<String> loss(
      Examinee node,
      Function<Examinee, Losses> direction,
      String preposition,
      Collection<List<Examinee>> machines,
      long nowNanos) {
    Losses losses = direction.apply(node);

    if (!losses.lossy(nowNanos)
        || !mostAreSound(machines, witness -> direction.apply(witness).sound(nowNanos))) {
      return Optional.empty();
    }
    Network.Packets packets = losses.lately(nowNanos);
    return Optional.of(
        "its network lost %d of the last %d packets %s it, against under 1%% for other nodes"
            .formatted(packets.lost(), packets.sent(), preposition));
  }

  private static boolean mostAreSound(
      Collection<List<Examinee>> machines, Predicate<Examinee> sound) {
    long count =
        machines.stream()
            .filter(nodes -> 2 * nodes.stream().filter(sound).count() > nodes.size())
            .count();
    return count >= Math.min(machines.size() / 2 + 1, ENOUGH_WITNESSES);
  }

  /** The figure of the median machine, or of the last of enough good ones. */
  private static long usual(Collection<List<Examinee>> machines, ToLongFunction<Examinee> figure) {
    List<Long> best =
        machines.stream()
            .map(nodes -> median(nodes, figure))
            .sorted()
            .limit(2 * ENOUGH_WITNESSES - 1)
            .toList();
    return median(best, Long::longValue);
  }

  /**
   * A machine counts once, since its nodes share their faults. This gateway's own does not count
   * unless there is no other, since it answers quickly however slow the network is.
   */
  private Collection<List<Examinee>> witnessesByMachine(long nowNanos) {
    boolean allHere = watch.witnesses().stream().allMatch(node -> node.host().equals(machine));
    Map<String, List<Examinee>> byMachine = new HashMap<>();
    for (Address node : watch.witnesses()) {
      Examinee witness = examinees.get(node);
      if (witness != null
          && witness.answers(nowNanos)
          && (allHere || !node.host().equals(machine))) {
        byMachine.computeIfAbsent(node.host(), _ -> new ArrayList<>()).add(witness);
      }
    }
    return byMachine.values();
  }

  private static String lateness(Examinee node, long usualNanos) {
    return ("in %d s it answered %d pings late, for %d ms in all, against %d ms on other nodes."
            + " Its network is slow or loses packets, or its process is being stopped")
        .formatted(
            Duration.ofNanos(Examinee.WINDOW_NANOS).toSeconds(),
            node.lateCount(),
            node.lateNanos() / 1_000_000,
            usualNanos / 1_000_000);
  }

  private static String diskTime(Examinee node, long usualNanos) {
    return "a write to its disk takes %d ms, against %d ms on other log nodes"
        .formatted(node.usualDiskNanos() / 1_000_000, Math.ceilDiv(usualNanos, 1_000_000));
  }

  /** The lower of two middle values, so that one of a pair can stand out from the other. */
  private static <T> long median(Collection<T> all, ToLongFunction<T> figure) {
    long[] values = all.stream().mapToLong(figure).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
