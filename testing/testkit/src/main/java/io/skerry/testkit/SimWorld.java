package io.skerry.testkit;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Hosts, a network and an object store on one thread and one simulated clock. Nothing fails until a
 * test asks for it.
 *
 * {@snippet :
 * SimWorld world = new SimWorld(seed, SimWorld.spec(4, 1, 3));
 * SimHost host = world.addHost(Role.LOG, "l1");
 * LogNode node = host.start(context -> new LogNode(context, settings));
 * world.await("a leader", Duration.ofSeconds(5), node::ready);
 * host.losePower();
 * }
 */
public final class SimWorld {
  private static final Logger LOG = LoggerFactory.getLogger(SimWorld.class);

  private record Event(long atNanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNanos != other.atNanos
          ? Long.compare(atNanos, other.atNanos)
          : Long.compare(order, other.order);
    }
  }

  private final long seed;
  private final ClusterSpec cluster;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimHost> hosts = new LinkedHashMap<>();
  private final SimNetwork network;
  private final SimStore store;
  private final boolean tracing = LOG.isInfoEnabled();
  private long nowNanos;
  private long nextOrder;
  private double slowJobChance;

  public SimWorld(long seed, ClusterSpec cluster) {
    this.seed = seed;
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    network = new SimNetwork(this);
    store = new SimStore(this);
  }

  /** A cluster founded by the log nodes {@code l1}, {@code l2} and so on. */
  public static ClusterSpec spec(int regions, int topics, int logNodes) {
    Map<String, String> zones = new LinkedHashMap<>();
    for (int i = 1; i <= logNodes; i++) {
      zones.put("l" + i, "");
    }
    return ClusterSpec.plan("simulated", regions, topics, List.of(), zones);
  }

  public SimHost addHost(Role role, String id) {
    return addHost(role, id, "");
  }

  public SimHost addHost(Role role, String id, String zone) {
    SimHost host = new SimHost(this, new NodeInfo(role, id, new Address(id, 1), zone), store);
    hosts.put(id, host);
    return host;
  }

  /** A host that shares its network address with others. Cuts and delays then name the machine. */
  public SimHost addHostOn(String machine, Role role, String id) {
    Address address = new Address(machine, 100 + 10 * hosts.size());
    SimHost host = new SimHost(this, new NodeInfo(role, id, address, ""), store);
    hosts.put(id, host);
    return host;
  }

  public SimHost host(String id) {
    return Objects.requireNonNull(hosts.get(id), id);
  }

  public List<SimHost> hosts() {
    return new ArrayList<>(hosts.values());
  }

  public List<SimHost> hosts(Role role) {
    return hosts.values().stream().filter(host -> host.info().role() == role).toList();
  }

  public ClusterSpec cluster() {
    return cluster;
  }

  public SimNetwork network() {
    return network;
  }

  public SimStore store() {
    return store;
  }

  public RandomGenerator random() {
    return random;
  }

  public long nowNanos() {
    return nowNanos;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Makes this share of offloaded jobs take up to half a second, not about a millisecond. */
  public void setSlowJobChance(double probability) {
    slowJobChance = probability;
  }

  long jobDelayNanos() {
    return random.nextLong(20_000, chance(slowJobChance) ? 250_000_000 : 500_000);
  }

  /** Runs a task of the test's own, outside any process. */
  public void after(Duration delay, Runnable task) {
    schedule(delay.toNanos(), task);
  }

  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextOrder++, task));
  }

  public void runFor(Duration duration) {
    runUntil(duration, () -> false);
  }

  /** Runs until the condition holds or the time is up, and says whether it holds. */
  public boolean runUntil(Duration limit, BooleanSupplier condition) {
    long endNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      events.remove();
      nowNanos = next.atNanos;
      traceAs("");
      try {
        next.task.run();
      } catch (RuntimeException e) {
        throw new AssertionError(where() + e, e);
      }
    }
    return true;
  }

  /** Runs until the condition holds, and fails with the seed if it does not in time. */
  public void await(String what, Duration limit, BooleanSupplier condition) {
    if (!runUntil(limit, condition)) {
      throw failure("waited " + limit.toMillis() + " ms in vain for " + what);
    }
  }

  /** An error to throw, naming the seed and the moment. */
  public AssertionError failure(String message) {
    return new AssertionError(where() + message);
  }

  private String where() {
    return "seed " + seed + " at " + nowNanos / 1_000_000 + " ms: ";
  }

  void traceAs(String node) {
    if (tracing) {
      MDC.put("time", "%9.3f".formatted(nowNanos / 1e6));
      MDC.put("node", node);
    }
  }
}
