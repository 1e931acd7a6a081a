package io.skerry.sim.faults;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.StoreCapacity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals overlapping faults to every role, at random moments and at protocol steps, until healed.
 */
public final class Chaos {
  private static final Logger LOG = LoggerFactory.getLogger(Chaos.class);
  private static final long ROOMY_BYTES = 1L << 40;

  private final SimCluster cluster;
  private final Clients clients;
  private final SimWorld world;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final DiskDamage disks;
  private final int longestGapMillis;
  private final Set<String> restarting = new HashSet<>();
  private final Set<Node> stopping = new HashSet<>();
  private final List<SimHost> twins = new ArrayList<>();
  private boolean copied;
  private boolean active = true;

  public Chaos(SimCluster cluster, Clients clients) {
    this.cluster = cluster;
    this.clients = clients;
    world = cluster.world();
    random = world.random();
    double share = random.nextDouble(0.15, 0.9);
    Fault certain = world.pick(List.of(Fault.values()));
    faults =
        Arrays.stream(Fault.values())
            .filter(fault -> fault == certain || world.chance(share))
            .toList();
    longestGapMillis = random.nextInt(500, 4_000);
    disks = new DiskDamage(cluster);
    LOG.info("FAULTS {}", faults);
    world.network().addFilter(new StepTrigger(world, random.nextDouble(0.06), this::strike));
    strikeLater();
    supervise();
  }

  /** Ends every fault and starts every node. */
  public void heal() {
    active = false;
    world.network().heal();
    world.network().setFaults(SimNetwork.Faults.NONE);
    world.store().setErrorChance(0);
    world.store().setCapacity(StoreCapacity.unlimited());
    world.setSlowJobChance(0);
    twins.forEach(SimHost::resume);
    for (SimHost host : world.hosts()) {
      host.disk().setCapacity(ROOMY_BYTES);
      host.disk().setWriteCost(Duration.ZERO);
      host.losePowerAtCall(0);
      mendStoreLink(host);
      host.resume();
      if (host.running() && stopping.contains(cluster.node(host))) {
        host.kill();
      }
      cluster.start(host);
    }
  }

  /** The processes that were replaced while they ran. The world does not list them. */
  List<SimHost> twins() {
    return twins;
  }

  private void strikeLater() {
    after(
        Duration.ofMillis(random.nextInt(longestGapMillis)),
        () -> {
          Role role =
              world.pick(
                  List.of(
                      Role.LOG,
                      Role.LOG,
                      Role.LOG,
                      Role.STORAGE,
                      Role.STORAGE,
                      Role.STORAGE,
                      Role.CONTROLLER,
                      Role.GATEWAY));
          strike(world.pick(world.hosts(role)));
          strikeLater();
        });
  }

  /** Restarts whatever has stopped, after a while, and keeps disk images to roll back to. */
  private void supervise() {
    for (SimHost host : world.hosts()) {
      if (!host.running() && restarting.add(host.id())) {
        afterOutage(
            () -> {
              restarting.remove(host.id());
              disks.onStart(host);
              cluster.start(host);
            });
      }
      if (faults.contains(Fault.OLD_DISK) && world.chance(0.01)) {
        disks.takeImage(host);
      }
    }
    after(Duration.ofMillis(25), this::supervise);
  }

  /** Or stored results, which also only save time. */
  private void damageVolume() {
    List<String> volumes =
        world.store().list("regions/").stream()
            .filter(key -> key.endsWith(".volume") || key.endsWith(".results"))
            .toList();
    if (volumes.isEmpty()) {
      return;
    }
    String key = world.pick(volumes);
    LOG.info("DAMAGE {}", key);
    if (world.chance(0.5)) {
      world.store().delete(key);
    } else {
      byte[] content = world.store().get(key).orElseThrow();
      content[random.nextInt(content.length)] ^= 1;
      world.store().put(key, Slice.of(content));
    }
  }

