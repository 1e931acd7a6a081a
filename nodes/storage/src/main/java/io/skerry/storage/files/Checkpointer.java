package io.skerry.storage.files;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import io.skerry.base.env.StoreNeed;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.Origin;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Volume;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.ResendWatermarks;
import io.skerry.storage.data.Stage;
import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.manifest.FileList;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ManifestProofs;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.RulePurge;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one epoch's finished flushes and compactions into checkpoints, one at a time: it stores a
 * manifest, has the log name it, and only then swaps buffers for files and lets old objects go.
 *
 * <p>Nothing here outlives the epoch. The node's uploader, compactor and janitor know a region by
 * it.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private final int region;
  private final RegionData data;
  private final Log.RegionWriter writer;
  private final RegionWritePath intake;
  private final Milestones lifecycle;
  private final Services services;
  private final FileWorkers workers;
  private final EpochObjects objects;
  private final TableStorer tables;
  private final PendingChanges changes;
  private final FileGauges gauges;
  private final RetriedJob baselineLoad;
  private final Backoff backoff = new Backoff();
  private final RulePurge rulePurge = new RulePurge();
  private final Uploader.Turn turn = new Uploader.Turn();
  private final Compactor.Turns rewriteTurns = new Compactor.Turns();

  private boolean rewritesAllowed;
  private boolean publishing;
  private boolean closed;
  private boolean flushesInherited;

  /** A manifest's put has failed and may yet land, and no later one is committed. */
  private boolean putInDoubt;

  /** The sequence of the manifest that the log is asked to name, or -1. */
  private long committing = -1;

  /** Once it goes on without the log, the last entry that it must save. Until then -1. */
  private long saveThrough = -1;

  private long savedThrough;

  public Checkpointer(
      int region,
      RegionData data,
      Log.RegionWriter writer,
      RegionWritePath intake,
      Milestones lifecycle,
      Services services,
      FileWorkers workers) {
    this.region = region;
    this.data = data;
    this.writer = writer;
    this.intake = intake;
    this.lifecycle = lifecycle;
    this.services = services;
    this.workers = workers;
    ObjectKeys keys = new ObjectKeys(services.context().cluster(), region, epoch());
    objects = new EpochObjects(keys, epoch(), intake.logged(), data, workers.janitor());
    tables = new TableStorer(data, services);
    changes = new PendingChanges(data, tables);
    gauges = new FileGauges(services.metrics());
    baselineLoad = new RetriedJob(services.loop(), Loop.Pool.IO);
  }

  public int region() {
    return region;
  }

  long epoch() {
    return writer.epoch();
  }

  public RegionData data() {
    return data;
  }

  Uploader.Turn turn() {
    return turn;
  }

  public RegionDeletes deletes() {
    return changes.deletes();
  }

  Compactor.Turns rewriteTurns() {
    return rewriteTurns;
  }

  RulePurge rulePurge() {
    return rulePurge;
  }

  EpochObjects objects() {
    return objects;
  }

  boolean closed() {
    return closed;
  }

  /** Begins work, once the data is at the checkpoint that the epoch inherited. */
  public void start() {
    countFiles();
    makeUpMissedDeletes();
    proceed();
    workers.compactor().offer(this);
  }

  /** A child's deletes come with its parent's manifest. */
  private void makeUpMissedDeletes() {
    long finished = services.removals().deletes().appliedThrough();
    List<Delete> missed =
        services.deletesLacking(region, data.manifest().tombstones()).stream()
            .filter(delete -> delete.id() <= finished)
            .toList();
    if (!missed.isEmpty() && !data.awaitsParent()) {
      LOG.warn(
          "region {} records {} finished deletes that it lacks; repeat them if 0.4.0 has merged its"
              + " restored files",
          region,
          missed.size());
      deletes().makeUp(missed);
      publish();
      findRestoredFiles();
    }
  }

  private void findRestoredFiles() {
    int topic = services.context().cluster().topicOf(region);
    baselineLoad.cancel();
    baselineLoad.run(
        () -> Baseline.load(services.context().store(), topic),
        baseline -> {
          deletes().learn(new RestoredFiles(region, baseline));
          publish();
        },
        (_, _) -> services.metrics().storeFailures.increment());
  }

  public void close() {
    closed = true;
    baselineLoad.cancel();
    changes.releaseUploads(_ -> true);
    gauges.set(0, 0);
    if (!publishing && !putInDoubt) {
      objects.deleteUnlisted();
    }
  }

  /** Gives up on an object that will never be listed. A failed put may still land, much later. */
  void abandon(String key) {
    objects.release(key);
    if (closed) {
      workers.janitor().deleteLater(key);
    } else {
      workers.janitor().sweepLater(this);
    }
  }

  /** Has a sweep's garbage deleted, after a manifest of this epoch if it needs one. */
  void discard(List<String> garbage) {
    if (lifecycle.stage() instanceof Stage.Sealed && isFlushedThroughLog()) {
      // No epoch stores a manifest after that one.
      garbage.forEach(workers.janitor()::deleteLater);
      return;
    }
    objects.deleteOnceSuperseded(garbage);
    if (objects.awaitManifest()) {
      publish();
    }
  }

  /** Has all that is logged so far flushed, and returns its sequence. */
  long flushSoon() {
    long logged = intake.logged();
    lifecycle.flushThrough(logged);
    return logged;
  }

  private boolean isFlushedThroughLog() {
    return data.checkpoint().sequence() >= intake.logged();
  }

  /** Runs a job that stores an object, which may land after the epoch has ended. */
  <T> void upload(
      Loop.Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    Janitor janitor = workers.janitor();
    janitor.onUploadBegun(this);
    services
        .loop()
        .offload(
            pool,
            job,
            result -> {
              janitor.onUploadEnded(this);
              onDone.accept(result);
            },
            failure -> {
              janitor.onUploadEnded(this);
              onFailure.accept(failure);
            });
  }

  /**
   * Whether a manifest or a table is on its way to the store, where it should not have to queue.
   */
  boolean publishing() {
    return publishing && !(committing >= 0 && services.log().missesLeader());
  }

  /**
   * For a node that stops: stores all that is applied, and asks the log to name nothing more. Each
   * manifest holds all that the one before did, so it does not matter whether that is committed.
   */
  public void goOnWithoutLog() {
    saveThrough = data.applied();
    savedThrough = data.manifest().sequence();
    putInDoubt = true;
    data.applier().freeze();
    if (committing >= 0) {
      onSaved(committing);
    }
    proceed();
  }

  /** Whether that is done. A region that is closed or handed over is another's to save. */
  public boolean hasSavedAll() {
    return closed
        || savedThrough >= saveThrough
        || !(lifecycle.stage() instanceof Stage.Open || lifecycle.stage() instanceof Stage.Sealing);
  }

  private void onSaved(long sequence) {
    savedThrough = sequence;
    committing = -1;
    tables.forgetStored();
    stopPublishing();
    workers.uploader().fillSlots();
  }

  /** Has the region's frozen entries flushed, uploaded and checkpointed. */
  public void proceed() {
    workers.flusher().offer(data);
    workers.uploader().offer(this);
  }

  boolean isUploaded(LocalFile file) {
    return changes.isUploaded(file);
  }

  /** How many files are in the store and wait for a manifest. */
  int uploadedCount() {
    return changes.uploadedCount();
  }

  /** Takes over the upload's claim on the file. */
  void onUploaded(LocalFile file, FileInfo stored) {
    if (closed || file.isDropped()) {
      file.releaseFromUpload();
      abandon(stored.name());
    } else {
      changes.onUploaded(file, stored);
      publish();
    }
  }

  /** The entries after this one number their keys anew. */
  public void onNumberingEnded(long sequence) {
    changes.onNumberingEnded(sequence);
  }

  public void allowRewrites(boolean allowed) {
    rewritesAllowed = allowed;
  }

  /** Takes the one right to replace files, until the rewrite is committed or cancelled. */
  boolean beginRewrite() {
    return rewritesAllowed && !closed && !lifecycle.stage().handedOver() && changes.beginRewrite();
  }

  void cancelRewrite() {
    changes.cancelRewrite();
  }

  /** Publishes a change to the list of files, to which flushes may have added meanwhile. */
  void finishRewrite(UnaryOperator<FileSet> change, List<FileInfo> outputs) {
    if (closed) {
      outputs.forEach(file -> abandon(file.name()));
    } else {
      changes.finishRewrite(change);
      publish();
    }
  }

  /** Ends a rewrite that has changed no file. */
  void finishIndexing(List<Volume> volumes, Optional<FileList> list) {
    changes.finishIndexing(volumes, list);
    publish();
  }

  /** Publishes all that is ready, unless a checkpoint is already on its way. */
  public void publish() {
    if (publishing || closed) {
      return;
    }
    switch (lifecycle.stage()) {
      case Stage.Opening _, Stage.Stopping _ -> {}
      case Stage.Inheriting(Optional<Manifest> first) ->
          first.ifPresent(manifest -> save(manifest, false, false));
      case Stage.Open _ -> publishChanges(_ -> false);
      case Stage.Sealing(long dueAt) ->
          publishChanges(sequence -> sequence >= dueAt && lifecycle.leavesLittleAfter(sequence));
      case Stage.Sealed _ -> {
        // The children take over the manifest that holds the last entry, so none may follow it.
        if (!isFlushedThroughLog()) {
          publishChanges(_ -> true);
        }
      }
    }
  }

  /** {@code seals} tells by its last entry whether the manifest is a sealed one. */
  private void publishChanges(LongPredicate seals) {
    List<FrozenEntries> ready = changes.ready();
    if (saveThrough >= 0 && (ready.isEmpty() || ready.getLast().lastSequence() <= savedThrough)) {
      return;
    }
    if (!ready.isEmpty() && tables.needsSegment(ready.getLast())) {
      storeTable(ready.getLast());
      return;
    }
    PendingChanges.Draft draft = changes.draft();
    Manifest next = draft.manifest();
    boolean sealed = seals.test(next.sequence());
    if (draft.changed() || objects.awaitManifest() || sealed != data.checkpoint().sealed()) {
      if (ready.isEmpty() && next.sequence() < objects.dueSequence(draft.withRewrite())) {
        // An earlier epoch's last manifest may hold more, and must not seem to be superseded.
        flushInherited();
        return;
      }
      boolean forgets = mayForgetMarks(next.sequence(), sealed);
      save(
          forgets ? next.withMarks(ResendWatermarks.newestOnly(next.marks())) : next,
          draft.withRewrite(),
          sealed);
    }
  }

  private void flushInherited() {
    if (!flushesInherited) {
      flushesInherited = true;
      lifecycle.flushThrough(objects.dueSequence(true));
    }
  }

  private void storeTable(FrozenEntries entries) {
    publishing = true;
    List<String> keys =
        Stream.generate(() -> objects.reserve(ObjectKeys.Kind.TABLE))
            .limit(StoredTable.COPIES)
            .toList();
    upload(
        Loop.Pool.UPLOAD,
        tables.storing(entries, keys),
        segments -> {
          tables.onStored(entries, segments);
          stopPublishing();
          workers.uploader().fillSlots();
        },
        failure -> onFailure(keys, failure));
  }

  /** A sealed region keeps them all, since its children log parts before they have the marks. */
  private boolean mayForgetMarks(long sequence, boolean sealed) {
    return sequence >= intake.uncheckedThrough() && !sealed;
  }

  private void save(Manifest manifest, boolean withRewrite, boolean sealed) {
    checkSuccessor(manifest);
    publishing = true;
    String key = objects.reserveManifest(manifest.sequence(), sealed);
    Origin origin = intake.origin(manifest.tombstones().appliedThrough());
    String name = origin.name(key);
    List<String> flags = objects.flagsOf(manifest);
    upload(
        Loop.Pool.UPLOAD,
        StoreNeed.MANIFEST.of(
            () -> {
              manifest.save(services.files().kept().keeping(), key, origin);
              return lower(flags);
            }),
        left -> {
          left.forEach(workers.janitor()::deleteLater);
          prove(
              key,
              () -> {
                if (saveThrough >= 0) {
                  onSaved(manifest.sequence());
                } else {
                  Checkpoint next = data.checkpoint().next(manifest.sequence(), name);
                  lifecycle.onStored(sealed, () -> commit(next, manifest, withRewrite));
                }
              });
        },
        failure -> {
          putInDoubt = true;
          workers.janitor().deleteLater(key);
          onFailure(List.of(key), failure);
        });
  }

  private void commit(Checkpoint next, Manifest manifest, boolean withRewrite) {
    committing = manifest.sequence();
    writer.publish(
        next,
        () -> {
          if (saveThrough < 0) {
            committing = -1;
            onCommitted(next, manifest, withRewrite);
          }
        });
  }

  private void checkSuccessor(Manifest next) {
    Manifest current = data.manifest();
    Invariant.check(!publishing, "one checkpoint is on its way at a time");
    Invariant.check(
        current.sequence() <= next.sequence() && next.sequence() <= data.buffers().frozenThrough(),
        "a manifest goes on from the last one, and holds only frozen entries");
    Invariant.check(
        current.fileSet().serialsEnd() <= next.fileSet().serialsEnd()
            && current.tombstones().appliedThrough() <= next.tombstones().appliedThrough(),
        "a manifest's serials and deletes never go back");
    Invariant.check(
        data.awaitsParent() || objects.mayList(next),
        "a manifest lists only what the last one did or this epoch has stored, and nothing that is"
            + " to be deleted");
  }

  /** A proof that fails may yet land, so its manifest is not given up. */
  private void prove(String manifest, Runnable publish) {
    Runnable onProven =
        () -> {
          backoff.reset();
          if (closed) {
            stopPublishing();
          } else {
            publish.run();
          }
        };
    if (closed) {
      onProven.run();
      return;
    }
    String key = ManifestProofs.keyOf(manifest);
    Runnable timed = workers.uploader().timeEmptyPut();
    upload(
        Loop.Pool.UPLOAD,
        StoreNeed.MANIFEST.of(
            () -> {
              services.context().store().put(key, Slice.EMPTY);
              return key;
            }),
        _ -> {
          timed.run();
          onProven.run();
        },
        failure -> {
          putInDoubt = true;
          report(List.of(key), failure);
          services.loop().after(backoff.next(), () -> prove(manifest, publish));
        });
  }

  /**
   * Before the checkpoint, so that they never hide the loss of a committed manifest. Returns those
   * that are left, since a store that cannot delete must not stop flushes. Blocks.
   */
  private List<String> lower(List<String> flags) {
    try {
      if (!flags.isEmpty()) {
        services.context().store().deleteAll(flags);
      }
      return List.of();
    } catch (IOException _) {
      return flags;
    }
  }

  private void report(List<String> keys, Exception failure) {
    services.metrics().storeFailures.increment();
    if (!backoff.failing()) {
      LOG.warn(
          "region {}: cannot store {}: {}", region, String.join(" or ", keys), failure.toString());
    }
  }

  private void onFailure(List<String> keys, Exception failure) {
    report(keys, failure);
    keys.forEach(this::abandon);
    services.loop().after(backoff.next(), this::stopPublishing);
  }

  /** Only for when the log was not asked: otherwise a closed epoch cannot tell what is listed. */
  private void stopPublishing() {
    publishing = false;
    if (closed) {
      close();
    }
    publish();
  }

  private void onCommitted(Checkpoint checkpoint, Manifest manifest, boolean withRewrite) {
    putInDoubt = false;
    objects.onCommitted(checkpoint, manifest);
    changes.onCommitted(manifest, withRewrite);
    boolean inherited = data.awaitsParent();
    data.install(checkpoint, manifest);
    changes.releaseUploads(LocalFile::isDropped).stream()
        .map(FileInfo::name)
        .filter(objects::isUnlisted)
        .forEach(this::abandon);
    countFiles();
    if (mayForgetMarks(checkpoint.sequence(), checkpoint.sealed())) {
      data.marks().forgetBefore(manifest.marks());
    }
    LOG.debug("region {}: epoch {} published {}", region, epoch(), checkpoint);
    publishing = false;
    lifecycle.onCommitted();
    if (inherited) {
      makeUpMissedDeletes();
    }
    workers.compactor().offer(this);
    workers.results().offer(this);
    // In this order, or on a full link the next manifest would queue behind the next files.
    publish();
    workers.uploader().fillSlots();
  }

  private void countFiles() {
    gauges.set(data.manifest().files().size(), data.fileBytes());
  }
}
