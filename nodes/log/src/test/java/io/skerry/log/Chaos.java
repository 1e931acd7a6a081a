package io.skerry.log;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Command;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * One seeded run: clients claim, append, flush, confirm and replay while every kind of fault
 * strikes the log. Two sound replicas must get on without the third. Then the faults end, and the
 * log must come back whole by itself.
 */
final class Chaos {
  private static final int REGIONS = 6;
  private static final int FAULT_STEPS = 40;

  private final LogCluster cluster;
  private final SimWorld world;
  private final RandomGenerator random;
  private final History history;
  private final List<Client> clients = new ArrayList<>();
  private final Map<String, SimDisk.Image> images = new TreeMap<>();
  private final Map<Integer, List<String>> wishes = new TreeMap<>();
  private final int topics;
  private final double eagerness;

  /** The chance that a step lasts long enough for a silent voter to be demoted. */
  private final double lingering;

  /** The nodes that have met read errors, until they are ready. */
  private final Set<String> misread = new TreeSet<>();

  /** The one node whose disk is bad, until it has made that good. */
  private String badDisk = "";

  /** A flipped bit may lie unnoticed, so no other disk may fail after one. */
  private boolean corrupted;

  private boolean working = true;
  private boolean striking;

  Chaos(long seed) {
    topics = 1 + (int) (seed % 2);
    cluster = new LogCluster(seed, REGIONS, topics, settings(seed));
    world = cluster.world;
    random = world.random();
    history = new History(world);
    if (seed % 3 == 0) {
      cluster.add("l4");
      cluster.add("l5");
    }
    for (String id : List.of("s1", "s2")) {
      Client client = new Client(cluster, history, id);
      clients.add(client);
      keepWorking(client);
    }
    if (seed % 4 < 2) {
      cluster.ids().forEach(id -> cluster.host(id).disk().letHoldRoom());
    }
    eagerness = random.nextDouble(0.6);
    lingering = random.nextDouble(0.25);
    world.network().addFilter(this::aim);
  }

  /** With a shorter tail, more replicas need a snapshot. */
  private static LogSettings settings(long seed) {
    LogSettings tiny = LogSettings.tiny();
    return new LogSettings(
        tiny.topicBudgetBytes(),
        tiny.diskReserveBytes(),
        tiny.tailBytes() >> (seed % 5),
        tiny.syncInterval());
  }

  /** Snapshots and changes of members take milliseconds, which faults at random times miss. */
  private boolean aim(String from, String to, Object message) {
    if (striking
        && message instanceof PeerMessage.Envelope envelope
        && world.chance(eagerness * interest(envelope.body()))) {
      String victim = world.chance(0.7) ? from : to;
      world.after(Duration.ofNanos(random.nextInt(2_000_000)), () -> interrupt(victim));
    }
    return true;
  }

  private static double interest(PeerMessage message) {
    return switch (message) {
      case PeerMessage.InstallSnapshot _ -> 1;
      case PeerMessage.MembershipChanged _ -> 0.15;
      case PeerMessage.PullEntriesResponse _, PeerMessage.FetchRegion _ -> 0.05;
      case PeerMessage.AppendEntries append
          when append.entries().stream()
              .anyMatch(entry -> entry.command() instanceof Command.Configure) ->
          0.3;
      default -> 0;
    };
  }

  private void interrupt(String id) {
    if (striking) {
      switch (random.nextInt(5)) {
        case 0, 1 -> cluster.restart(id);
        case 2 -> crash(id);
        case 3 -> world.network().isolate(id);
        default -> spoilDisk(cluster.host(id));
      }
    }
  }

  private void crash(String id) {
    cluster.host(id).kill();
    if (random.nextBoolean()) {
      cluster.start(id);
    }
  }

