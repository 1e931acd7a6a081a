package io.skerry.controller.splits;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Refusals;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Surveys;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.SettingsKeeper;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each split from its record in the cluster's settings to its end. It keeps no state that
 * matters, so any controller can go on with it, and a split is never undone.
 *
 * <ol>
 *   <li>The record gives the children their ids, and adds a topic if they need one.
 *   <li>The children are placed on the parent's node, and open empty.
 *   <li>The parent's leader is asked to seal it. Storage nodes and gateways do the rest.
 *   <li>Once the log shows each child's first checkpoint, the parent is retired.
 * </ol>
 */
public final class Splitter {
  /** The children of this many splits fit in one topic, so one change never needs two new ones. */
  static final int MAX_UNFINISHED = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** When and why this controller began a split. */
  private record Start(long wallMillis, String reason) {}

  private record Waiter(int region, Consumer<AdminReply> onDone) {}

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final SettingsKeeper settings;
  private final Surveys surveys;
  private final Supplier<Topics> topics;
  private final Consumer<AdminReply.MoveView> history;
  private final Metrics.Counter finishedSplits;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private final Map<Integer, Start> starts = new HashMap<>();
  private final List<Region> unplaced = new ArrayList<>();

  /** The regions whose checkpoint the log is being asked for. */
  private final Map<Integer, Log.Call> asking = new TreeMap<>();

  /** The children whose first checkpoint, with their parent's data, the log has shown. */
  private final Set<Integer> inherited = new HashSet<>();

  /** The founders that each split on its way to the settings would give a new topic. */
  private final List<List<String>> proposedFounders = new ArrayList<>();

  private long settingsVersion = -1;
  private int storing;
  private boolean stopped;

  public Splitter(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      SettingsKeeper settings,
      Surveys surveys,
      Supplier<Topics> topics,
      Consumer<AdminReply.MoveView> history) {
    this.history = history;
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.settings = settings;
    this.surveys = surveys;
    this.topics = topics;
    finishedSplits = around.metrics().counter("skerry_controller_splits_total", "Finished splits");
  }

  /** Answers an operator once the region is split. The settings must have been loaded. */
  public void split(long callId, int region, Consumer<AdminReply> onDone) {
    catchUp();
    RegionLayout layout = regions.layout();
    if (layout.isRetired(region) && !layout.splits().calls().contains(callId)) {
      int child = layout.firstChild(region);
      onDone.accept(
          Refusals.conflict(
              "region %d is already split into %d and %d".formatted(region, child, child + 1)));
    } else if (layout.firstChild(region) != RegionLayout.UNSPLIT) {
      waiters.put(callId, new Waiter(region, onDone));
    } else if (!layout.isLive(region)) {
      onDone.accept(Refusals.unknownRegion(layout, region));
    } else {
      Member leader = regions.get(region).holder;
      surveys.ask(
          leader == null ? List.of() : List.of(leader),
          () -> beginFor(callId, regions.get(region), onDone));
    }
  }

  /** Stops waiting to answer a call that has timed out. Its split goes on. */
  public void forget(long callId) {
    waiters.remove(callId);
  }

  /** Whether a split that is being stored may name the node as a founder. */
  public boolean mayName(Member node) {
    return proposedFounders.stream().anyMatch(founders -> founders.contains(node.id()));
  }

  /** Whether the layout is up to date, with no change to it on its way. */
  boolean settled() {
    return settings.loaded() && storing == 0;
  }

  /** Why the region cannot be split now; empty if it can. */
  String obstacle(Region region) {
    RegionLayout layout = regions.layout();
    if (layout.firstChild(region.id) != RegionLayout.UNSPLIT) {
      return "it is being split already";
    } else if (!layout.parent(region.id).stream().allMatch(layout::isRetired)) {
      return "the split that made it has not finished";
    } else if (!layout.range(region.id).divisible()) {
      return "its range of the hash cannot be halved again";
    } else if (region.held) {
      return "it is held";
    } else if (!region.served()) {
      return "it has no leader";
    } else if (SplitPolicy.hasHotKey(region)) {
      return SplitPolicy.hotKeyCause(region);
    }
    return "";
  }

  /** Begins to split regions that have no {@link #obstacle}. */
  void begin(List<Region> parents, String reason) {
    begin(parents, reason, UnaryOperator.identity(), _ -> {});
  }

