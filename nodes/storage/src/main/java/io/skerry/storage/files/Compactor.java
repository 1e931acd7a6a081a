package io.skerry.storage.files;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Loop;
import io.skerry.base.format.Feature;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.ExpiryOrder;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.LapseIndex;
import io.skerry.lsm.MergeChoice;
import io.skerry.lsm.RollingUp;
import io.skerry.lsm.RollupPlan;
import io.skerry.lsm.Settling;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.migration.ContestSettlement;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.series.retention.Deletion;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.DeletePurge;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Purge;
import io.skerry.storage.manifest.RulePurge;
import io.skerry.storage.manifest.SharedFiles;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops expired files, merges small ones, settles old ones and purges the rest, for a few regions
 * at a time, in turn. History gets only one of the slots, so that years of it do not hold up the
 * merges of new files.
 */
public final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final int SLOTS = 2;
  private static final int MERGES_PUT_OFF = 4;

  /** A damaged file must not keep a region from its merges. */
  private static final int FAILURES_FOR_VOIDS = 3;

  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  /** Records what a merge has achieved, before its outputs replace its inputs. */
  private interface Outcome {
    UnaryOperator<FileSet> noteOf(List<FileInfo> outputs);
  }

  /** Shares one region's rewrites between its merges and a purge. */
  static final class Turns {
    private final DamagedFiles damaged = new DamagedFiles();
    private final BackFill backFill = new BackFill();
    private final RollupSchedule.Pass rollups = new RollupSchedule.Pass();
    private int serialsSeen;
    private boolean awaitsBackFill;
    private boolean purgeWaits;
    private boolean purgeHadLast;

    /** The id of the last delete that had a turn. */
    private long triedDelete = -1;

    private boolean deleteHadLast;
    private boolean contestsHadLast;

    /** The id of the last delete after which voids were looked for. */
    private long voidsSearchedThrough;

    /** The same for the last search that was begun. */
    private long voidsTriedThrough;

    private int failuresForVoids;

    /** The entry whose flush an expiry waits for, or -1. */
    private long namesThrough = -1;
  }

  private final Services services;
  private final Consumer<ClusterSettings> onSettings;
  private final Uploader uploader;
  private final RollupSchedule rollups;
  private final SequencedMap<Integer, Checkpointer> queue = new LinkedHashMap<>();
  private final SequencedMap<Integer, Checkpointer> historyQueue = new LinkedHashMap<>();

  /**
   * Those that were passed over while flushes lag, so that each call need not count their files.
   */
  private final SequencedMap<Integer, Checkpointer> putOff = new LinkedHashMap<>();

  private final List<Checkpointer> running = new ArrayList<>();

  /** The one of those that works on its history. */
  private @Nullable Checkpointer atHistory;

  /** It passes the settings that it reads from the store to {@code onSettings}. */
  public Compactor(Services services, Uploader uploader, Consumer<ClusterSettings> onSettings) {
    this.uploader = uploader;
    this.onSettings = onSettings;
    this.services = services;
    rollups = new RollupSchedule(services, this::offer);
  }

  /** Has the region's files looked at, since they have changed or time has passed. */
  public void offer(Checkpointer region) {
    boolean mayRollUpBuffers =
        region.data().applied() > region.data().checkpoint().sequence()
            && services.removals().rollups().latestNanos() != Cutoffs.NEVER;
    if (!region.closed() && (mayRollUpBuffers || !region.data().manifest().objects().isEmpty())) {
      queue.put(region.region(), region);
      fillSlots();
    }
  }

  /** As {@link #offer}, for a purge: it gets every other turn, and waits for no flush. */
  public void offerForPurge(Checkpointer region) {
    region.rewriteTurns().purgeWaits = true;
    offer(region);
  }

  /** As {@link #offerForPurge}, if a delete waits for a rewrite. */
  public void offerForDelete(Checkpointer region) {
    if (region.deletes().forRewrite(region.data().manifest()).isPresent()) {
      offerForPurge(region);
    }
  }

  /** Words to follow the rewrite that a purge waits for; empty unless a file is damaged. */
  public String hindrance(Checkpointer region) {
    return region.rewriteTurns().damaged.hindrance(region.data().manifest().files());
  }

  public void tick() {
    putOff.values().removeIf(Checkpointer::closed);
    fillSlots();
  }

  /**
   * Starts what it can. While flushes lag, the store's bandwidth is left to them, unless a region
   * has so many files that its reads suffer, or a purge waits for it.
   */
  private void fillSlots() {
    boolean flushesLag =
        uploader.lags() || services.memory().used() > services.memory().slowLevel();
    int manyFiles = MERGES_PUT_OFF * services.settings().lsm().mergeFiles();
    while (!flushesLag && atHistory == null && running.size() < SLOTS && !historyQueue.isEmpty()) {
      Checkpointer region = historyQueue.pollFirstEntry().getValue();
      if (region.beginRewrite()) {
        rewrite(region, false);
      }
    }
    if (!flushesLag) {
      putOff
          .reversed()
          .forEach((number, region) -> queue.putFirst(number, queue.getOrDefault(number, region)));
      putOff.clear();
    }
    for (int left = queue.size(); left > 0 && running.size() < SLOTS && !queue.isEmpty(); left--) {
      Checkpointer region = queue.pollFirstEntry().getValue();
      boolean mergesWait =
          flushesLag
              && !region.closed()
              && region.data().manifest().files().reversed().stream()
                      .takeWhile(file -> !file.isSettled())
                      .limit(manyFiles)
                      .count()
                  < manyFiles;
      if (mergesWait && !region.rewriteTurns().purgeWaits) {
        putOff.put(region.region(), region);
      } else if (region.beginRewrite()) {
        rewrite(region, mergesWait);
      }
    }
  }

  private void rewrite(Checkpointer region, boolean mergesWait) {
    FileSet set = region.data().manifest().fileSet();
    Turns turns = region.rewriteTurns();
    // A delete that waits for a damaged file leaves every other turn to the merges.
    Optional<RegionDeletes.Begun> delete =
        region
            .deletes()
            .forRewrite(region.data().manifest())
            .filter(each -> !turns.deleteHadLast || each.delete().id() != turns.triedDelete);
    turns.deleteHadLast = delete.isPresent();
    if (delete.isPresent()) {
      deleteBeneath(region, set, delete.get());
      return;
    } else if (dropVoids(region, set) || settleContests(region, set)) {
      return;
    }
    Cutoffs cutoffs = services.removals().purgeable();
    long retainFromNanos = cutoffs.earliestNanos();
    List<FileInfo> expired = CompactionPlanner.expired(set.files(), retainFromNanos);
    if (!expired.isEmpty()) {
      running.add(region);
      confirmExpiry(
          region,
          expired,
          cutoffs,
          retainFromNanos,
          () -> {
            region.finishRewrite(current -> current.without(expired), List.of());
            freeSlot(region);
          });
      return;
    }

    boolean purgesTurn = turns.purgeWaits && (mergesWait || !turns.purgeHadLast);
    turns.purgeHadLast = purgesTurn;
    turns.purgeWaits = false;
    MergeChoice choice = choiceFor(region, set);
    List<Compaction> planned = purgesTurn ? List.of() : nextMerges(region, choice);
    if (!planned.isEmpty()) {
      running.add(region);
      Erasures erasures = erasures(region, cutoffs);
      merge(
          region,
          planned.stream().map(plan -> ExpiryOrder.limit(plan, set.files(), erasures)).toList(),
          _ -> UnaryOperator.identity(),
          cutoffs);
      return;
    }
    Duration day = choice.settling().settings().day();
    DeletePurge.plan(set, services.removals().deletes().purgeThrough())
        .or(() -> region.rulePurge().plan(set, cutoffs, day, services.settings().flushAge()))
        .ifPresentOrElse(
            purge -> search(region, purge, cutoffs),
            () -> {
              if (!purgesTurn && rollUp(region, choice)) {
                return;
              } else if (new Indexer(services)
                  .start(
                      region,
                      () -> freeSlot(region),
                      failure -> rest(region, "index its files", failure))) {
                running.add(region);
                return;
              }
              region.cancelRewrite();
              if (purgesTurn) {
                queue.put(region.region(), region);
              }
            });
  }

  /**
   * Drops what it would uncover or leave, and with the last of that adds its tombstone. It waits
   * for a damaged file, which may come back.
   */
  private void deleteBeneath(Checkpointer region, FileSet set, RegionDeletes.Begun begun) {
    running.add(region);
    Delete delete = begun.delete();
    region.rewriteTurns().triedDelete = delete.id();
    Erasures erasures = erasures(region, Cutoffs.NONE);
    services
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () ->
                services
                    .files()
                    .rewritesBeneath(delete.deletion(), begun.reach(), set.files(), erasures),
            rewrites -> {
              Outcome outcome =
                  _ ->
                      rewrites.areLast()
                          ? current ->
                              current.withDelete(delete.id(), delete.deletion(), set.serialsEnd())
                          : UnaryOperator.identity();
              carryOut(region, rewrites.list(), outcome);
            },
            failure -> rest(region, "search its files", failure));
  }

  /**
   * Drops the voids that are all that is left of a series after a delete by replica, or one of
   * 0.6.0. It comes before the first merge, which may end their tombstones. Returns whether it has
   * begun.
   */
  private boolean dropVoids(Checkpointer region, FileSet set) {
    Turns turns = region.rewriteTurns();
    DeleteReach reach = services.removals().deleteReach();
    List<Deletion> suspect =
        set.tombstones().list().stream()
            .filter(stone -> stone.id() > turns.voidsSearchedThrough)
            .map(Tombstones.Tombstone::deletion)
            .filter(
                each ->
                    each.isByReplica()
                        || (!each.takesWholeBuckets() && !reach.endsOf(each).isEmpty()))
            .toList();
    if (suspect.isEmpty() || reach.pairNanos() == 0) {
      return false;
    }
    turns.voidsTriedThrough = set.tombstones().appliedThrough();
    running.add(region);
    Erasures erasures = erasures(region, Cutoffs.NONE);
    services
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> services.files().rewritesOfVoids(suspect, reach, set.files(), erasures),
            rewrites -> {
              if (rewrites.isEmpty() || region.closed()) {
                turns.voidsSearchedThrough = set.tombstones().appliedThrough();
                region.cancelRewrite();
                freeSlot(region);
                offer(region);
              } else {
                merge(region, rewrites, _ -> UnaryOperator.identity(), Cutoffs.NONE);
              }
            },
            failure -> rest(region, "search its files", failure));
    return true;
  }

  /**
   * Carries out the {@link ContestSettlement} once no more ordered writes can come. After a failure
   * the merges get a turn, and a damaged file puts it off. Returns whether it has begun.
   */
  private boolean settleContests(Checkpointer region, FileSet set) {
    Turns turns = region.rewriteTurns();
    List<FileInfo> ordered = set.files().stream().filter(set.tombstones()::isOrdered).toList();
    turns.contestsHadLast =
        !turns.contestsHadLast
            && !ordered.isEmpty()
            && services.context().formats().has(Feature.FIXED_RANK)
            && (set.tombstones().hasRanked() || isAllInFiles(region))
            && turns.damaged.hindrance(ordered).isEmpty()
            && takeHistorySlot(region);
    if (turns.contestsHadLast) {
      running.add(region);
      Erasures erasures = erasures(region, Cutoffs.NONE);
      LapseIndex lapses = services.removals().lapses();
      services
          .loop()
          .offload(
              Loop.Pool.BACKGROUND,
              () -> services.files().rewritesOfContests(set.files(), erasures, lapses),
              rewrites -> carryOut(region, rewrites, _ -> FileSet::allRanked),
              failure -> rest(region, "search its files", failure));
    }
    return turns.contestsHadLast;
  }

  /** Entries that are logged and not yet applied may be ordered too. */
  private static boolean isAllInFiles(Checkpointer region) {
    long stored = region.data().checkpoint().sequence();
    return stored == region.data().applied() && stored >= region.flushSoon();
  }

  /** For rewrites that drop no expired point. There may be none. */
  private void carryOut(Checkpointer region, List<Compaction> rewrites, Outcome outcome) {
    if (region.closed()) {
      region.cancelRewrite();
      freeSlot(region);
    } else if (rewrites.isEmpty()) {
      finish(region, List.of(), List.of(), outcome);
    } else {
      writeNext(region, new MergeBatch(services, rewrites), outcome);
    }
  }

  private MergeChoice choiceFor(Checkpointer region, FileSet set) {
    Settling settling =
        services.removals().settling(services.settings().lsm(), services.loop().wallMillis());
    boolean maySettle = services.removals().ignoresStampsOf(set.files());
    return new MergeChoice(
        set.files(),
        ContestSettlement.apart(
            region.rewriteTurns().damaged.soundRuns(set.files(), services.loop().nowNanos()),
            set.tombstones()),
        settling,
        maySettle,
        maySettle && watchBackFill(region, set, settling));
  }

  /** Returns whether a back-fill goes on, and if so has the region looked at when it should end. */
  private boolean watchBackFill(Checkpointer region, FileSet set, Settling settling) {
    Turns turns = region.rewriteTurns();
    Loop loop = services.loop();
    if (set.files().stream()
        .anyMatch(
            file ->
                file.serial() >= turns.serialsSeen
                    && !file.isSettled()
                    && settling.isBackFill(file))) {
      turns.backFill.onFlush(loop.nowNanos(), services.settings().lsm().day());
    }
    turns.serialsSeen = set.serialsEnd();
    Duration left = turns.backFill.left(loop.nowNanos());
    if (left.isPositive() && !turns.awaitsBackFill) {
      turns.awaitsBackFill = true;
      loop.after(
          left,
          () -> {
            turns.awaitsBackFill = false;
            offer(region);
          });
    }
    return left.isPositive();
  }

  private List<Compaction> nextMerges(Checkpointer region, MergeChoice choice) {
    Optional<Compaction> ofRecent = choice.ofRecent(region.region());
    if (ofRecent.isPresent()) {
      return List.of(ofRecent.get());
    }
    List<Compaction> ofHistory = choice.ofHistory();
    if (ofHistory.isEmpty()) {
      return ofShared(region.region(), choice);
    }
    return takeHistorySlot(region) ? ofHistory : List.of();
  }

  private List<Compaction> ofShared(int region, MergeChoice choice) {
    ToIntFunction<FileInfo> splitsSince = file -> services.lineage().splitsSince(file, region);
    long retainFromNanos = choice.settling().cutoffs().earliestNanos();
    return choice.runs().stream()
        .flatMap(run -> SharedFiles.planRewrite(run, splitsSince, retainFromNanos).stream())
        .limit(1)
        .toList();
  }

  /** If it cannot, the region waits for its turn. */
  private boolean takeHistorySlot(Checkpointer region) {
    if (atHistory != null) {
      historyQueue.put(region.region(), region);
      return false;
    }
    atHistory = region;
    return true;
  }

  /** Returns whether it has begun a step. A damaged file holds them up until it is tried again. */
  private boolean rollUp(Checkpointer region, MergeChoice choice) {
    RollupSchedule.Pass pass = region.rewriteTurns().rollups;
    boolean allSound = choice.runs().stream().mapToInt(List::size).sum() == choice.files().size();
    Optional<RollupPlan> plan = allSound ? rollups.plan(region, pass) : Optional.empty();
    if (plan.isEmpty() || !takeHistorySlot(region)) {
      return false;
    }
    running.add(region);
    int stamp = services.removals().stamp();
    // The plan's files may have a part of a restore whose hold this node has yet to hear of.
    confirm(
        region,
        () -> rollups.mayGoOn(pass),
        () -> {
          RollingUp step = services.files().rollUp(plan.get());
          writeNext(
              region,
              new MergeBatch(services, step, stamp),
              _ -> RollupSchedule.finish(pass, step));
        });
    return true;
  }

  private Erasures erasures(Checkpointer region, Cutoffs cutoffs) {
    return new Erasures(
        cutoffs, region.data().tombstones(), services.lineage().ownership(region.region()));
  }

  /** Carries out the next of a purge's rewrites that would drop anything. */
  private void search(Checkpointer region, Purge purge, Cutoffs purgeable) {
    running.add(region);
    Cutoffs cutoffs = purge instanceof RulePurge.Step step ? step.cutoffs() : purgeable;
    FileSet set = region.data().manifest().fileSet();
    var search =
        new PurgeSearch(
            services.files(),
            set.files(),
            cutoffs,
            erasures(region, cutoffs),
            services.settings().lsm());
    services
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> search.run(purge),
            found -> {
              if (!found.rewrites().isEmpty() && !region.closed()) {
                merge(
                    region,
                    found.rewrites(),
                    outputs -> current -> found.note(purge, current, outputs),
                    cutoffs);
              } else {
                region.finishRewrite(
                    current -> purge.finish(current, found.clean(), List.of()), List.of());
                freeSlot(region);
              }
            },
            failure -> rest(region, "search its files", failure));
  }

  /**
   * Goes on with a rewrite only if what it may drop has expired under the stored settings. A
   * gateway may have taken those points under a longer retention than this node has heard of.
   */
  private void confirmExpiry(
      Checkpointer region, List<FileInfo> files, Cutoffs planned, long cutoffNanos, Runnable next) {
    List<String> names =
        files.stream()
            .filter(file -> file.spans().stream().anyMatch(span -> span.minNanos() < cutoffNanos))
            .map(FileInfo::name)
            .toList();
    if (names.isEmpty()) {
      next.run();
      return;
    } else if (awaitsNames(region)) {
      region.cancelRewrite();
      freeSlot(region);
      return;
    }
    confirm(
        region,
        () -> services.removals().purgeable().followFrom(planned),
        () -> {
          LOG.info(
              "region {}: retention drops expired points, all before {}, from {}",
              region.region(),
              Instant.EPOCH.plusNanos(cutoffNanos),
              names);
          next.run();
        });
  }

  /**
   * Until its flush, a buffered second spelling is kept apart only by the first one's points. That
   * flush offers the region again.
   */
  private static boolean awaitsNames(Checkpointer region) {
    Turns turns = region.rewriteTurns();
    RegionData data = region.data();
    if (turns.namesThrough < 0
        && data.buffers().all().stream().anyMatch(each -> each.snapshot().hasNamesInDoubt())) {
      turns.namesThrough = region.flushSoon();
    }
    if (data.checkpoint().sequence() >= turns.namesThrough) {
      turns.namesThrough = -1;
    }
    return turns.namesThrough >= 0;
  }

  /** Goes on with a rewrite if it is still right once the node has read the stored settings. */
  private void confirm(Checkpointer region, BooleanSupplier isRight, Runnable next) {
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> SettingsStore.load(services.context().store()),
            stored -> {
              onSettings.accept(stored);
              if (!region.closed() && isRight.getAsBoolean()) {
                next.run();
              } else {
                region.cancelRewrite();
                freeSlot(region);
                offer(region);
              }
            },
            failure -> rest(region, "confirm the retention", failure));
  }

  private void merge(
      Checkpointer region, List<Compaction> compactions, Outcome outcome, Cutoffs cutoffs) {
    confirmExpiry(
        region,
        Compaction.inputsOf(compactions),
        cutoffs,
        cutoffs.latestNanos(),
        () -> writeNext(region, new MergeBatch(services, compactions), outcome));
  }

  /** Each output is a job of its own, so flushes get the pool in between and a move ends it. */
  private void writeNext(Checkpointer region, MergeBatch rewrite, Outcome outcome) {
    MergeBatch.Step step = rewrite.step();
    String key = region.objects().reserveFile(rewrite.lapsesBefore());
    region.upload(
        Loop.Pool.BACKGROUND,
        () -> step.writeNext(key),
        output -> {
          output.ifPresentOrElse(
              file -> services.metrics().compactedBytes.add(file.bytes()),
              () -> region.abandon(key));
          if (region.closed()) {
            abandon(region, rewrite);
            freeSlot(region);
          } else if (rewrite.advance()) {
            writeNext(region, rewrite, outcome);
          } else {
            finish(region, rewrite.compactions(), rewrite.outputs(), outcome);
          }
        },
        failure -> {
          region.abandon(key);
          abandon(region, rewrite);
          rest(region, "compact to " + key, failure);
        });
  }

  private void finish(
      Checkpointer region,
      List<Compaction> compactions,
      List<List<FileInfo>> outputs,
      Outcome outcome) {
    services.metrics().compactions.add(compactions.size());
    if (compactions.stream().anyMatch(each -> each.settlesInto().isPresent())) {
      services.metrics().settlings.increment();
    }
    List<FileInfo> all = outputs.stream().flatMap(List::stream).toList();
    UnaryOperator<FileSet> note = outcome.noteOf(all);
    region.finishRewrite(current -> note.apply(current).replace(compactions, outputs), all);
    freeSlot(region);
  }

  private void rest(Checkpointer region, String attempt, Exception failure) {
    services.metrics().storeFailures.increment();
    Turns turns = region.rewriteTurns();
    boolean mayPass =
        (failure instanceof IOException || failure instanceof UncheckedIOException)
            && !FileCheck.isDamage(failure);
    if (!mayPass
        && turns.voidsSearchedThrough < turns.voidsTriedThrough
        && ++turns.failuresForVoids % FAILURES_FOR_VOIDS == 0) {
      turns.voidsSearchedThrough = turns.voidsTriedThrough;
    }
    LOG.warn("region {}: cannot {}: {}", region.region(), attempt, failure.toString());
    if (!region.closed()) {
      region
          .rewriteTurns()
          .damaged
          .onFailure(region.data().manifest().files(), failure, services.loop().nowNanos());
    }
    services
        .loop()
        .after(
            REST_AFTER_FAILURE,
            () -> {
              // Its next checkpoint offers it again, so a damaged file does not hog a slot.
              region.cancelRewrite();
              freeSlot(region);
            });
  }

  private static void abandon(Checkpointer region, MergeBatch rewrite) {
    rewrite.written().forEach(file -> region.abandon(file.name()));
  }

  private void freeSlot(Checkpointer region) {
    running.remove(region);
    if (region.equals(atHistory)) {
      atHistory = null;
    }
    fillSlots();
  }
}
