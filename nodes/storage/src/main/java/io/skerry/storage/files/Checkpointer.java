package io.skerry.storage.files;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.storage.data.Marks;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.Stage;
import io.skerry.storage.intake.Intake;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.RulePurge;
import io.skerry.storage.manifest.SharedFiles;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one epoch's finished flushes and compactions into checkpoints, one at a time: it stores a
 * manifest, has the log name it, and only then swaps buffers for files and lets old objects go.
 *
 * <p>Nothing here outlives the epoch. A later one never lists a file that this one left unlisted,
 * which is what makes it safe to delete such files.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private final int region;
  private final RegionData data;
  private final Log.RegionWriter writer;
  private final Intake intake;
  private final Milestones lifecycle;
  private final Services services;
  private final FileWorkers workers;
  private final ObjectKeys keys;
  private final Backoff backoff = new Backoff();
  private final RegionDeletes deletes = new RegionDeletes();
  private final RulePurge rulePurge = new RulePurge();
  private final Flusher.Turn turn = new Flusher.Turn();

  /** The objects that are being written, or are written and may yet be listed. */
  private final Set<String> unlisted = new TreeSet<>();

  /** By the last sequence of the frozen entries; they may finish in any order. */
  private final Map<Long, FileInfo> flushed = new TreeMap<>();

  private @Nullable UnaryOperator<FileSet> rewrite;
  private boolean rewriting;
  private boolean rewritesAllowed;
  private boolean publishing;
  private boolean closed;

  /** What the region adds to the node's gauges of files. */
  private long countedFiles;

  private long countedBytes;

  public Checkpointer(
      int region,
      RegionData data,
      Log.RegionWriter writer,
      Intake intake,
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
    keys = new ObjectKeys(services.context().cluster(), region, writer.epoch());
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

  Flusher.Turn turn() {
    return turn;
  }

  public RegionDeletes deletes() {
    return deletes;
  }

  RulePurge rulePurge() {
    return rulePurge;
  }

  boolean closed() {
    return closed;
  }

  /** Begins work, once the data is at the checkpoint that the epoch inherited. */
  public void start() {
    countFiles();
    workers.flusher().offer(this);
    workers.compactor().offer(this);
  }

  public void close() {
    closed = true;
    countFiles();
    if (!publishing) {
      unlisted.forEach(workers.janitor()::deleteLater);
      unlisted.clear();
    }
  }

  /** Names a file that is about to be written. */
  String reserveFile() {
    String key = keys.nextData();
    unlisted.add(key);
    return key;
  }

  /** Gives up on an object that will never be listed. A failed put may still land, much later. */
  void abandon(String key) {
    unlisted.remove(key);
    if (closed) {
      workers.janitor().deleteLater(key);
    } else {
      workers.janitor().sweepLater(this);
    }
  }

  /** The stored objects that no manifest lists, or ever will. */
  List<String> garbageAmong(List<String> stored) {
    Set<String> listed = objectsOf(data.checkpoint(), data.manifest());
    return stored.stream()
        .filter(key -> ObjectKeys.epochOf(key).orElse(Long.MAX_VALUE) <= epoch())
        .filter(key -> !listed.contains(key) && !unlisted.contains(key))
        .toList();
  }

  boolean isFlushed(RegionData.Frozen frozen) {
    return frozen.buffer() == null || flushed.containsKey(frozen.lastSequence());
  }

  void onFlushed(RegionData.Frozen frozen, FileInfo file) {
    if (closed) {
      abandon(file.name());
    } else {
      flushed.put(frozen.lastSequence(), file);
      publish();
    }
  }

  public void allowRewrites(boolean allowed) {
    rewritesAllowed = allowed;
  }

  /** Takes the one right to replace files, until the rewrite is committed or cancelled. */
  boolean beginRewrite() {
    if (rewriting || closed || lifecycle.stage().handedOver() || !rewritesAllowed) {
      return false;
    }
    rewriting = true;
    return true;
  }

  void cancelRewrite() {
    rewriting = false;
  }

  /** Publishes a change to the list of files, to which flushes may have added meanwhile. */
  void finishRewrite(UnaryOperator<FileSet> change, List<FileInfo> outputs) {
    if (closed) {
      outputs.forEach(file -> abandon(file.name()));
    } else {
      rewrite = change;
      publish();
    }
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
      case Stage.Open _ -> publishChanges(Long.MAX_VALUE);
      case Stage.Sealing(long dueAt) -> publishChanges(dueAt);
      case Stage.Sealed _ -> {
        // The children take over the manifest that holds the last entry, so none may follow it.
        if (data.checkpoint().sequence() < intake.logged()) {
          publishChanges(0);
        }
      }
    }
  }

  /** The manifest is a sealed one if it reaches the entry {@code sealedFrom}. */
  private void publishChanges(long sealedFrom) {
    Checkpoint last = data.checkpoint();
    Manifest current = data.manifest();
    boolean withRewrite = rewrite != null;
    FileSet set = rewrite == null ? current.fileSet() : rewrite.apply(current.fileSet());
    List<FileInfo> files = new ArrayList<>(set.files());
    long sequence = current.sequence();
    List<Mark> marks = current.marks();
    Slice definitions = current.definitions();
    for (RegionData.Frozen frozen : data.frozen()) {
      if (!isFlushed(frozen)) {
        break;
      }
      sequence = frozen.lastSequence();
      marks = frozen.marks();
      definitions = frozen.definitions();
      Optional.ofNullable(flushed.get(sequence)).ifPresent(files::add);
    }
    Tombstones tombstones = deletes.addTo(set.tombstones(), sequence, files.size());
    boolean withDelete = tombstones.appliedThrough() > current.tombstones().appliedThrough();
    boolean sealed = sequence >= sealedFrom;
    if (withRewrite || withDelete || sealed != last.sealed() || sequence > current.sequence()) {
      List<Mark> kept = mayForgetMarks(sequence, sealed) ? Marks.newestOnly(marks) : marks;
      save(
          new Manifest(
              region, sequence, List.copyOf(files), kept, definitions, tombstones, set.rules()),
          withRewrite,
          sealed);
    }
  }

  /** A sealed region keeps them all, since its children log parts before they have the marks. */
  private boolean mayForgetMarks(long sequence, boolean sealed) {
    return sequence >= intake.uncheckedThrough() && !sealed;
  }

  private void save(Manifest manifest, boolean withRewrite, boolean sealed) {
    publishing = true;
    String key = keys.nextManifest(data.checkpoint(), manifest.sequence(), sealed);
    unlisted.add(key);
    Loop loop = services.loop();
    loop.offload(
        Loop.Pool.IO,
        () -> manifest.save(services.context().store(), key),
        _ -> {
          backoff.reset();
          if (closed) {
            stopPublishing();
            return;
          }
          Checkpoint next = data.checkpoint().next(manifest.sequence(), key);
          lifecycle.onStored(
              sealed, () -> writer.publish(next, () -> onCommitted(next, manifest, withRewrite)));
        },
        failure -> {
          services.metrics().storeFailures.increment();
          if (!backoff.failing()) {
            LOG.warn("region {}: cannot store {}: {}", region, key, failure.toString());
          }
          workers.janitor().deleteLater(key);
          abandon(key);
          loop.after(backoff.next(), this::stopPublishing);
        });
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
    Set<String> listed = objectsOf(checkpoint, manifest);
    // The manifest goes first, so that one that is in the store finds its files there.
    if (data.checkpoint().version() > 0) {
      workers.janitor().deleteLater(data.checkpoint().manifest());
    }
    for (FileInfo file : data.manifest().files()) {
      if (!listed.contains(file.name()) && !SharedFiles.isShared(file, region)) {
        workers.janitor().deleteLater(file.name());
      }
    }
    unlisted.removeIf(listed::contains);
    flushed.keySet().removeIf(sequence -> sequence <= checkpoint.sequence());
    data.install(checkpoint, manifest);
    countFiles();
    if (mayForgetMarks(checkpoint.sequence(), checkpoint.sealed())) {
      data.marks().forgetBefore(manifest.marks());
    }
    if (withRewrite) {
      rewrite = null;
      rewriting = false;
    }
    LOG.debug("region {}: epoch {} published {}", region, epoch(), checkpoint);
    publishing = false;
    lifecycle.onCommitted();
    workers.compactor().offer(this);
    publish();
  }

  private void countFiles() {
    long files = closed ? 0 : data.manifest().files().size();
    long bytes = closed ? 0 : data.fileBytes();
    services.metrics().addFiles(files - countedFiles, bytes - countedBytes);
    countedFiles = files;
    countedBytes = bytes;
  }

  private static Set<String> objectsOf(Checkpoint checkpoint, Manifest manifest) {
    Set<String> keys = new HashSet<>();
    keys.add(checkpoint.manifest());
    manifest.files().forEach(file -> keys.add(file.name()));
    return keys;
  }
}