  /** Returns how many entries were committed. */
  long run() {
    for (int step = 0; step < FAULT_STEPS; step++) {
      strike();
      striking = true;
      world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 40 : 1200)));
      if (world.chance(lingering)) {
        linger();
      }
      striking = false;
      if (twoMustSuffice() && random.nextBoolean()) {
        calm();
        cluster.awaitReady();
      }
      wishes.forEach(cluster::want);
      if (!corrupted && !badDisk.isEmpty() && recovered(badDisk)) {
        badDisk = "";
      }
      for (String id : misread.stream().filter(this::recovered).toList()) {
        cluster.host(id).disk().makeReadable();
        misread.remove(id);
      }
    }
    heal();
    working = false;
    wishes.forEach(cluster::reconfigure);
    cluster.awaitReady();
    Client reader = new Client(cluster, history, "reader");
    long committed = 0;
    for (int region = 0; region <= REGIONS; region++) {
      Client.Lease lease = reader.takeOver(region);
      reader.write(lease, 1, 10);
      committed += lease.committed;
    }
    return committed;
  }

  /**
   * A node that stays down and is demoted no longer counts as the one bad disk, and the others must
   * be able to restart without it, one of them on any disk.
   */
  private void linger() {
    List<String> down = cluster.ids().stream().filter(id -> !cluster.host(id).running()).toList();
    if (down.size() != 1 || corrupted || random.nextBoolean()) {
      world.runFor(Duration.ofMillis(random.nextInt(1500, 4000)));
      return;
    }
    String dead = down.getFirst();
    striking = false;
    calm();
    world.runFor(Duration.ofSeconds(5));
    if (!cluster.storedAsVoter(dead)) {
      badDisk = badDisk.equals(dead) ? "" : badDisk;
      SimHost victim = cluster.host(world.pick(cluster.running()));
      spoilDisk(victim);
      cluster.restart(victim.id());
      cluster.awaitReady();
    }
  }

  /** Whether one of three nodes is down, and the others have sound disks and have recovered. */
  private boolean twoMustSuffice() {
    List<String> running = cluster.running();
    return cluster.ids().size() == 3
        && running.size() == 2
        && !running.contains(badDisk)
        && running.stream().allMatch(this::pastRecovery);
  }

  private boolean pastRecovery(String id) {
    List<TopicStatus> replicas = cluster.node(id).topics();
    return replicas.size() == topics
        && replicas.stream().noneMatch(replica -> replica.waiting().startsWith("recovering"));
  }

  private boolean recovered(String id) {
    return cluster.host(id).running() && cluster.node(id).ready();
  }

  private void keepWorking(Client client) {
    if (working) {
      client.host.post(() -> work(client));
      world.after(Duration.ofMillis(1 + random.nextInt(20)), () -> keepWorking(client));
    }
  }

  private void work(Client client) {
    int region = random.nextInt(REGIONS + 1);
    Client.Lease lease = client.leases.get(region);
    int dice = random.nextInt(100);
    if (dice < 3) {
      client.tryClaim(region, _ -> {});
    } else if (dice < 7) {
      client.replay(region, 1, 1 + random.nextInt(8000), 0, _ -> {});
    } else if (dice < 10) {
      client.confirm(region);
    } else if (lease != null) {
      // Region 0 seldom flushes, so that its entries reach side files.
      lease.flushesWhenAsked = region != 0;
      if (dice < 12 && (region != 0 || world.chance(0.1))) {
        lease.flush();
      } else if (lease.appended - lease.committed < 20) {
        lease.append(random.nextInt(world.chance(0.02) ? 20_000 : 600));
      }
    }
  }

  private void strike() {
    String id = world.pick(cluster.ids());
    SimHost host = cluster.host(id);
    switch (random.nextInt(27)) {
      case 0 -> host.kill();
      case 1 -> host.losePower();
      case 2 -> host.losePowerAtCall(1 + random.nextInt(30));
      case 3 -> cluster.ids().forEach(cluster::restart);
      case 4 -> host.pause();
      case 5 -> world.network().isolate(id);
      case 6 -> world.network().cut(id, world.pick(world.hosts()).id());
      case 7 -> world.network().setFaults(new SimNetwork.Faults(0.05, 0.05, 0.1, 1500));
      case 8 -> world.setSlowJobChance(0.1);
      case 9 -> world.store().setErrorChance(0.3);
      case 10 -> host.disk().setCapacity(host.disk().usedBytes() + random.nextInt(100_000));
      case 11 -> images.put(id, host.disk().image());
      case 12, 13, 14 -> spoilDisk(host);
      case 15, 16 -> wishForMembers();
      case 17 -> cluster.transferLeader(id, random.nextInt(topics), world.pick(cluster.ids()));
      case 18 -> startStopped();
      case 19 -> cluster.ids().forEach(this::crash);
      case 20 -> loseDiskForGood(host);
      case 21 -> failReadsForAWhile(host);
      default -> heal();
    }
  }

  private boolean maySpoil(SimHost host) {
    return (badDisk.isEmpty() || badDisk.equals(host.id()))
        && misread.stream().allMatch(host.id()::equals);
  }

  private void spoilDisk(SimHost host) {
    if (!maySpoil(host)) {
      return;
    }
    badDisk = host.id();
    if (world.chance(0.15)) {
      corrupted = true;
      for (int flips = 0; flips < 5; flips++) {
        host.disk().corrupt();
      }
      return;
    }
    if (random.nextBoolean()) {
      host.losePower();
    } else {
      // The machine keeps its marker.
      host.kill();
    }
    host.disk().restore(images.getOrDefault(host.id(), new SimDisk.Image(Map.of())));
    if (world.chance(0.3)) {
      host.disk().wipe();
    }
    cluster.start(host.id());
  }

  private void loseDiskForGood(SimHost host) {
    if (maySpoil(host)) {
      badDisk = host.id();
      host.losePower();
      host.disk().wipe();
      images.remove(host.id());
      try {
        cluster.declareDiskLost(host.id());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /**
   * Errors may come beside an old or empty disk, and on several nodes. A sector that is given up is
   * damage, so no other disk is spoiled afterwards until the node is ready.
   */
  private void failReadsForAWhile(SimHost host) {
    if (corrupted && !badDisk.equals(host.id())) {
      return;
    }
    misread.add(host.id());
    host.losePower();
    Map<String, byte[]> files = host.disk().image().files();
    List<String> names =
        files.keySet().stream()
            .filter(name -> name.matches("(journal|index|floors)-\\d+"))
            .toList();
    if (!names.isEmpty()) {
      String name = world.pick(names);
      host.disk().makeUnreadable(name, random.nextInt(files.get(name).length + 1));
    }
    cluster.start(host.id());
  }

  private void wishForMembers() {
    List<String> voters = new ArrayList<>(cluster.ids());
    while (voters.size() > 3) {
      voters.remove(random.nextInt(voters.size()));
    }
    wishes.put(random.nextInt(topics), voters);
  }

  private void startStopped() {
    cluster.ids().stream().filter(id -> !cluster.host(id).running()).forEach(cluster::start);
  }

  private void heal() {
    calm();
    startStopped();
  }

  private void calm() {
    world.network().heal();
    world.network().setFaults(SimNetwork.Faults.NONE);
    world.setSlowJobChance(0);
    world.store().setErrorChance(0);
    for (SimHost host : world.hosts(Role.LOG)) {
      host.losePowerAtCall(0);
      host.disk().makeReadable();
      host.disk().setCapacity(1L << 40);
      host.resume();
    }
  }
}
