package io.skerry.controller.cluster;

import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.control.wire.Feed;
import io.skerry.control.wire.Session;
import io.skerry.controller.cluster.Member.Presence;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change;
import io.skerry.controller.state.Change.NodeRecord;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's nodes: which process speaks for each, and whether it is there. */
public final class Roster {
  private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

  /** A node that is heard, but takes in nothing for this long, counts as down. */
  private static final int DEAF_TICKS = 6 * Ticks.PER_SECOND;

  /** Long enough for a node to have heard from a log that has only just come back. */
  private static final int CUT_OFF_SECONDS = 3;

  private final ControllerContext around;
  private final StateWriter writer;
  private final Feed routes;
  private final Consumer<Member> onChange;
  private final Map<String, Member> members = new TreeMap<>();
  private final List<List<Member>> byRole = new ArrayList<>();
  private final Map<String, ControlMessage.Offer> offers = new HashMap<>();
  private final Member self;
  private long sessions;
  private boolean storageReachesStore;

  /**
   * Greets every node on record.
   *
   * @param onChange called when a node comes, goes, or changes in whether it may be given work
   */
  public Roster(
      ControllerContext around,
      ControlState state,
      StateWriter writer,
      Feed routes,
      Consumer<Member> onChange) {
    this.around = around;
    this.writer = writer;
    this.routes = routes;
    this.onChange = onChange;
    for (int i = 0; i < Role.values().length; i++) {
      byRole.add(new ArrayList<>());
    }
    for (NodeRecord record : state.nodes()) {
      add(mended(record, state)).forgotten = state.forgotten(record.info().id());
    }
    self = enrol(around.context().self());
    self.presence = Presence.UP;
    for (Member member : members.values()) {
      if (member.forgotten) {
        member.presence = Presence.DOWN;
        around.liveness().forget(member.id());
      } else if (!isSelf(member)) {
        around.liveness().expect(member.record.info());
        around.link().send(member.address(), new ControlMessage.Probe());
      }
    }
  }

  /**
   * Until 0.6.0 a controller could start with a storage node's id, and overwrite its record. Only
   * storage nodes are given regions, and the node's next heartbeat mends the address.
   */
  private static NodeRecord mended(NodeRecord record, ControlState state) {
    NodeInfo node = record.info();
    boolean overwritten =
        node.role() == Role.CONTROLLER
            && state.placements().stream()
                .anyMatch(
                    placement ->
                        placement.leader().equals(node.id())
                            || placement.destination().equals(node.id())
                            || placement.followers().contains(node.id()));
    return overwritten
        ? record.withInfo(new NodeInfo(Role.STORAGE, node.id(), node.address(), node.zone()))
        : record;
  }

  public @Nullable Member find(String id) {
    return members.get(id);
  }

  /** A node that a placement names, and that is therefore on record. */
  public Member get(String id) {
    return Objects.requireNonNull(members.get(id), id);
  }

  public Collection<Member> all() {
    return members.values();
  }

  public Stream<Member> listed() {
    return members.values().stream().filter(member -> !member.forgotten);
  }

  @SuppressWarnings("EnumOrdinal")
  public List<Member> withRole(Role role) {
    return byRole.get(role.ordinal());
  }

  public List<Member> usable(Role role) {
    return withRole(role).stream().filter(Member::usable).toList();
  }

  /** Whether the object store seems to fail everybody, so that no region can open on a new node. */
  public boolean storeSeemsAway() {
    return (around.storeAccess().fails() && !storageReachesStore)
        || withRole(Role.STORAGE).stream()
            .anyMatch(node -> node.up() && node.health.sick() && !node.health.relieved());
  }

  /** Notes whether storage nodes have passed a probe since this controller's own began to fail. */
  public void setStorageReachesStore(boolean reaches) {
    storageReachesStore = reaches;
  }

  /** Whether live writes wait for longer than this at most gateways. */
  public boolean writesWaitOver(long micros) {
    List<Member> gateways = usable(Role.GATEWAY);
    return 2 * gateways.stream().filter(node -> node.writeWaitMicros > micros).count()
        > gateways.size();
  }

  /** The log nodes whose {@link Saturation} holds. */
  public List<Member> saturated() {
    long now = around.ticks().now();
    return withRole(Role.LOG).stream().filter(node -> node.saturation.holds(now)).toList();
  }

  public boolean isSelf(Member member) {
    return member.id().equals(self.id());
  }

  /** Returns the node if the heartbeat is from its current process, in its current session. */
  public @Nullable Member onHeartbeat(Heartbeat heartbeat) {
    NodeInfo node = heartbeat.node();
    Member member = members.get(node.id());
    Member.Incarnation process = member == null ? null : member.process;
    if (member != null && process != null && process.id == heartbeat.incarnation()) {
      return process.session.equals(heartbeat.session())
          ? update(member, process, heartbeat)
          : null;
    }
    if (member != null && isImpostor(member, node)) {
      return null;
    }
    ControlMessage.Offer offer = offers.get(node.id());
    if (offer == null || offer.incarnation() != heartbeat.incarnation()) {
      offer =
          new ControlMessage.Offer(
              heartbeat.incarnation(), new Session(writer.epoch(), ++sessions));
      offers.put(node.id(), offer);
    }
    if (!offer.session().equals(heartbeat.session())) {
      around.link().send(node.address(), offer);
      return null;
    }
    offers.remove(node.id());
    return adopt(heartbeat);
  }

