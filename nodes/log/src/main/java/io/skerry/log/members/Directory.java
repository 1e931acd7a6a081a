package io.skerry.log.members;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LostDisks;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.state.Membership;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a log node has read from the object store: each topic's members, and where they listen. */
public final class Directory {
  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
  private static final int TICKS_BETWEEN_READS = 5;

  private static final int FRESH_TICKS = 20;

  /** Changes are fetched one by one, so they must not pile up until a failure needs a reading. */
  private static final int TICKS_UNTIL_STALE = 600;

  /** For how long readings or changes must fail or hang before the node says so. */
  private static final int TICKS_UNTIL_STORELESS = 50;

  private record Reading(
      RegionLayout layout,
      Map<Integer, StoredMembership> memberships,
      List<Incarnation> nodes,
      List<NodeInfo> gateways,
      Set<String> lostDisks) {}

  private final NodeContext context;
  private final Runnable onRead;
  private final Map<String, Address> addresses = new HashMap<>();
  private final Set<Integer> publishing = new HashSet<>();
  private Map<Integer, StoredMembership> memberships = Map.of();
  private List<Incarnation> logNodes = List.of();
  private List<NodeInfo> gateways = List.of();
  private Set<String> lostDisks = Set.of();
  private boolean lostDisksWanted;
  private RegionLayout layout;
  private RegionLayout wantedLayout;
  private int freshTicks;
  private int writableTicks;
  private int ticksSinceProbe = FRESH_TICKS;
  private int ticksUnwritable;
  private boolean probing;
  private boolean known;
  private boolean wanted;
  private boolean urgent;
  private boolean reading;
  private boolean failing;
  private int ticksSinceRead = TICKS_BETWEEN_READS;
  private int ticksUnread;
  private int ticksUnpublished;

  /** A change that has failed counts as given up unless it is tried again by then. */
  private int ticksForRetry;

  /** Calls back after each reading. Readings never overlap, so each began after the last ended. */
  public Directory(NodeContext context, Runnable onRead) {
    this.context = context;
    this.onRead = onRead;
    layout = new RegionLayout(context.cluster(), Splits.NONE);
    wantedLayout = layout;
  }

  /** Whether the store has been read since this process started. */
  public boolean known() {
    return known;
  }

  /**
   * Whether the store has answered a reading and taken a put in the last two seconds, and not
   * failed since. A full one does only the first. Asking has both tried again soon.
   */
  public boolean mayPublish() {
    refresh();
    if (!probing && ticksSinceProbe >= TICKS_BETWEEN_READS) {
      probe();
    }
    return freshTicks > 0 && writableTicks > 0 && !failing;
  }

