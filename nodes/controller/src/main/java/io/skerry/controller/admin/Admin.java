package io.skerry.controller.admin;

import static io.skerry.controller.cluster.Refusals.conflict;
import static io.skerry.controller.cluster.Refusals.unknown;
import static io.skerry.controller.cluster.Refusals.unknownRegion;
import static java.util.stream.Collectors.joining;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Surveys;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.placement.Moves;
import io.skerry.controller.placement.Placer;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.DeleteKeeper;
import io.skerry.controller.settings.RetentionKeeper;
import io.skerry.controller.settings.SettingsKeeper;
import io.skerry.controller.splits.Splitter;
import io.skerry.controller.state.Change;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Carries out operators' requests, each once however often the gateway repeats it. */
public final class Admin {
  private static final int MAX_WAITING = 8192;
  private static final int MAX_FLUSHES = 64;
  private static final int REMEMBERED_ANSWERS = 8192;
  private static final int AILMENTS_TOLD = 3;
  private static final int TIMEOUT_SECONDS = 600;

  private record Waiting(Address gateway, long startedAt) {}

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;
  private final Surveys surveys;
  private final Views views;
  private final SettingsKeeper settings;
  private final RetentionKeeper retention;
  private final Splitter splitter;
  private final DeleteKeeper deletes;
  private final ChangeOrder order;
  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
  private final SequencedMap<Long, AdminReply> answered = new LinkedHashMap<>();
  private final Map<Long, Member> drains = new LinkedHashMap<>();
  private final Map<Long, FlushAll> flushes = new LinkedHashMap<>();
  private final FlushNotes flushNotes;
  private final List<Long> regionListings = new ArrayList<>();
  private boolean surveying;

  public Admin(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      Moves moves,
      Surveys surveys,
      Views views,
      SettingsKeeper settings,
      RetentionKeeper retention,
      Splitter splitter,
      DeleteKeeper deletes) {
    this.around = around;
    flushNotes = new FlushNotes(around);
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
    this.surveys = surveys;
    this.views = views;
    this.deletes = deletes;
    this.retention = retention;
    this.splitter = splitter;
    this.settings = settings;
    order =
        new ChangeOrder(
            around, new ConflictingChanges(around, settings), this::isController, this::start);
  }

  private boolean isController(Address address) {
    return roster.withRole(Role.CONTROLLER).stream()
        .anyMatch(node -> node.address().equals(address));
  }

  /** Settings that are unusable already may need several changes to be mended. */
  private ClusterSettings checked(ClusterSettings before, ClusterSettings after) {
    Optional<String> objection = around.settingsCheck().objection(after);
    if (objection.isPresent() && around.settingsCheck().objection(before).isEmpty()) {
      throw new SettingsKeeper.Refusal("the change was not made, since " + objection.get());
    }
    return after;
  }

  public void onCall(Address gateway, ControlMessage.Call call) {
    long id = call.id();
    AdminRequest.Effect effect = call.request().effect();
    AdminReply earlier = answered.get(id);
    if (earlier != null) {
      around.link().send(gateway, new ControlMessage.Answer(id, earlier));
    } else if (waiting.containsKey(id)) {
      around.link().send(gateway, new ControlMessage.Working(id));
    } else if (waiting.size() + order.size() >= MAX_WAITING) {
      around.link().send(gateway, new ControlMessage.Answer(id, busy(MAX_WAITING + " requests")));
    } else if (effect == AdminRequest.Effect.NONE) {
      start(gateway, call);
    } else if (effect == AdminRequest.Effect.PLACEMENT || settings.claimed()) {
      order.enter(gateway, call);
    } else {
      // A place counts only once no earlier controller can write. The gateway will ask again.
      settings
          .claimFailure()
          .ifPresent(failed -> around.link().send(gateway, new ControlMessage.Answer(id, failed)));
    }
  }

  public void onConfirmed(ControlMessage.Confirmed answer) {
    order.onConfirmed(answer);
  }

