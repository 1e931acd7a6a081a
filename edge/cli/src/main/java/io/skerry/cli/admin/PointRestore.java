package io.skerry.cli.admin;

import io.skerry.api.admin.ReplicaLabelRules;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LsmSettings;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupTexts;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Retention;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.HeededDeletes;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Writes a backup's points into a running cluster, through its import endpoint. */
final class PointRestore implements Closeable {
  private static final long DISK_CACHE_BYTES = 1L << 30;
  private static final int BATCH_BYTES = 1 << 20;

  /** Parts of the backup's files, which must not outlive the command. */
  private final Path cache;

  PointRestore() throws IOException {
    cache = Files.createTempDirectory("skerry-restore-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  BackupScan open(ObjectStore backups, OptionalLong number) throws IOException {
    LsmSettings caches = LsmSettings.defaults().withDiskCacheBytes(DISK_CACHE_BYTES);
    LocalDisk disk = new LocalDisk(cache);
    return new BackupScan(
        backups,
        new DirectoryStore(Files.createDirectories(cache.resolve("rewritten"))),
        store -> new FileStore(store, disk, Metrics.NONE, caches, System::nanoTime),
        number);
  }

  /** The selections with their matchers on the backup's or the receiver's replica label as such. */
  static List<Selection> onReplicas(
      List<Selection> asked, ClusterSettings backup, ClusterSettings receiver) {
    List<String> labels =
        List.of(ReplicaFilters.of(backup).label(), ReplicaFilters.of(receiver).label());
    List<Selection> selections = new ArrayList<>();
    for (Selection each : asked) {
      Selection selection =
          each.withMatchers(
              each.matchers().stream()
                  .map(matcher -> labels.contains(matcher.name()) ? matcher.asOnReplica() : matcher)
                  .toList());
      for (ClusterSettings settings : List.of(backup, receiver)) {
        Optional<String> objection = ReplicaLabelRules.objectionTo("restore", selection, settings);
        if (objection.isPresent()) {
          throw new StartupException(objection.get());
        }
      }
      selections.add(selection);
    }
    return selections;
  }

  /** Returns the number of series. */
  static long copy(
      BackupScan scan,
      List<Selection> selections,
      ClusterSettings receiver,
      RestoreWriter writer,
      RestoredRange range,
      ShownPoints shown)
      throws IOException {
    long intervalMillis = scan.backup().settings().get(Replicas.INTERVAL);
    if (intervalMillis > receiver.get(Replicas.INTERVAL)) {
      throw new StartupException(
          "the backup's HA pairs poll more rarely than this cluster expects, and would count twice; run 'skerry replica-label --interval %ds' first"
              .formatted(Math.ceilDiv(intervalMillis, 1000)));
    }
    boolean mayCutScrapes =
        selections.getFirst().use() == Selection.Use.RESTORE
            && !ReplicaFilters.of(scan.backup().settings()).label().isEmpty();
    try {
      long series =
          scan.run(
              selections,
              receiver.get(Retention.SETTING).visible(),
              new CopyThreads(),
              () ->
                  new Batches(
                      writer,
                      new RestoredVoids(shown, ReplicaFilters.of(receiver).label()),
                      range,
                      new CutScrapes(
                          range,
                          TimeUnit.MILLISECONDS.toNanos(intervalMillis),
                          mayCutScrapes ? selections : List.of())));
      writer.confirm();
      return series;
    } catch (IOException | MalformedException failure) {
      ErasureOptions.warnIfDeletedMeanwhile(
          limit -> scan.deletedMeanwhile(selections, limit, new CopyThreads()));
      throw failure;
    }
  }

  @Override
  public void close() {
    delete(cache.toFile());
  }

  private static void delete(File tree) {
    for (File part : Objects.requireNonNullElse(tree.listFiles(), new File[0])) {
      delete(part);
    }
    var _ = tree.delete();
  }

  private static final class Batches implements BackupScan.Sink {
    private final RestoreWriter writer;
    private final RestoredRange range;
    private final CutScrapes cuts;
    private final RestoredVoids voids;
    private RestoreWriter.Batch batch;

    Batches(RestoreWriter writer, RestoredVoids voids, RestoredRange range, CutScrapes cuts) {
      this.range = range;
      this.cuts = cuts;
      this.voids = voids;
      this.writer = writer;
      batch = writer.newBatch();
    }

    @Override
    public Optional<Selection> rangeOfTwins() {
      return Optional.of(range.asked());
    }

    @Override
    public void addTwins(SeriesKey key, Points part) throws IOException {
      addLine(key, range.ofTwins(key, part));
    }

    @Override
    public List<Selection> toSee() {
      return cuts.nearBounds();
    }

    @Override
    public void see(SeriesKey key, Points part) {
      cuts.see(key, part);
    }

    @Override
    public void add(SeriesKey key, Points part) throws IOException {
      addLine(key, RollupTexts.ofStored(key, voids.of(key, cuts.of(key, range.of(key, part)))));
    }

    @Override
    public void addBuckets(SeriesKey key, List<Bucket> buckets) throws IOException {
      addLine(
          RollupTexts.keyOfBuckets(key),
          RollupTexts.ofBuckets(buckets.stream().filter(each -> range.has(key, each)).toList()));
    }

    private void addLine(SeriesKey key, Points points) throws IOException {
      SeriesKey own = StoredKey.of(key, Slice.EMPTY).asSeries().spelled(key.spelling());
      batch.add(new HeededDeletes.Part(own, points));
      if (batch.bytes() >= BATCH_BYTES) {
        finish();
      }
    }

    @Override
    public void finish() throws IOException {
      writer.add(batch);
      batch = writer.newBatch();
    }
  }
}
