package io.skerry.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.format.Levels;
import io.skerry.lsm.FileStore;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.Bucket;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RetentionClock;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has three points of the metric {@code left}, from the first nanoseconds of 1970. */
class BackupScanTest implements BackupScan.Sink {
  private final Rig rig = new Rig(1, 1);
  private final SimStore source = rig.world.store();
  private final List<String> restored = new ArrayList<>();
  private int points;

  @BeforeEach
  void flush() throws IOException {
    rig.world.cluster().format(source);
    rig.write(0, 3, 0);
    rig.flush(0);
  }

  @Test
  void pointsInTheirGraceGoToAReceiverThatKeepsThem() throws IOException {
    Retention hiding =
        Retention.KEEP_ALL.withPolicy(Policy.KEEP_ALL.withPeriod(1_000)).withClockAt(1_000_000);
    SettingsStore.update(source, old -> old.with(Retention.SETTING, hiding));
    assertThat(restore(backUp(), hiding.visible())).isZero();
    assertThat(restore(backUp(), Cutoffs.NONE)).isEqualTo(1);
    assertThat(points).isEqualTo(3);
  }

  @Test
  void onlyADeleteThatCoversARestoredPointIsUndone() throws IOException {
    BackupScan scan = backUp();
    List<AuditLine> later =
        List.of(
            delete(1, Matcher.metric("right"), 0),
            delete(2, new Matcher(Matcher.Type.EQUAL, "by", "g1"), 3),
            delete(3, new Matcher(Matcher.Type.EQUAL, "by", "g2"), 0),
            delete(4, Matcher.metric("left"), 4),
            delete(5, Matcher.metric("left"), 0));
    SettingsStore.update(source, old -> old.with(AuditLog.RECENT, new AuditLog.Page(later)));
    scan.erasures().learnFrom(source);
    restore(scan, Cutoffs.NONE);
    assertThat(scan.undoneDeletes()).extracting(AuditLine::id).containsExactly(2L, 5L);
  }

  @Test
  void aDeleteOfItsPointsDuringARunIsNamed() throws IOException {
    BackupScan scan = backUp();
    scan.erasures().learnFrom(source);
    List<AuditLine> later =
        List.of(delete(1, Matcher.metric("absent"), 0), delete(2, Matcher.metric("left"), 0));
    SettingsStore.update(source, old -> old.with(AuditLog.RECENT, new AuditLog.Page(later)));
    assertThat(scan.deletedMeanwhile(List.of(Selection.of()), 10, Workforce.SERIAL))
        .singleElement()
        .asString()
        .startsWith("delete 2: ");
    assertThat(
            scan.deletedMeanwhile(
                List.of(Selection.of(Matcher.metric("right"))), 10, Workforce.SERIAL))
        .isEmpty();
  }

  @Test
  void aDeleteThatCutsARestoredPointsBucketIsUndoneToo() throws IOException {
    var hourly = new RollupPeriods(List.of(new RollupPeriods.Kept(3_600_000, Policy.FOREVER)));
    Retention rolling =
        RetentionChange.NONE.applyTo(
            Retention.KEEP_ALL.withPolicy(Policy.KEEP_ALL.withPeriod(86_400_000, hourly)),
            1_000_000_000);
    SettingsStore.update(source, old -> old.with(Retention.SETTING, rolling));
    BackupScan scan = backUp();
    List<AuditLine> later =
        List.of(delete(1, Matcher.metric("left"), 4), delete(2, Matcher.metric("left"), 1_000_000));
    SettingsStore.update(source, old -> old.with(AuditLog.RECENT, new AuditLog.Page(later)));
    scan.erasures().learnFrom(source);
    restore(scan, Cutoffs.NONE);
    assertThat(scan.undoneDeletes()).extracting(AuditLine::id).containsExactly(1L);
  }

  @Test
  void everySelectorGivesCopiesAndEachOnce() throws IOException {
    writePairs();
    Selection copies =
        Selection.of(
            Matcher.equal("site", "s1"),
            new Matcher(Matcher.Type.REGEX, "replica", ".*").asOnReplica());
    backUp()
        .run(
            List.of(copies, Selection.of(Matcher.metric("kw"))),
            Cutoffs.NONE,
            Workforce.SERIAL,
            () -> this);
    assertThat(restored)
        .containsExactlyInAnyOrder(
            "a copy of kw", "a copy of kw", "a copy of volts", "a copy of volts");
  }