  public void tick(boolean founded) {
    catchUp();
    if (founded) {
      unplaced.removeIf(this::place);
    }
    List<Integer> finished = new ArrayList<>();
    for (int parent : regions.layout().splits().unfinished()) {
      if (advance(regions.get(parent), regions.layout().firstChild(parent))) {
        finished.add(parent);
      }
    }
    if (!finished.isEmpty() && storing == 0) {
      store(
          splits -> splits.finishing(finished),
          reply -> {
            if (reply instanceof AdminReply.Done) {
              LOG.info("regions {} are split", finished);
              finishedSplits.add(finished.size());
              finished.forEach(this::remember);
            }
          });
    }
    answerWaiters();
  }

  private void remember(int parent) {
    long nowMillis = around.loop().wallMillis();
    Start start =
        Objects.requireNonNullElse(
            starts.remove(parent), new Start(nowMillis, "an earlier controller began it"));
    int child = regions.layout().firstChild(parent);
    String node = regions.get(child).placement.leader();
    history.accept(
        new AdminReply.MoveView(
            parent,
            node,
            node,
            "split",
            "done",
            start.wallMillis,
            Math.max(0, nowMillis - start.wallMillis),
            0,
            "into %d and %d, since %s".formatted(child, child + 1, start.reason)));
  }

  public void stop() {
    stopped = true;
    asking.values().forEach(Log.Call::cancel);
  }