  private void strike(SimHost host) {
    if (!active) {
      return;
    }
    Fault fault = world.pick(faults);
    switch (fault) {
      case KILL -> host.kill();
      case POWER_LOSS -> host.losePower();
      case POWER_LOSS_INSIDE_JOB -> host.losePowerAtCall(random.nextInt(1, 12));
      case POWER_LOSS_OF_ALL_LOG_NODES -> world.hosts(Role.LOG).forEach(SimHost::losePower);
      case ORDERLY_RESTART -> stopInOrder(host);
      case PAUSE -> {
        host.pause();
        afterOutage(host::resume);
      }
      case ISOLATION -> cutFor(() -> world.network().isolate(host.id()));
      case ONE_WAY_CUT -> cutFor(() -> cutOneWay(host));
      case SPLIT ->
          cutFor(() -> split(world.hosts().stream().filter(_ -> world.chance(0.4)).toList()));
      case SLEEPING_ISLAND -> sleepOnIsland();
      case LOST_ACKNOWLEDGEMENTS -> {
        SimHost gateway = world.pick(world.hosts(Role.GATEWAY));
        cutFor(
            () ->
                world
                    .hosts(Role.STORAGE)
                    .forEach(storage -> world.network().cut(storage.id(), gateway.id())));
      }
      case BAD_NETWORK -> {
        SimNetwork.Faults bad =
            new SimNetwork.Faults(
                random.nextDouble(0.2),
                random.nextDouble(0.2),
                random.nextDouble(0.3),
                random.nextInt(10, 5_000));
        LOG.info("NETWORK {}", bad);
        world.network().setFaults(bad);
        afterOutage(() -> world.network().setFaults(SimNetwork.Faults.NONE));
      }
      case EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> disks.apply(fault, host);
      case DAMAGED_VOLUME -> damageVolume();
      case TWIN -> {
        if (disks.mayLose(host)) {
          SimHost old = Doubles.startTwin(cluster, host);
          twins.add(old);
          afterOutage(old::resume);
        }
      }
      case COPIED_CLUSTER -> {
        if (!copied) {
          copied = true;
          Doubles.runCopy(cluster);
        }
      }
      case FULL_DISK -> {
        LOG.info("FULL DISK {}", host.id());
        host.disk()
            .setCapacity(
                host.disk().usedBytes() + (world.chance(0.5) ? 0 : random.nextInt(96 << 10)));
        afterOutage(() -> host.disk().setCapacity(ROOMY_BYTES));
      }
      case CLOCK_JUMP ->
          host.jumpClock(
              Duration.ofMillis(
                  (random.nextBoolean() ? 1 : -1) * (long) Math.pow(10, random.nextDouble(2, 7))));
      case STORE_ERRORS -> {
        LOG.info("STORE ERRORS");
        world.store().setErrorChance(world.chance(0.3) ? 1 : random.nextDouble(0.5));
        afterOutage(() -> world.store().setErrorChance(0));
      }
      case TIGHT_STORE -> {
        int rate = random.nextInt(20, 300);
        LOG.info("TIGHT STORE {}", rate);
        world
            .store()
            .setCapacity(
                random.nextBoolean()
                    ? StoreCapacity.queueing(rate)
                    : StoreCapacity.refusing(rate, Duration.ofMillis(200)));
        afterOutage(() -> world.store().setCapacity(StoreCapacity.unlimited()));
      }
      case BAD_STORE_LINK -> {
        LOG.info("BAD STORE LINK {}", host.id());
        world.store().cutOff(host.id(), random.nextBoolean());
        world.store().limitUploads(host.id(), random.nextInt(50_000, 500_000));
        afterOutage(() -> mendStoreLink(host));
      }
      case SLOW_MACHINE -> slow(host);
      case SLOW_JOBS -> {
        LOG.info("SLOW JOBS");
        world.setSlowJobChance(random.nextDouble(0.5));
        afterOutage(() -> world.setSlowJobChance(0));
      }
    }
  }

  private void slow(SimHost host) {
    Duration length = Duration.ofMillis(random.nextInt(2_000, 8_000));
    Duration drag = Duration.ofMillis(random.nextInt(100, 400));
    if (world.chance(0.3)) {
      LOG.info("SLOW DISK {}", host.id());
      host.disk().setWriteCost(drag.dividedBy(4));
      after(length, () -> host.disk().setWriteCost(Duration.ZERO));
    } else {
      world.network().slow(host.id(), new SimNetwork.Drag(drag, 0.05, world.chance(0.5)));
      after(length, () -> world.network().slow(host.id(), SimNetwork.Drag.NONE));
    }
  }

  private void mendStoreLink(SimHost host) {
    world.store().cutOff(host.id(), false);
    world.store().limitUploads(host.id(), 0);
  }

  private void stopInOrder(SimHost host) {
    if (!host.running()) {
      return;
    }
    Node node = cluster.node(host);
    if (stopping.add(node)) {
      LOG.info("TERMINATE {}", host.id());
      host.post(
          () -> node.prepareToStop(() -> after(Duration.ZERO, () -> killIfRunning(host, node))));
      after(Duration.ofSeconds(3), () -> killIfRunning(host, node));
    }
  }

  private void killIfRunning(SimHost host, Node node) {
    if (node.equals(cluster.node(host))) {
      host.kill();
    }
  }

  private void cutOneWay(SimHost host) {
    boolean outward = random.nextBoolean();
    double share = random.nextBoolean() ? 1 : 0.5;
    for (SimHost other : world.hosts()) {
      if (world.chance(share)) {
        world.network().cut(outward ? host.id() : other.id(), outward ? other.id() : host.id());
      }
    }
  }

  private void sleepOnIsland() {
    List<SimHost> island =
        Stream.of(Role.LOG, Role.STORAGE, Role.GATEWAY)
            .map(role -> world.pick(world.hosts(role)))
            .toList();
    split(island);
    for (SimHost host : island) {
      host.pause();
    }
    after(
        Duration.ofMillis(random.nextInt(1_500, 4_000)),
        () -> {
          island.forEach(SimHost::resume);
          clients.readEachRegion();
          afterOutage(world.network()::heal);
        });
  }

  private void split(List<SimHost> side) {
    for (SimHost inside : side) {
      for (SimHost outside : world.hosts()) {
        if (!side.contains(outside)) {
          world.network().cut(inside.id(), outside.id());
          world.network().cut(outside.id(), inside.id());
        }
      }
    }
  }

  private void cutFor(Runnable cut) {
    cut.run();
    afterOutage(world.network()::heal);
  }

  /** Outages are shorter than every timeout, about as long as one, or longer than most. */
  private void afterOutage(Runnable task) {
    after(
        Duration.ofMillis(random.nextInt(world.pick(List.of(100, 1_500, 1_500, 3_000, 7_000)))),
        task);
  }

  private void after(Duration delay, Runnable task) {
    world.after(
        delay,
        () -> {
          if (active) {
            task.run();
          }
        });
  }
}