  private void probe() {
    probing = true;
    ticksSinceProbe = 0;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              context.store().put(ObjectStore.PROBES + context.self().id(), Slice.of(new byte[1]));
              return FRESH_TICKS;
            },
            this::onProbed,
            _ -> onProbed(0));
  }

  private void onProbed(int trustedTicks) {
    probing = false;
    writableTicks = trustedTicks;
    ticksUnwritable = trustedTicks > 0 ? 0 : ticksUnwritable;
  }

  /** Whether it has for seconds tried in vain to read the store, or to change members there. */
  public boolean storeless() {
    return Math.max(ticksUnread, Math.max(ticksUnpublished, ticksUnwritable))
        >= TICKS_UNTIL_STORELESS;
  }

  /** Every log node that has ever started, running or not. */
  public List<NodeInfo> logNodes() {
    return logNodes.stream().map(Incarnation::node).toList();
  }

  /** The gateways that may have acknowledged a write before this process began, running or not. */
  public List<NodeInfo> gateways() {
    return gateways;
  }

  /** Null if the topic has not been born. */
  public @Nullable StoredMembership stored(int topic) {
    return memberships.get(topic);
  }

  /** The stored membership, or the founders of a topic yet to be born. */
  public Membership membership(int topic) {
    StoredMembership stored = stored(topic);
    return stored == null ? founding(topic) : stored.membership();
  }

  public Membership founding(int topic) {
    return Membership.founding(layout, topic);
  }

  /**
   * False while the settings that add a topic have yet to be read, so that a replica may be
   * missing.
   */
  public boolean knowsEveryTopic() {
    return memberships.keySet().stream().allMatch(topic -> topic < layout.topics());
  }

  /** Says which topics there are, as far as this node knows. */
  public RegionLayout layout() {
    return layout;
  }

  /** Takes in the cluster's settings, which name the founders of added topics. */
  public void adopt(ClusterSettings settings) {
    RegionLayout next = RegionLayout.of(context.cluster(), settings);
    if (!Arrays.equals(next.liveTopics().toArray(), wantedLayout.liveTopics().toArray())) {
      // Only a reading that began after this can show that a new topic is yet to be born.
      wantedLayout = next;
      urgent = true;
      refresh();
    }
  }

  public @Nullable Address addressOf(String node) {
    return addresses.get(node);
  }

  public List<Address> addressesOf(List<String> nodes) {
    return nodes.stream().flatMap(node -> Stream.ofNullable(addresses.get(node))).toList();
  }

  public void learn(String node, Address address) {
    addresses.put(node, address);
  }

  /** The version of the topic's stored membership; 0 if it has not been born. */
  public long version(int topic) {
    StoredMembership stored = stored(topic);
    return stored == null ? 0 : stored.version();
  }

  /**
   * Reads the store if a peer has seen a later version there. A reading that is under way will
   * probably find it, and otherwise the peer's next message says so again.
   */
  public void onPeerVersion(int topic, long version) {
    if (!reading && version > version(topic)) {
      refresh();
    }
  }

  /** Reads the store again soon, but at most twice a second. */
  public void refresh() {
    wanted = true;
    proceed();
  }

  /** The same, and that reading also finds the {@link #lostDisks}. */
  public void refreshWithLostDisks() {
    lostDisksWanted = true;
    refresh();
  }

  /**
   * The nodes whose disks an operator has said to be lost. Most readings do not look for new ones.
   */
  public Set<String> lostDisks() {
    return lostDisks;
  }

  public void tick() {
    wanted |= ++ticksSinceRead >= TICKS_UNTIL_STALE;
    freshTicks = Math.max(0, freshTicks - 1);
    writableTicks = Math.max(0, writableTicks - 1);
    ticksSinceProbe = probing ? 0 : Math.min(FRESH_TICKS, ticksSinceProbe + 1);
    ticksUnwritable = ticksSinceProbe < FRESH_TICKS && writableTicks == 0 ? ticksUnwritable + 1 : 0;
    ticksForRetry = Math.max(0, ticksForRetry - 1);
    ticksUnread = wanted || reading ? ticksUnread + 1 : 0;
    ticksUnpublished = !publishing.isEmpty() || ticksForRetry > 0 ? ticksUnpublished + 1 : 0;
    proceed();
  }

  /** Tries once to store a membership, and reads the outcome back. */
  public void publish(int topic, StoredMembership membership) {
    if (!publishing.add(topic)) {
      return;
    }
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> membership.store(context.store(), topic),
            stored -> {
              publishing.remove(topic);
              ticksForRetry = 0;
              ticksUnpublished = 0;
              urgent = true;
              refresh();
              if (stored && membership.mayLeaveSurplus()) {
                prune(topic);
              }
            },
            failure -> {
              publishing.remove(topic);
              ticksForRetry = FRESH_TICKS;
              report(failure);
            });
  }

  /** If it fails, the next change of members catches up. */
  private void prune(int topic) {
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              StoredMembership.prune(context.store(), topic);
              return topic;
            },
            _ -> {},
            failure -> LOG.debug("cannot prune the members of topic {}", topic, failure));
  }

  private void proceed() {
    if (!wanted || reading || (!urgent && ticksSinceRead < TICKS_BETWEEN_READS)) {
      return;
    }
    wanted = false;
    urgent = false;
    reading = true;
    ticksSinceRead = 0;
    Map<Integer, StoredMembership> before = memberships;
    List<Incarnation> nodesBefore = logNodes;
    List<NodeInfo> gatewaysBefore = gateways;
    boolean first = !known;
    boolean withLostDisks = lostDisksWanted || !lostDisks.isEmpty();
    lostDisksWanted = false;
    ObjectStore store = context.store();
    RegionLayout layoutBefore = wantedLayout;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              Map<Integer, StoredMembership> latest = StoredMembership.latest(store, before);
              List<Incarnation> nodes = NodeDirectory.newest(store, Role.LOG, nodesBefore);
              return new Reading(
                  layoutBefore,
                  latest,
                  nodes,
                  first && !latest.isEmpty()
                      ? NodeDirectory.list(store, Role.GATEWAY)
                      : gatewaysBefore,
                  withLostDisks ? LostDisks.among(store, nodes) : Set.of());
            },
            this::finish,
            failure -> {
              reading = false;
              wanted = true;
              report(failure);
            });
  }

  private void finish(Reading result) {
    reading = false;
    // Read after the memberships, so a twin that recovered without some voter is fenced here too.
    // This process may be that twin, and a new voter would give it a quorum.
    for (Incarnation process : result.nodes) {
      if (!context.peers().learn(process)) {
        return;
      }
      learn(process.node().id(), process.node().address());
    }
    failing = false;
    known = true;
    ticksUnread = 0;
    freshTicks = FRESH_TICKS;
    logNodes = result.nodes;
    gateways = result.gateways;
    lostDisks = result.lostDisks;
    memberships = result.memberships;
    layout = result.layout;
    onRead.run();
    proceed();
  }

  private void report(Exception failure) {
    if (!failing) {
      LOG.warn("cannot reach the log's members in the object store: {}", failure.toString());
    }
    failing = true;
  }
}