  public void tick() {
    order.advance();
    List.copyOf(flushes.values()).forEach(FlushAll::tick);
    if (!drains.isEmpty()) {
      Topics topics = views.topics();
      new LinkedHashMap<>(drains).forEach((id, node) -> checkDrain(id, node, topics));
    }
    while (!waiting.isEmpty()) {
      Map.Entry<Long, Waiting> oldest = waiting.entrySet().iterator().next();
      if (around.ticks().since(oldest.getValue().startedAt) < TIMEOUT_SECONDS * Ticks.PER_SECOND) {
        break;
      }
      FlushAll flush = flushes.get(oldest.getKey());
      String detail =
          flush == null
              ? "it goes on"
                  + deletes.awaitedBy(oldest.getKey()).map(", and waits for "::concat).orElse("")
              : "regions such as " + flush.laggards() + " lag";
      answer(
          oldest.getKey(),
          new Failed(Failed.Kind.TIMED_OUT, "not done after " + TIMEOUT_SECONDS + " s; " + detail));
    }
  }

  /** The gateways will ask the next controller. */
  public void stop() {
    flushes.values().forEach(FlushAll::cancel);
  }

  private void start(Address gateway, ControlMessage.Call call) {
    waiting.put(call.id(), new Waiting(gateway, around.ticks().now()));
    begin(call);
  }

  private void begin(ControlMessage.Call call) {
    long id = call.id();
    switch (call.request()) {
      case AdminRequest.ListNodes() -> answer(id, views.listNodes());
      case AdminRequest.ListTopics() -> answer(id, views.listTopics());
      case AdminRequest.ListMoves() -> answer(id, new AdminReply.Moves(moves.views()));
      case AdminRequest.ListProblems() -> answer(id, views.listProblems());
      case AdminRequest.ListRegions() -> {
        regionListings.add(id);
        listRegions();
      }
      case AdminRequest.Move(int region, String to) -> move(id, region, to);
      case AdminRequest.Split(int region) -> splitter.split(id, region, reply -> answer(id, reply));
      case AdminRequest.Drain(String node) -> setDrained(id, node, true);
      case AdminRequest.Undrain(String node) -> setDrained(id, node, false);
      case AdminRequest.Forget(String node) -> forget(id, node);
      case AdminRequest.Configure(String name, byte[] value) ->
          settings.storeAndSpread(
              call, old -> checked(old, old.withCoded(name, value)), reply -> answer(id, reply));
      case AdminRequest.Unset(String name) ->
          settings.storeAndSpread(
              call, old -> checked(old, old.without(name)), reply -> answer(id, reply));
      case AdminRequest.ChangeRetention change -> {
        if (!retention.change(call, change, reply -> answer(id, reply))) {
          // This controller has only just taken over. The gateway will ask again.
          waiting.remove(id);
        }
      }
      case AdminRequest.HoldRollups hold ->
          retention.holds().change(call, hold, reply -> answer(id, reply));
      case AdminRequest.Delete delete -> deletes.delete(call, delete, reply -> answer(id, reply));
      case AdminRequest.AuditDelete(AdminRequest.Delete delete) ->
          deletes.delete(call, delete, reply -> answer(id, reply));
      case AdminRequest.Purge() -> deletes.purge(call, reply -> answer(id, reply));
      case AdminRequest.ListDeletes() -> answer(id, deletes.list());
      case AdminRequest.FlushAll(boolean listManifests) -> {
        if (!regions.layoutLoaded()) {
          // Until then this controller may not know every region. The gateway will ask again.
          waiting.remove(id);
        } else if (flushes.size() >= MAX_FLUSHES) {
          answer(id, busy(MAX_FLUSHES + " flushes"));
        } else {
          flushes.put(
              id,
              new FlushAll(
                  around,
                  regions,
                  flushNotes,
                  keys ->
                      answer(
                          id,
                          listManifests ? new AdminReply.Flushed(keys) : new AdminReply.Done())));
        }
      }
    }
  }