  private void beginFor(long callId, Region region, Consumer<AdminReply> onDone) {
    boolean begun = regions.layout().firstChild(region.id) != RegionLayout.UNSPLIT;
    SplitPolicy.judgeHeat(region, roster, regions.all().size(), around.ticks().now());
    String obstacle = begun ? "" : obstacle(region);
    if (!obstacle.isEmpty()) {
      onDone.accept(Refusals.conflict("region " + region.id + " cannot be split: " + obstacle));
      return;
    }
    begin(
        List.of(region),
        "an operator asked",
        splits -> splits.withCall(callId),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            waiters.put(callId, new Waiter(region.id, onDone));
          } else {
            onDone.accept(reply);
          }
        });
  }

  private void begin(
      List<Region> parents,
      String reason,
      UnaryOperator<Splits> note,
      Consumer<AdminReply> onStored) {
    List<Integer> ids = parents.stream().map(region -> region.id).toList();
    List<String> founders = chooseFounders();
    proposedFounders.add(founders);
    ClusterSpec cluster = around.cluster();
    LOG.info("splitting regions {}, since {}", ids, reason);
    ids.forEach(id -> starts.put(id, new Start(around.loop().wallMillis(), reason)));
    // A split may found a topic, so the log must answer first. If the log nodes ran on disks that
    // were rolled back, the new topic would be lost when an operator put the right disks back.
    storing++;
    around
        .log()
        .confirm(
            new int[] {cluster.controlRegion()},
            _ -> {
              storing--;
              if (!stopped) {
                var named = new AtomicBoolean();
                store(
                    splits -> {
                      var layout = new RegionLayout(cluster, splits);
                      Splits begun = beginning(layout, ids, founders);
                      named.compareAndSet(
                          false, new RegionLayout(cluster, begun).topics() > layout.topics());
                      return note.apply(begun);
                    },
                    reply -> {
                      if (reply instanceof Failed && named.get()) {
                        shutOut(founders);
                      } else {
                        proposedFounders.remove(founders);
                      }
                      onStored.accept(reply);
                    });
              }
            });
  }

  /** A put that named the founders may yet land, until some later version is stored. */
  private void shutOut(List<String> founders) {
    long mark = around.loop().random().nextLong();
    around
        .loop()
        .after(
            RETRY,
            () ->
                store(
                    splits -> splits.withCall(mark),
                    reply -> {
                      if (reply instanceof Failed) {
                        shutOut(founders);
                      } else {
                        proposedFounders.remove(founders);
                      }
                    }));
  }

  /** Adds splits to the stored layout. A retry may find some there already, and skips those. */
  private Splits beginning(RegionLayout layout, List<Integer> wanted, List<String> founders) {
    List<Integer> ids =
        wanted.stream().filter(id -> layout.firstChild(id) == RegionLayout.UNSPLIT).toList();
    boolean needsTopic =
        layout.cluster().topicOf(layout.idLimit() - 1 + 2 * ids.size()) >= layout.topics();
    if (layout.splits().unfinished().size() + ids.size() > MAX_UNFINISHED) {
      throw new SettingsKeeper.Refusal(
          Failed.Kind.CONFLICT, MAX_UNFINISHED + " splits are under way; try again later");
    } else if (needsTopic && founders.size() < ClusterSpec.REPLICAS) {
      throw new SettingsKeeper.Refusal(
          Failed.Kind.CONFLICT,
          "the new regions need a new topic, and so three log nodes that are up");
    }
    Splits begun = layout.splits().beginning(ids, needsTopic ? List.of(founders) : List.of());
    return ids.stream()
        .map(layout::range)
        .filter(range -> range.contains(0))
        .map(range -> begun.withSpread(range.partitionsEnd()))
        .findAny()
        .orElse(begun);
  }

  /** Log nodes for the next topic: with room, in the most zones, and with the fewest replicas. */
  private List<String> chooseFounders() {
    Topics now = topics.get();
    List<Member> candidates = new ArrayList<>(roster.usable(Role.LOG));
    List<Member> chosen = new ArrayList<>();
    while (chosen.size() < ClusterSpec.REPLICAS && !candidates.isEmpty()) {
      chosen.add(
          Collections.min(
              candidates,
              Comparator.comparing(Member::cannotTakeReplica)
                  .thenComparingLong(node -> now.crowding(chosen, node))
                  .thenComparingInt(now::replicasOn)));
      candidates.remove(chosen.getLast());
    }
    return chosen.stream().map(Member::id).toList();
  }

  private void store(UnaryOperator<Splits> change, Consumer<AdminReply> onStored) {
    storing++;
    settings.store(
        stored -> stored.with(Splits.SETTING, change.apply(stored.get(Splits.SETTING))),
        reply -> {
          storing--;
          catchUp();
          roster.all().stream()
              .filter(Member::up)
              .filter(node -> !roster.isSelf(node))
              .forEach(settings::sendIfBehind);
          onStored.accept(reply);
        });
  }

  private void catchUp() {
    ClusterSettings current = settings.current();
    if (current.version() != settingsVersion) {
      settingsVersion = current.version();
      regions.adopt(RegionLayout.of(around.cluster(), current));
      unplaced.clear();
      regions.all().stream()
          .filter(region -> region.placement.leader().isEmpty())
          .forEach(unplaced::add);
      inherited.removeIf(
          child -> regions.layout().parent(child).stream().allMatch(regions.layout()::isRetired));
    }
    if (settings.loaded()) {
      regions.onLayoutLoaded();
    }
  }

  /**
   * Gives a child to its parent's node if that is usable, since it has the files in its cache.
   * Returns whether the region has a leader now.
   */
  private boolean place(Region region) {
    if (!region.placement.leader().isEmpty()) {
      return true;
    } else if (!topics.get().takesRegions(around.cluster().topicOf(region.id))) {
      return false;
    }
    Optional<Member> node =
        regions.layout().parent(region.id).stream()
            .mapToObj(parent -> regions.get(parent).holder)
            .filter(Objects::nonNull)
            .filter(Member::usable)
            .findAny()
            .or(
                () ->
                    roster.usable(Role.STORAGE).stream()
                        .min(Comparator.comparingInt(each -> each.leads.size())));
    node.ifPresent(leader -> regions.place(region, region.placement.ledBy(leader.id())));
    regions.layout().parent(region.id).stream()
        .mapToObj(parent -> regions.get(parent).home)
        .filter(Objects::nonNull)
        .forEach(home -> regions.keepHome(region, home));
    return node.isPresent();
  }

  /**
   * Keeps the balancer off the three regions, and has the parent sealed once its children are
   * served. Returns whether both children have the parent's data.
   */
  private boolean advance(Region parent, int firstChild) {
    List<Region> children = List.of(regions.get(firstChild), regions.get(firstChild + 1));
    long restUntil = around.ticks().now() + Ticks.PER_SECOND;
    parent.restUntil = restUntil;
    children.forEach(child -> child.restUntil = restUntil);

    Member leader = parent.holder;
    if (leader != null && leader.process != null && children.stream().allMatch(Region::served)) {
      around
          .link()
          .send(leader.address(), new ControlMessage.Seal(leader.process.session, parent.id));
    }
    ask(parent.id, checkpoint -> parent.unsealed = !checkpoint.sealed());
    children.stream().filter(child -> !inherited.contains(child.id)).forEach(this::askIfInherited);
    return children.stream().allMatch(child -> inherited.contains(child.id));
  }

  private void askIfInherited(Region child) {
    ask(
        child.id,
        checkpoint -> {
          if (checkpoint.version() > 0) {
            inherited.add(child.id);
          }
        });
  }

  private void ask(int region, Consumer<Checkpoint> onAnswer) {
    asking.computeIfAbsent(
        region,
        _ ->
            around
                .log()
                .describe(
                    region,
                    state -> {
                      asking.remove(region);
                      onAnswer.accept(state.checkpoint());
                    }));
  }

  private void answerWaiters() {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (regions.layout().isRetired(waiter.region)) {
        int child = regions.layout().firstChild(waiter.region);
        waiters.values().remove(waiter);
        waiter.onDone.accept(new AdminReply.Split(List.of(child, child + 1)));
      }
    }
  }
}