  public void setDrained(Member member, boolean drained, Runnable onCommitted) {
    LOG.info("{} node {}", drained ? "draining" : "undraining", member.id());
    member.record = member.record.withDrained(drained);
    writer.write(member.record, onCommitted);
    onChange.accept(member);
  }

  /** Leaves a node out of listings until it is heard from again, and then as a new one. */
  public void forget(Member member, Runnable onCommitted) {
    member.forgotten = true;
    member.process = null;
    around.liveness().forget(member.id());
    writer.write(new Change.Forgotten(member.id()), onCommitted);
  }

  /** Brings each node's presence in line with what has been heard. */
  public void review() {
    members.values().forEach(this::review);
  }

  /** Call once a second. A silent log counts against a storage node only while the log is well. */
  public void reviewLogContact(boolean logWell) {
    for (Member node : withRole(Role.STORAGE)) {
      if (!node.storage.logSilent()) {
        node.secondsCutOff = 0;
      } else if (!cutOff(node)) {
        node.secondsCutOff = logWell ? node.secondsCutOff + 1 : 0;
      }
    }
  }

  private static boolean cutOff(Member member) {
    return member.secondsCutOff >= CUT_OFF_SECONDS;
  }

  public void review(Member member) {
    if (!member.down() && !isSelf(member)) {
      if (!around.liveness().alive(member.id())) {
        markDown(member, "it is silent or refuses connections");
      } else if (deaf(member)
          && ticksOutOfStep(member) > around.liveness().leniencyTicks(member.id())) {
        markDown(member, "it does not hear the controller");
      } else if (cutOff(member)) {
        markDown(member, "it cannot reach the log");
      } else if (member.unreachable) {
        markDown(member, "the gateways cannot reach it");
      }
    }
  }

  /** Two live processes with one id would take turns for ever, so the first keeps its place. */
  private boolean isImpostor(Member member, NodeInfo node) {
    Member.Incarnation process = member.process;
    boolean taken =
        isSelf(member)
            || member.role() != node.role()
            || (member.up()
                && process != null
                && !member.address().equals(node.address())
                && around.ticks().since(process.lastInStepAt) <= around.liveness().patience());
    if (taken && around.ticks().every(Ticks.PER_SECOND)) {
      LOG.warn("ignoring {}: its id belongs to {}", node, member.record.info());
    }
    return taken;
  }

  private Member adopt(Heartbeat heartbeat) {
    Member earlier = members.get(heartbeat.node().id());
    if (earlier != null && earlier.forgotten) {
      lookForFence(heartbeat.node());
    }
    Member member = enrol(heartbeat.node());
    if (member.up()) {
      markDown(member, "it has restarted");
    }
    Feed shared = member.role() == Role.GATEWAY ? routes : null;
    member.process = new Member.Incarnation(heartbeat.incarnation(), heartbeat.session(), shared);
    member.process.lastInStepAt = around.ticks().now();
    return update(member, member.process, heartbeat);
  }

  /** A forgotten process may be fenced. Once it is refused, it looks for itself and ends. */
  private void lookForFence(NodeInfo node) {
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> NodeDirectory.newest(around.context().store(), node),
            newest -> newest.ifPresent(around.context().peers()::learn),
            failure -> LOG.warn("cannot look up node {}: {}", node.id(), failure.toString()));
  }

  private Member update(Member member, Member.Incarnation process, Heartbeat heartbeat) {
    if (heartbeat.received() > process.cursor.received() || !process.cursor.waiting()) {
      process.lastInStepAt = around.ticks().now();
    }
    process.cursor.acknowledge(heartbeat.received());
    process.ready = heartbeat.ready();
    if (heartbeat.leaving() && !process.leaving) {
      LOG.info("node {} is stopping", member.id());
      process.leaving = true;
      onChange.accept(member);
    }
    if (!member.up() && !deaf(member) && !cutOff(member) && !member.unreachable) {
      LOG.info("{} node {} is up at {}", member.role().label(), member.id(), member.address());
      setPresence(member, Presence.UP);
    }
    return member;
  }

  private long ticksOutOfStep(Member member) {
    long since = member.process == null ? member.presenceChangedAt : member.process.lastInStepAt;
    return around.ticks().since(since);
  }

  private boolean deaf(Member member) {
    // A silent node takes in nothing either, and is owed the whole failure timeout.
    return ticksOutOfStep(member) > Math.max(DEAF_TICKS, around.liveness().patience());
  }

  private void markDown(Member member, String cause) {
    LOG.warn("{} node {} is down: {}", member.role().label(), member.id(), cause);
    setPresence(member, Presence.DOWN);
  }

  private void setPresence(Member member, Presence presence) {
    member.presence = presence;
    member.presenceChangedAt = around.ticks().now();
    onChange.accept(member);
  }

  private Member enrol(NodeInfo node) {
    Member member = members.get(node.id());
    if (member == null) {
      int last = withRole(node.role()).stream().mapToInt(it -> it.record.number()).max().orElse(-1);
      member = add(new NodeRecord(node, last + 1, false, 0));
    } else if (member.record.info().equals(node) && !member.forgotten) {
      return member;
    }
    member.record =
        member.record.withInfo(node).withDrained(member.record.drained() && !member.forgotten);
    member.forgotten = false;
    writer.write(member.record, () -> {});
    return member;
  }

  private Member add(NodeRecord record) {
    Member member = new Member(record);
    member.presenceChangedAt = around.ticks().now();
    members.put(member.id(), member);
    withRole(member.role()).add(member);
    return member;
  }
}
