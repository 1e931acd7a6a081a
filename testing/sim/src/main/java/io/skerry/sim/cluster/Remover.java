package io.skerry.sim.cluster;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.logclient.Baseline;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.sim.history.Batch;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Removal;
import io.skerry.sim.history.Write;
import io.skerry.sim.promises.PointsGoOnlyWhenAsked;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An operator who deletes points and changes retention, while clocks jump by years. The points at
 * stake have metrics and a history of their own, and share their files with those of the {@link
 * Clients}, which no change covers.
 */
public final class Remover {
  private static final Duration LONG_PERIOD = Duration.ofDays(10);
  private static final Duration SHORT_PERIOD = Duration.ofDays(5);
  private static final Duration RULE_PERIOD = Duration.ofDays(1);
  private static final List<Duration> AGES =
      List.of(Duration.ZERO, Duration.ofDays(2), Duration.ofDays(7));
  private static final Selector RULE = Selector.of(List.of(Matcher.metric("r_a")));

  private static final String CUSTOMER = "0x7Qz9Lw4";

  private final SimCluster cluster;
  private final SimWorld world;
  private final Operator operator;
  private final Fleet fleet;
  private final History history;
  private final Writers writers;
  private final Readers readers;
  private final List<Removal> removals = new ArrayList<>();
  private final Map<Removal, Deletion> deletions = new HashMap<>();
  private final List<Removal> shortenings = new ArrayList<>();

  /** If not, the grace period is so short that expired points leave the files during the run. */
  private final boolean recoverable;

  private Optional<Long> answeredPeriod = Optional.empty();
  private boolean changingPeriod;
  private long restoredNanos;
  private List<Deletes.Delete> restoredDeletes = List.of();