  /** Requests that come during a survey share the next one, so each sees figures from after it. */
  private void listRegions() {
    if (surveying || regionListings.isEmpty()) {
      return;
    }
    surveying = true;
    List<Long> ids = List.copyOf(regionListings);
    regionListings.clear();
    surveys.ask(
        roster.withRole(Role.STORAGE),
        () -> {
          surveying = false;
          AdminReply listing = views.listRegions();
          ids.forEach(id -> answer(id, listing));
          listRegions();
        });
  }

  private void move(long id, int regionId, String to) {
    if (regionId >= regions.layout().idLimit() && !regions.layoutLoaded()) {
      waiting.remove(id);
      return;
    } else if (!regions.layout().isLive(regionId)) {
      answer(id, unknownRegion(regions.layout(), regionId));
      return;
    }
    Region region = regions.get(regionId);
    Member target = to.isEmpty() ? chooseTarget(region) : roster.find(to);
    Change.Move running = region.placement.move().orElse(null);
    if (running != null && running.callId() == id) {
      moves.await(region, reply -> answer(id, reply));
    } else if (running != null) {
      answer(id, conflict("region " + regionId + " is already moving to " + running.target()));
    } else if (target == null && to.isEmpty()) {
      if (roster.withRole(Role.STORAGE).stream().anyMatch(Admin::undecided)) {
        waiting.remove(id);
      } else {
        answer(id, conflict("no other storage node can take region " + regionId));
      }
    } else if (target == null || target.role() != Role.STORAGE) {
      answer(id, conflict("there is no storage node " + to));
    } else if (undecided(target) || (!region.atRest() && undecided(region))) {
      // This controller has only just taken over. The gateway will ask again.
      waiting.remove(id);
    } else if (target.up() && !target.ailment().isEmpty()) {
      answer(id, conflict(target.ailment()));
    } else if (!target.usable()) {
      answer(
          id,
          conflict(to + " is not up: it is " + (target.down() ? "down" : "drained or stopping")));
    } else if (!region.atRest()) {
      answer(id, conflict("region " + regionId + " has no leader to move it from yet"));
    } else if (target.equals(region.holder)) {
      release(region);
      answer(id, new AdminReply.Moved(region.epoch, 0, target.id()));
    } else {
      moves.start(region, target, Change.Reason.OPERATOR, id);
      moves.await(region, reply -> answer(id, reply));
    }
  }

  private @Nullable Member chooseTarget(Region region) {
    String leader = region.placement.leader();
    return leader.isEmpty()
        ? null
        : new Placer(roster, around, regions.all().size())
            .targetFor(region, node -> !node.id().equals(leader));
  }

  /** An operator lifts a hold by moving the region to the node that already leads it. */
  private void release(Region region) {
    if (region.held) {
      region.crashes = null;
      regions.touch(region);
    }
  }

  private boolean undecided(Region region) {
    Member leader = roster.find(region.placement.leader());
    return leader != null && undecided(leader);
  }

  private static boolean undecided(Member node) {
    return !node.down()
        && (node.process == null || (node.role() == Role.STORAGE && !node.process.reported()));
  }

  private void setDrained(long id, String name, boolean drained) {
    Member node = roster.find(name);
    if (node == null || node.forgotten) {
      answer(id, unknown("there is no node " + name));
    } else if (node.role() != Role.STORAGE && node.role() != Role.LOG) {
      answer(id, conflict(name + " is a " + node.role().label() + " and holds nothing to drain"));
    } else if (!drained) {
      roster.setDrained(node, false, () -> answer(id, new AdminReply.Done()));
    } else {
      drain(id, node);
    }
  }