  @Test
  void aLaterDeleteByReplicaCountsAsUndone() throws IOException {
    writePairs();
    BackupScan scan = backUp();
    var ofA =
        Selector.of(
            List.of(
                Matcher.metric("kw"),
                Matcher.equal("site", "s1"),
                Matcher.equal("replica", "a").asOnReplica()));
    var page = new AuditLog.Page(List.of(delete(1, ofA, 0)));
    SettingsStore.update(source, old -> old.with(AuditLog.RECENT, page));
    scan.erasures().learnFrom(source);
    scan.run(
        List.of(Selection.of(Matcher.equal("site", "s1"))),
        Cutoffs.NONE,
        Workforce.SERIAL,
        () -> this);
    assertThat(scan.undoneDeletes()).extracting(AuditLine::id).containsExactly(1L);
    assertThat(restored)
        .containsExactlyInAnyOrder(
            "a copy of kw", "a copy of kw", "a copy of volts", "a copy of volts");
  }

  @Test
  void theBucketThatTheCutoffCutsIsRestored() throws IOException {
    var series = new SeriesKey().set("kwh", new byte[0], 0, 0);
    var mark = new RollupMark(3_600_000, RollupMark.Readers.ALL, RollupMark.Column.POINTS);
    store(
        new BatchBuilder()
            .row(
                Schema.of("kwh"),
                Slice.of(mark.after(series)),
                Duration.ofMinutes(10).toNanos(),
                1.0));
    var hourly = new RollupPeriods(List.of(new RollupPeriods.Kept(3_600_000, 2 * 86_400_000)));
    Retention rolling =
        new Retention(
                Policy.KEEP_ALL.withPeriod(86_400_000, hourly),
                1000,
                RetentionClock.UNSTARTED,
                List.of())
            .withClockAt(Duration.ofDays(2).plusMinutes(30).toMillis());
    SettingsStore.update(source, old -> old.with(Retention.SETTING, rolling));
    backUp()
        .run(
            List.of(Selection.of(Matcher.metric("kwh"))),
            Cutoffs.NONE,
            Workforce.SERIAL,
            () -> this);
    assertThat(restored).containsExactly("kwh");
  }

  @ParameterizedTest
  @CsvSource({"5, true, 1", "5, false, 0", "6, true, 0"})
  void anOldBackupsSeriesThatMayHaveBeenErasedWithoutARecordAreNamed(
      int level, boolean expires, int named) throws IOException {
    BatchBuilder batch = new BatchBuilder();
    batch.row(
        Schema.of("smart_meter_kwh", "meter_kwh"), Keys.encode(Map.of("db", "grid")), 5, 1.0, 2.0);
    batch.row(Schema.of("node_cpu_seconds"), Keys.encode(Map.of("job", "j")), 5, 1.0);
    store(batch);
    source.deleteAll(source.list("formats/levels/"));
    new LevelStore(source).format(new Levels(level, level));
    BackupScan scan = backUp();
    if (expires) {
      Retention week = Retention.KEEP_ALL.withPolicy(Policy.KEEP_ALL.withPeriod(604_800_000));
      SettingsStore.update(source, old -> old.with(Retention.SETTING, week));
    }
    scan.erasures().learnFrom(source);
    assertThat(scan.unrecordedSeries(List.of(Selection.of()), 10, Workforce.SERIAL))
        .hasSize(named)
        .allMatch(series -> series.contains("smart_meter_kwh"));
  }

  private void writePairs() {
    BatchBuilder batch = new BatchBuilder();
    for (String replica : List.of("a", "b")) {
      Slice labels = Keys.encode(Map.of("site", "s1", "replica", replica));
      batch.row(
          Schema.of("kw", "volts"),
          ReplicaMarks.replaceLabel("replica".getBytes(UTF_8), labels),
          5,
          1.0,
          2.0);
    }
    store(batch);
  }

  private void store(BatchBuilder batch) {
    long before = rig.sender.acknowledged(0);
    rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) > before);
    rig.flush(0);
  }

  @Override
  public void add(SeriesKey key, Points part) {
    boolean marked =
        ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length()) < key.length();
    restored.add((marked ? "a copy of " : "") + key.metric());
    points += part.size();
  }

  @Override
  public void addBuckets(SeriesKey key, List<Bucket> buckets) {
    throw new AssertionError("nothing asked for buckets");
  }

  @Override
  public void finish() {}

  private static AuditLine delete(long id, Matcher matcher, long fromNanos) {
    return delete(id, Selector.of(List.of(matcher)), fromNanos);
  }

  private static AuditLine delete(long id, Selector selector, long fromNanos) {
    var deletion = new Deletion(List.of(selector), fromNanos, Long.MAX_VALUE);
    return AuditLine.ofDelete(
        new Deletes.Delete(id, id, id, deletion, Deletes.Reach.EVERYWHERE), "", "salt");
  }

  private long restore(BackupScan scan, Cutoffs receiver) throws IOException {
    return scan.run(
        List.of(Selection.of(Matcher.metric("left"))), receiver, Workforce.SERIAL, () -> this);
  }

  private BackupScan backUp() throws IOException {
    SimStore backups = new SimWorld(0, rig.world.cluster()).store();
    new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    return new BackupScan(backups, backups.copy(), FileStore::forOneJob, OptionalLong.empty());
  }
}