  /** Gives the cluster its retention, as {@code init} would. */
  public Remover(SimCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.world();
    fleet = new Fleet(cluster);
    history = new History(cluster.shape().ranges());
    writers = new Writers(cluster, fleet);
    readers = new Readers(cluster, fleet, "r_.*", history);
    recoverable = world.chance(0.5);
    Retention first = Retention.KEEP_ALL.withPolicy(new Policy(LONG_PERIOD.toMillis(), List.of()));
    try {
      SettingsStore.update(
          world.store(),
          none -> none.with(Retention.SETTING, recoverable ? first : first.withGrace(1_000)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Works for as long as the operator does. */
  public void start() {
    startWriting();
    operator.repeat(3_000, () -> operator.call(anyChange(), _ -> {}));
    operator.repeat(1_500, this::deleteOnce);
    operator.repeat(6_000, () -> operator.call(new AdminRequest.Purge(), _ -> {}));
    operator.repeat(5_000, this::jumpClocks);
  }

  /** Only writes and reads the points at stake, for as long as the operator works. */
  public void startWriting() {
    operator.repeat(200, this::write);
    operator.repeat(600, () -> readers.read(everyRegion(), true, _ -> {}));
  }

  /**
   * Repeats a delete until it is answered. No copy of it may take a point that is written later.
   */
  public void deleteInsisting(ImpatientCaller caller) {
    long key = world.chance(0.5) ? world.random().nextLong() | 1 : 0;
    delete(
        (plain, onDone) -> {
          var request = new AdminRequest.Delete(plain.deletion(), plain.reach(), key);
          caller.insist(
              request,
              request,
              _ -> {
                onDone.run();
                deliverLate(plain, () -> {});
              });
        });
  }

  /**
   * Sets the period, unless that is under way. A call that is given up is repeated or undone, and
   * from then on the stored period must be that of the call which succeeded.
   */
  public void changePeriodInsisting(ImpatientCaller caller) {
    if (changingPeriod) {
      return;
    }
    changingPeriod = true;
    checkPeriod();
    answeredPeriod = Optional.empty();
    caller.insist(
        world.chance(0.7) ? shorten() : lengthen(),
        world.chance(0.3) ? shorten() : lengthen(),
        request -> {
          changingPeriod = false;
          answeredPeriod = ((AdminRequest.ChangeRetention) request).change().periodMillis();
        });
  }

  /** Fails if the period has changed since a change of it was answered. */
  public void checkPeriod() {
    try {
      long stored =
          SettingsStore.load(world.store()).get(Retention.SETTING).policy().periodMillis();
      if (answeredPeriod.orElse(stored) != stored) {
        throw world.failure("AnsweredChangesStay: a change that was given up has set the period");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The coming restore need keep only the removals that were answered before some moment, and the
   * deletes that the settings of its source list.
   */
  public void beforeRestore(long copiedNanos, ClusterSettings source) {
    checkPeriod();
    answeredPeriod = Optional.empty();
    restoredNanos = copiedNanos;
    restoredDeletes = source.get(Deletes.SETTING).list();
  }

  /** As {@link History#loseTheLog}. */
  public void loseTheLog(long flushedNanos) {
    history.loseTheLog(flushedNanos);
    removals.stream()
        .filter(
            removal -> restoredDeletes.stream().noneMatch(delete -> carriesOut(delete, removal)))
        .forEach(removal -> removal.loseUnlessDoneBy(restoredNanos));
  }

  private boolean carriesOut(Deletes.Delete delete, Removal removal) {
    long startedNanos = delete.startedAtMillis() * 1_000_000 - Writers.NOW_NANOS;
    return delete.deletion().equals(deletions.get(removal)) && startedNanos >= removal.sentNanos();
  }

  /** In a calm cluster: shortening hides all that it covers, and lengthening brings it back. */
  public void finish(Duration limit) {
    checkPeriod();
    change(shorten(), limit);
    change(addRule(), limit);
    List<Removal> inForce =
        List.copyOf(shortenings.subList(shortenings.size() - 2, shortenings.size()));
    inForce.forEach(removal -> removal.done(world.nowNanos()));
    world.runFor(Duration.ofSeconds(3));
    readAll(limit);
    inForce.forEach(removal -> removal.undone(world.nowNanos()));
    // While the next two changes spread, nodes may answer either way.
    shorten();
    addRule();
    change(lengthen(), limit);
    change(removeRule(), limit);
    if (recoverable) {
      shortenings.forEach(removal -> removal.undone(world.nowNanos()));
    }
    readAll(limit);
    // If a purge missed a point, the last read shows it, as the tombstones are gone by then.
    eraseACustomer(limit);
  }

  /**
   * After its purge, no object and no disk may hold a label that was written to several regions.
   */
  private void eraseACustomer(Duration limit) {
    StringBuilder lines = new StringBuilder();
    for (int device = 0; device < 4; device++) {
      Writers.addLine(lines, "erased,a=" + CUSTOMER, device, "v=1", Writers.NOW_NANOS);
    }
    AtomicReference<Write.Outcome> outcome = new AtomicReference<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    writers.send(
        gateway, history.begin(gateway.host().id(), world.nowNanos()), lines, outcome::set);
    world.await("a write", limit, () -> outcome.get() != null);
    Selector customer = Selector.of(List.of(Matcher.equal("a", CUSTOMER)));
    change(
        request(
            new RetentionChange(
                Optional.of(customer),
                Optional.of(2 * LONG_PERIOD.toMillis()),
                false,
                Optional.empty(),
                false)),
        limit);
    change(
        request(
            new RetentionChange(
                Optional.of(customer), Optional.empty(), true, Optional.empty(), false)),
        limit);
    write();
    if (world.chance(0.5)) {
      // A leader that loses its region keeps the file in its cache.
      operator.flush(limit);
      operator.moveAnyRegion();
    }
    operator.await(
        new AdminRequest.Delete(
            new Deletion(List.of(customer), Long.MIN_VALUE, Long.MAX_VALUE),
            Deletes.Reach.EVERYWHERE,
            world.random().nextLong() | 1),
        limit,
        reply -> reply instanceof AdminReply.Done);
    write();
    operator.await(new AdminRequest.Purge(), limit, reply -> reply instanceof AdminReply.Done);
    List<String> traces = cluster.placesThatHold(CUSTOMER);
    if (outcome.get() == Write.Outcome.ACKNOWLEDGED && !traces.isEmpty()) {
      throw world.failure("PurgesLeaveNoTrace: a purged label is in " + traces);
    }
  }

  public void readAll(Duration limit) {
    world.runFor(Duration.ofMillis(1));
    Clients.untilSuccess(
        world,
        "a read of the removable points",
        limit,
        done -> readers.read(everyRegion(), true, done));
  }

  public void check() {
    new PointsGoOnlyWhenAsked(removals).check(history);
  }

  private void write() {
    cluster
        .anyGateway()
        .ifPresent(
            gateway -> {
              Write write = history.begin(gateway.host().id(), world.nowNanos());
              StringBuilder lines = new StringBuilder();
              for (int region : everyRegion()) {
                int device = world.pick(fleet.devices(region));
                long time = Writers.NOW_NANOS - world.pick(AGES).toNanos() + write.id();
                Writers.addLine(lines, "r", device, "a=1,b=1", time);
                for (String metric : List.of("r_a", "r_b")) {
                  history.add(new Batch(write, region, new Cell(metric, device, time), List.of()));
                }
              }
              writers.send(gateway, write, lines, _ -> {});
            });
  }

  private void deleteOnce() {
    delete(
        (request, onDone) ->
            operator.call(
                request,
                reply -> {
                  if (reply instanceof AdminReply.Done) {
                    onDone.run();
                    deliverLate(
                        request,
                        () -> operator.call(new AdminRequest.AuditDelete(request), _ -> {}));
                  }
                }));
  }

  /** Plays a proxy that has held a copy without an id, and sends it on a new connection. */
  private void deliverLate(AdminRequest.Delete copy, Runnable onRefused) {
    long sinceNanos = restoredNanos;
    world.after(
        Duration.ofMillis(world.random().nextInt(6_000)),
        () -> {
          // A restored cluster is another, which may never have had the delete.
          if (restoredNanos == sinceNanos) {
            operator.call(
                copy,
                reply -> {
                  if (reply instanceof AdminReply.Done) {
                    throw world.failure("DeletesRunOnce: a late copy has run: " + copy);
                  } else if (hasRun(copy, reply)) {
                    onRefused.run();
                  }
                });
          }
        });
  }

  /** Whether the reply says that another copy of a delete has taken effect. */
  static boolean hasRun(AdminRequest request, AdminReply reply) {
    return request instanceof AdminRequest.Delete
        && reply instanceof AdminReply.Failed failed
        && failed.kind() == AdminReply.Failed.Kind.CONFLICT;
  }

  /** Some of the series, at some of the times that have been written or soon will be. */
  private void delete(BiConsumer<AdminRequest.Delete, Runnable> send) {
    int region = world.random().nextInt(cluster.shape().ranges());
    int device = world.pick(fleet.devices(region));
    boolean oneDevice = world.chance(0.6);
    String metrics = world.pick(List.of("r_a", "r_b", "r_.*"));
    List<Matcher> matchers =
        new ArrayList<>(List.of(new Matcher(Matcher.Type.REGEX, "__name__", metrics)));
    if (oneDevice) {
      matchers.add(Matcher.equal("d", Integer.toString(device)));
    }
    long from = anyTime();
    long to = world.chance(0.5) ? Long.MAX_VALUE : Math.max(from, anyTime());
    Removal removal =
        new Removal(
            "a delete of " + matchers,
            cell ->
                cell.metric().matches(metrics)
                    && (!oneDevice || cell.device() == device)
                    && cell.timestamp() >= from
                    && cell.timestamp() <= to,
            world.nowNanos());
    Deletion deletion = new Deletion(List.of(Selector.of(matchers)), from, to);
    if (deletions.containsValue(deletion)) {
      return;
    }
    removals.add(removal);
    deletions.put(removal, deletion);
    send.accept(
        new AdminRequest.Delete(
            deletion, oneDevice && world.chance(0.5) ? reachOf(region) : Deletes.Reach.EVERYWHERE),
        () -> {
          removal.done(world.nowNanos());
          checkManifestsShowDeletes();
        });
  }

  /** No split divides a range, so any of its partitions stands for a device's. */
  private Deletes.Reach reachOf(int range) {
    try {
      boolean pinned = SettingsStore.load(world.store()).has(Splits.SETTING);
      return new Deletes.Reach(
          List.of(cluster.shape().regionOf(range)),
          cluster.shape().regions(),
          pinned ? List.of(fleet.partitionIn(range)) : List.of());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A restore or forced recovery takes a manifest that lacks a finished delete for an old one. */
  private void checkManifestsShowDeletes() {
    try {
      int topics = RegionLayout.load(world.cluster(), world.store()).topics();
      for (int topic = 0; topic < topics; topic++) {
        Baseline found = StoredRegion.baseline(world.store(), world.cluster(), topic);
        Baseline prepared = RecoveryBaseline.prepare(world.store().copy(), world.cluster(), topic);
        if (!found.manifests().containsAll(prepared.manifests())) {
          throw world.failure("ManifestsShowDeletes: " + found + " would become " + prepared);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private long anyTime() {
    return Writers.NOW_NANOS
        - world.pick(AGES).toNanos()
        + world.random().nextInt(history.writes().size() + 20);
  }

  private void jumpClocks() {
    List<SimHost> hosts = world.chance(0.5) ? world.hosts() : List.of(world.pick(world.hosts()));
    for (SimHost host : hosts) {
      host.jumpClock(Duration.ofDays(365));
    }
  }

  private AdminRequest anyChange() {
    return switch (world.random().nextInt(4)) {
      case 0 -> shorten();
      case 1 -> addRule();
      case 2 -> lengthen();
      default -> removeRule();
    };
  }

  private AdminRequest shorten() {
    allow("a shorter period", cell -> isOlder(cell, SHORT_PERIOD));
    return request(RetentionChange.period(SHORT_PERIOD.toMillis()));
  }

  private static AdminRequest lengthen() {
    return request(RetentionChange.period(LONG_PERIOD.toMillis()));
  }

  private AdminRequest addRule() {
    allow("a rule", cell -> cell.metric().equals("r_a") && isOlder(cell, RULE_PERIOD));
    return rule(Optional.of(RULE_PERIOD.toMillis()));
  }

  private static AdminRequest removeRule() {
    return rule(Optional.empty());
  }

  private static AdminRequest rule(Optional<Long> period) {
    return request(
        new RetentionChange(Optional.of(RULE), period, period.isEmpty(), Optional.empty(), false));
  }

  private static AdminRequest request(RetentionChange change) {
    return new AdminRequest.ChangeRetention(change, true, false);
  }

  private void allow(String name, Predicate<Cell> covers) {
    Removal removal = new Removal(name, covers, world.nowNanos());
    removals.add(removal);
    shortenings.add(removal);
  }

  private void change(AdminRequest request, Duration limit) {
    operator.await(request, limit, reply -> reply instanceof AdminReply.RetentionState);
  }

  private static boolean isOlder(Cell cell, Duration period) {
    return cell.timestamp() < Writers.NOW_NANOS - period.toNanos();
  }

  private int[] everyRegion() {
    return IntStream.range(0, cluster.shape().ranges()).toArray();
  }
}