  private void drain(long id, Member node) {
    int needed = node.role() == Role.LOG ? ClusterSpec.REPLICAS : 1;
    List<Member> others =
        roster.withRole(node.role()).stream().filter(other -> !other.equals(node)).toList();
    long takers = others.stream().filter(Member::usable).count();
    List<Member> full = fullTakers(node, views.topics());
    if (takers >= needed && !full.isEmpty()) {
      answer(id, conflict("draining " + node.id() + " " + needsRoom(full)));
    } else if (takers >= needed || views.empty(node, views.topics())) {
      roster.setDrained(node, true, () -> drains.put(id, node));
    } else if (!views.knowsWhatItHolds(node, views.topics())) {
      awaitTopics(id);
    } else if (others.stream().anyMatch(Admin::undecided)) {
      // This controller has only just taken over. The gateway will ask again.
      waiting.remove(id);
    } else {
      String ailments =
          others.stream()
              .filter(other -> other.up() && !other.usable() && !other.ailment().isEmpty())
              .limit(AILMENTS_TOLD)
              .map(other -> "; " + other.ailment())
              .collect(joining());
      answer(
          id,
          conflict(
              "draining %s needs %s other %s node(s) up and not drained, and there are %s%s"
                  .formatted(node.id(), needed, node.role().label(), takers, ailments)));
    }
  }

  /** The nodes that could take one of a log node's replicas, if every one of them is full. */
  private List<Member> fullTakers(Member node, Topics topics) {
    List<Member> usable = roster.usable(Role.LOG);
    return topics
        .ids()
        .filter(topic -> topics.voters(topic).contains(node.id()))
        .mapToObj(
            topic ->
                usable.stream()
                    .filter(other -> !topics.voters(topic).contains(other.id()))
                    .toList())
        .filter(takers -> !takers.isEmpty() && takers.stream().allMatch(other -> other.lowOnDisk))
        .findFirst()
        .orElse(List.of());
  }

  private static String needsRoom(List<Member> full) {
    return "needs a log node with room, and under two --disk-reserves are free on the disk of "
        + full.stream().limit(AILMENTS_TOLD).map(Member::id).collect(joining(" and "));
  }

  private void forget(long id, String name) {
    Member node = roster.find(name);
    if (node == null) {
      answer(id, unknown("there is no node " + name));
    } else if (!node.down()) {
      answer(id, conflict(name + " is not down"));
    } else if (!views.knowsWhatItHolds(node, views.topics())) {
      awaitTopics(id);
    } else if (!views.empty(node, views.topics())) {
      answer(id, conflict(name + " still has regions or replicas that no other node has taken"));
    } else {
      roster.forget(node, () -> answer(id, new AdminReply.Done()));
    }
  }

  private void awaitTopics(long id) {
    if (views.topics().anyBlocked()) {
      answer(id, new Failed(Failed.Kind.UNAVAILABLE, "no replica of some log topic answers"));
    } else {
      // This controller has only just taken over. The gateway will ask again.
      waiting.remove(id);
    }
  }

  private void checkDrain(long id, Member node, Topics topics) {
    boolean known = node.role() != Role.LOG || (topics.allLed() && !splitter.mayName(node));
    if (!node.record.drained()) {
      answer(id, conflict(node.id() + " was undrained before it was empty"));
    } else if (known && views.empty(node, topics)) {
      answer(id, new AdminReply.Done());
    } else if (node.role() == Role.LOG) {
      List<Member> full = fullTakers(node, topics);
      long patience = Ticks.of(around.settings().replaceLogAfter());
      if (!full.isEmpty()
          && full.stream().allMatch(it -> around.ticks().since(it.lowOnDiskSince) > patience)) {
        answer(id, conflict("the drain of " + node.id() + " goes on, but " + needsRoom(full)));
      }
    }
  }

  private void answer(long id, AdminReply reply) {
    drains.remove(id);
    splitter.forget(id);
    deletes.forget(id);
    FlushAll flush = flushes.remove(id);
    if (flush != null) {
      flush.cancel();
    }
    Waiting call = waiting.remove(id);
    if (call == null) {
      return;
    }
    around.link().send(call.gateway, new ControlMessage.Answer(id, reply));
    if (reply instanceof AdminReply.Done
        || reply instanceof AdminReply.Moved
        || reply instanceof AdminReply.Split
        || reply instanceof Failed) {
      answered.put(id, reply);
      if (answered.size() > REMEMBERED_ANSWERS) {
        answered.pollFirstEntry();
      }
    }
  }

  private static AdminReply busy(String what) {
    return new Failed(Failed.Kind.UNAVAILABLE, "the controller is already working on " + what);
  }
}
