package io.skerry.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Waiver;
import io.skerry.series.Selection;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.data.LoggedPoints;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.region.Region;
import io.skerry.storage.services.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny().withWriteBufferBytes(1 << 20).withFlushAge(Duration.ofHours(1));

  private final Set<String> written = new TreeSet<>();
  private Rig rig = new Rig(1, 1, SETTINGS);
  private long nanos;

  @Test
  void aKeyIsLoggedOnceThroughFlushesMovesAndFailovers() {
    write(0, 100);
    rig.flush(0);
    assertThat(loggedBytes(0, 100)).isLessThan(1_000);
    write(100, 110);
    rig.move(0, "s2");
    assertThat(loggedBytes(0, 110)).isLessThan(1_100);
    rig.host("s2").losePower();
    rig.lead("s3", 0);
    assertAllShow();
    assertThat(loggedBytes(0, 110)).isLessThan(1_100);
    rig.flush(0);
    assertAllShow();
    assertThat(rig.manifest(0).files()).allMatch(data("s3").table()::describes);
  }

  @Test
  void largeTablesAreLoadedInTurnAndTheFirstRegionsReplayMeanwhile() {
    failOverWithLargeTables(Duration.ofMillis(300));
    rig.await("the first replay", () -> replayed() > 0);
    rig.runMillis(150);
    assertThat(replayed()).isBetween(4L, 8L);
    rig.await("the last replay", () -> replayed() == 12);
    assertAllShow();
  }

  @Test
  void noTableWaitsLongBehindLoadsThatHang() {
    failOverWithLargeTables(Duration.ofHours(1));
    rig.runMillis(3_500);
    assertThat(rig.node("s2").regions().all()).hasSize(12).allMatch(Region::awaitsStore);
  }

  @Test
  void regionsThatLeaveWhileTheirTablesLoadOrWaitHoldUpNoOther() {
    failOverWithLargeTables(Duration.ofMillis(300));
    rig.runMillis(150);
    IntStream.range(1, 12)
        .filter(region -> region % 3 != 0)
        .forEach(region -> rig.order("s2", new RegionOrder.Drop(region)));
    rig.runMillis(750);
    assertThat(rig.node("s2").regions().all()).hasSize(4).allMatch(Region::settled);
    assertAllShow();
  }

  @Test
  void tablesThatFailedInAnOutageAreLoadedAfterIt() {
    failOverWithLargeTables(Duration.ofMillis(300));
    rig.world.store().failGets(key -> key.endsWith(".table"));
    rig.runMillis(3_000);
    var regions = rig.node("s2").regions().all();
    assertThat(regions).hasSize(12).allMatch(Region::awaitsStore);
    rig.world.store().failGets(_ -> false);
    rig.await("the tables", () -> regions.stream().noneMatch(Region::awaitsStore));
    rig.await("the last replay", () -> replayed() == 12);
    assertAllShow();
  }

  @Test
  void theFilesThatRulesReadAreFetchedOnceNoTableWaits() {
    var lsm = StorageSettings.defaults().lsm().withDay(Rig.UNSETTLED.lsm().day());
    failOverWithLargeTables(SETTINGS.withLsm(lsm), Duration.ofMillis(300));
    rig.host("s2").disk().setCapacity(1L << 40);
    // One region learns of its file only while tables wait.
    rig.order("s2", new RegionOrder.Drop(11));
    rig.runMillis(200);
    rig.lead("s2", 11);
    rig.await("the last replay", () -> replayed() == 12);
    rig.runMillis(500);
    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total")).isEqualTo(12);
  }

  private void failOverWithLargeTables(Duration perGet) {
    failOverWithLargeTables(SETTINGS, perGet);
  }

  private void failOverWithLargeTables(StorageSettings settings, Duration perGet) {
    rig = new Rig(1, 12, settings.withWriteBufferBytes(4 << 20));
    nanos = rig.node("s1").services().loop().wallMillis() * 1_000_000;
    for (int region = 0; region < 12; region++) {
      write(region, 0, 400);
      rig.flush(region);
      write(region, 0, 1);
    }
    rig.world.store().delayGets(key -> key.endsWith(".table"), perGet);
    rig.host("s2").disk().setCapacity(0);
    rig.host("s1").losePower();
    IntStream.range(0, 12)
        .forEach(region -> rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty())));
  }

  private long replayed() {
    return rig.node("s2").regions().all().stream().filter(Region::settled).count();
  }

  @Test
  void regionsThatAwaitTheirTablesKeepNoMoreKeysThanTheNodeHasRoomFor() {
    int regions = 16;
    int devices = 400;
    rig = new Rig(1, regions, SETTINGS);
    for (int region = 0; region < regions; region++) {
      write(region, 0, 10);
      rig.flush(region);
    }
    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(5));
    rig.host("s1").losePower();
    for (int region = 0; region < regions; region++) {
      rig.lead("s2", region);
      write(region, 0, devices);
    }

    long keeping =
        IntStream.range(0, regions)
            .filter(id -> rig.node("s2").regions().get(id).openLeader().intake().awaitsTable())
            .count();
    assertThat(keeping * devices * 100).isBetween(1L, SETTINGS.writeBufferBytes() / 4);
    write(devices, devices + 10);
    assertThat(data("s2").table().isLacking()).isTrue();
    rig.await("the table", () -> !data("s2").table().isLacking());
    rig.world.store().delayGets(_ -> false, Duration.ZERO);
    assertAllShow();
    rig.flush(0);
    write(0, 20);
    rig.lead("s3", 0);
    assertAllShow();
  }

  @Test
  void aFailoverTakesWritesBeforeItHasTheTable() {
    write(0, 100);
    rig.flush(0);
    write(90, 120);
    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(2));
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    write(200, 210);
    write(80, 130);
    assertThat(data("s2").table().isLacking()).isTrue();

    assertAllShow();
    write(300, 301);
    assertThat(loggedBytes(0, 130)).isLessThan(1_300);
    rig.lead("s3", 0);
    assertAllShow();
  }

  @Test
  void aLeaderDeposedInAFlushKeepsItsSuccessorsProvisionalNumbers() {
    write(0, 100);
    rig.flush(0);
    rig.world
        .network()
        .addFilter(
            (from, _, message) ->
                !(from.equals("s1")
                    && (message instanceof LogMessage.Append
                        || message instanceof LogMessage.Appends)));
    send(0, 80, 130);
    rig.runMillis(50);
    rig.askToFlush(0);
    rig.await("the flush to wait for that entry", data("s1").applier()::awaitsFreeze);

    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(5));
    rig.lead("s2", 0);
    rig.order("s1", new RegionOrder.Follow(0));
    rig.await("the successor's entry in its place", rig.sender::idle);
    write(80, 130);
    assertThat(data("s2").table().isLacking()).isTrue();

    rig.await("the follower", () -> data("s1").applied() == rig.log.state(0).nextSequence() - 1);
    assertAllShowOn("s1");
  }

  @Test
  void aGrowingTableHasFewObjectsAndASteadyOneStoresNone() {
    for (int round = 0; round < 100; round++) {
      write(5 * round, 5 * round + 5);
      rig.flush(0);
      assertThat(rig.manifest(0).table().orElseThrow().segments()).hasSizeBetween(1, 4);
    }
    List<String> objects = rig.manifest(0).tableObjects();
    write(0, 500);
    rig.flush(0);
    rig.runMillis(5_000);
    assertThat(storedTables()).containsExactlyInAnyOrderElementsOf(objects);
  }

  @Test
  void aFollowerFetchesNoTableThatItHas() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.world.store().failGets(key -> key.endsWith(".table"));
    rig.world.store().delayPuts(_ -> true, Duration.ofMillis(200));
    for (int round = 0; round < 5; round++) {
      write(20 * round, 20 * round + 10);
      rig.askToFlush(0);
      write(20 * round + 10, 20 * round + 20);
      rig.runMillis(2_000);
    }
    rig.lead("s2", 0);
    assertAllShow();
  }

  @Test
  void quietKeysLeaveMemoryAndTheStore() {
    rig = new Rig(1, 1, SETTINGS.withQuietPeriod(Duration.ofSeconds(5)));
    for (int second = 0; second < 15; second++) {
      writeForASecond(100);
    }
    assertThat(rig.metric("s1", "tables_restarted_total")).isZero();
    for (int second = 0; second < 15; second++) {
      writeForASecond(10);
    }
    assertThat(data("s1").table().current().count()).isEqualTo(11);
    rig.runMillis(20_000);
    assertThat(rig.metric("s1", "tables_restarted_total")).isEqualTo(2);
    assertThat(rig.memory("s1").tableBytes()).isZero();
    assertThat(storedTables()).isEmpty();
    assertAllShow();
  }

  @Test
  void churnStaysWithinTheBudget() {
    rig = new Rig(1, 16, SETTINGS);
    for (int first = 0; first < 40_000; first += 50) {
      write(first / 50 % 16, first, first + 50);
      rig.runMillis(20);
      assertThat(rig.memory("s1").tableBytes()).isLessThan(SETTINGS.writeBufferBytes());
    }
    assertThat(rig.metric("s1", "tables_restarted_total")).isBetween(16.0, 160.0);
    assertAllShow();
  }

  /** If each table gave way in its turn, every key would be logged anew in every round. */
  @ParameterizedTest
  @ValueSource(doubles = {1.15, 1.3, 1.5})
  void theLogGrowsWithTheSeriesThatDoNotFit(double times) {
    Rounds fitting = writeRounds(100);
    assertThat(fitting.bytesPerPoint).isLessThan(5);
    Rounds over = writeRounds((int) (100 * times / fitting.wantedShare));
    assertThat(over.wantedShare).isBetween(times, 1.1 * times);
    // A new key is logged twice.
    double spelledBytes = 2 * 112;
    double notFitting = over.wantedShare < 1.25 ? 0 : 1 - 1 / over.wantedShare;
    assertThat(over.bytesPerPoint).isLessThan(5 + 1.25 * spelledBytes * notFitting);

    rig.host("s1").losePower();
    rig.lead("s2", 0);
    assertAllShow();
  }

  private record Rounds(double bytesPerPoint, double wantedShare) {}

  /** Writes each of so many devices in each region in turn, and measures the later rounds. */
  private Rounds writeRounds(int devices) {
    int regions = 32;
    int rounds = 20;
    rig = new Rig(1, regions, SETTINGS.withWriteBufferBytes(4 << 20));
    written.clear();
    double before = 0;
    for (int round = -5; round < rounds; round++) {
      before = round == 0 ? rig.metric("s1", "part_bytes_total") : before;
      for (int part = 0; part < 4; part++) {
        for (int region = 0; region < regions; region++) {
          write(region, devices * part / 4, devices * (part + 1) / 4);
        }
        rig.runMillis(1_000);
        assertThat(rig.memory("s1").tableBytes()).isLessThan(rig.memory("s1").limit());
      }
    }
    double bytes = rig.metric("s1", "part_bytes_total") - before;
    assertAllShow();
    var usage = rig.node("s1").orders().usage();
    return new Rounds(
        bytes / rounds / regions / devices,
        (double) usage.tableBytes() / (double) usage.tableLimit());
  }

  @Test
  void aMoveMendsADamagedTable() {
    writeAroundAFlush();
    storedTables()
        .forEach(key -> rig.world.store().put(key, Slice.of("damaged".getBytes(ISO_8859_1))));
    rig.move(0, "s2");
    assertAllShow();
  }

  @Test
  void aLostTableCostsNothingIfAllIsFlushed() {
    write(0, 100);
    rig.flush(0);
    rig.host("s1").kill();
    storedTables().forEach(rig.world.store()::delete);
    rig.lead("s2", 0);
    write(50, 150);
    assertAllShow();
    rig.await("a new table", () -> storedTables().containsAll(rig.manifest(0).tableObjects()));
    write(0, 200);
    rig.lead("s3", 0);
    assertAllShow();
  }

  @Test
  void unflushedWritesWaitForALostTable() {
    writeAroundAFlush();
    String key = storedTables().getFirst();
    byte[] saved = rig.world.store().get(key).orElseThrow();
    failOverWithoutTheTable();

    rig.world.store().put(key, Slice.of(saved));
    rig.await("the replay", () -> !data("s2").unreadable());
    assertAllShow();
  }

  @Test
  void aForcedRecoveryGivesUpOnlyTheUnflushedRowsOfALostTable() throws IOException {
    writeAroundAFlush();
    written.removeIf(point -> point.endsWith("@" + nanos));
    failOverWithoutTheTable();

    assertThat(RecoveryBaseline.lostTables(rig.world.store(), rig.world.cluster(), 0).get(0))
        .contains(rig.manifest(0).tableObjects());
    forceRecovery();
    rig.await("the replay", () -> !data("s2").unreadable());
    write(0, 200);
    assertAllShow();
    rig.flush(0);
    rig.lead("s3", 0);
    assertAllShow();
  }

  /** As with the disk that a forced recovery left out, whose manifest has long been replaced. */
  @Test
  void anOldLogIsExportedWithTheNewestTable() throws IOException {
    write(0, 100);
    rig.flush(0);
    var checkpoint = rig.log.state(0).checkpoint();
    written.clear();
    write(50, 150);
    write(0, 150);
    Set<String> unflushed = Set.copyOf(written);
    List<Slice> entries = rig.log.entries(0);
    rig.move(0, "s2");
    write(300, 400);
    rig.flush(0);
    rig.await("the manifest to go", () -> !rig.storedObjects(0).contains(checkpoint.key()));

    assertThat(export(checkpoint, entries)).isEqualTo(unflushed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldLogWithProvisionalEntriesIsExported(boolean tableRestarts) throws IOException {
    write(0, 100);
    rig.flush(0);
    var checkpoint = rig.log.state(0).checkpoint();
    written.clear();
    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(1));
    rig.lead("s2", 0);
    write(95, 105);
    rig.await("the table", () -> !data("s2").table().isLacking());
    write(0, 150);
    Set<String> unflushed = Set.copyOf(written);
    List<Slice> entries = rig.log.entries(0);

    if (tableRestarts) {
      forceRecovery();
      rig.host("s2").post(rig.node("s2").regions().get(0).openLeader()::restartTable);
    }
    write(300, 400);
    rig.flush(0);
    rig.lead("s3", 0);
    write(0, 1);
    rig.flush(0);
    rig.runMillis(10_000);
    assertThat(rig.storedObjects(0)).doesNotContain(checkpoint.key());
    assertThat(export(checkpoint, entries)).isEqualTo(unflushed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherCopyOfATableWillDoAndTheNextFlushMakesAnother(int lost) {
    writeAroundAFlush();
    rig.world.store().delete(rig.manifest(0).tableObjects().get(lost));
    rig.host("s1").kill();
    rig.lead("s2", 0);
    assertAllShow();

    rig.runMillis(5_000);
    write(0, 1);
    rig.flush(0);
    assertThat(storedTables()).containsAll(rig.manifest(0).tableObjects());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatWasStoredOnceIsReplacedWithoutAWrite(boolean withUnflushed) throws IOException {
    write(0, 100);
    rig.flush(0);
    if (withUnflushed) {
      write(50, 150);
    }
    rig.host("s1").kill();
    String only = storeTableOnce();
    rig.lead("s2", 0);
    rig.await("another table", () -> !rig.manifest(0).tableObjects().contains(only));
    rig.runMillis(1_000);
    long version = rig.log.state(0).checkpoint().version();
    rig.runMillis(2_000);
    assertThat(rig.log.state(0).checkpoint().version()).isEqualTo(version);

    write(0, 150);
    rig.world.store().delete(only);
    rig.host("s2").kill();
    rig.lead("s3", 0);
    assertAllShow();
  }

  /** Rewrites the manifest as 0.7.0 would have stored it, and returns the key of its table. */
  private String storeTableOnce() throws IOException {
    Manifest was = rig.manifest(0);
    StoredTable table = was.table().orElseThrow();
    StoredTable.Segment both = table.segments().getFirst();
    rig.world.store().delete(both.copy());
    var once =
        new StoredTable(
            table.state(),
            table.earlier(),
            List.of(new StoredTable.Segment(both.name(), both.end(), both.bytes(), "")),
            table.tail(),
            table.sinceMillis(),
            table.busiest());
    Checkpoint checkpoint = rig.log.state(0).checkpoint();
    new Manifest(
            0,
            was.sequence(),
            was.files(),
            was.marks(),
            was.definitions(),
            was.tombstones(),
            was.rules(),
            was.spellings(),
            was.nextSerial(),
            was.volumes(),
            was.list(),
            Optional.of(once))
        .save(rig.world.store(), checkpoint.key(), checkpoint.origin().orElseThrow());
    return both.name();
  }

  @Test
  void aDamagedCopyIsReplaced() {
    write(0, 100);
    rig.flush(0);
    String damaged = rig.manifest(0).tableObjects().getFirst();
    rig.world.store().put(damaged, Slice.of(new byte[100]));
    write(0, 100);
    rig.lead("s2", 0);
    assertAllShow();
    rig.flush(0);
    assertThat(rig.manifest(0).tableObjects()).hasSize(2).doesNotContain(damaged);
  }

  @Test
  void aLeaderStatesItsProvisionalKeysNumbers() {
    write(0, 100);
    rig.flush(0);
    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(1));
    rig.lead("s2", 0);
    write(95, 105);
    rig.await("the table", () -> !data("s2").table().isLacking());
    write(0, 150);
    assertThat(rig.log.entries(0)).hasSize(7);
    rig.lead("s3", 0);
    assertAllShow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryGivesUpNeitherASoundTableNorLaterWrites(boolean foundLost) throws IOException {
    writeAroundAFlush();
    String key = storedTables().getFirst();
    Slice saved = Slice.of(rig.world.store().get(key).orElseThrow());
    if (foundLost) {
      storedTables().forEach(rig.world.store()::delete);
    }
    forceRecovery();
    if (foundLost) {
      write(0, 100);
    }
    failOverWithoutTheTable();
    assertThat(data("s2").loss()).contains(key);

    rig.world.store().put(key, saved);
    rig.await("the replay", () -> !data("s2").unreadable());
    assertAllShow();
  }

  @Test
  void entriesThatDoNotUseALostTableDoNotWaitForIt() {
    write(0, 100);
    rig.flush(0);
    storedTables().forEach(rig.world.store()::delete);
    rig.world.store().failPuts(key -> key.startsWith("regions/"));
    rig.host("s1").kill();
    rig.lead("s2", 0);
    write(50, 150);
    assertAllShow();
    write(0, 60);
    rig.lead("s3", 0);
    assertAllShow();
  }

  /** What the command and then the log store. */
  private void forceRecovery() throws IOException {
    Baseline baseline = RecoveryBaseline.prepare(rig.world.store(), rig.world.cluster(), 0);
    baseline.store(rig.world.store(), 0);
    new Waiver(List.of(new Waiver.Region(0, rig.log.state(0).nextSequence() - 1)))
        .store(rig.world.store(), 0, baseline.epoch());
  }

  private Set<String> export(Checkpoint checkpoint, List<Slice> entries) throws IOException {
    Set<String> exported = new TreeSet<>();
    var points =
        new LoggedPoints(
            rig.world.store(),
            rig.world.cluster(),
            0,
            checkpoint,
            buffer -> exported.addAll(Devices.pointsOf(buffer.scan(Selection.of()))));
    for (int at = (int) checkpoint.sequence(); at < entries.size(); at++) {
      points.add(entries.get(at), at + 1);
    }
    assertThat(points.finish(entries.size())).isTrue();
    return exported;
  }

  private void writeAroundAFlush() {
    write(0, 100);
    rig.flush(0);
    write(50, 150);
  }

  private void failOverWithoutTheTable() {
    rig.host("s1").kill();
    storedTables().forEach(rig.world.store()::delete);
    rig.lead("s2", 0);
    rig.runMillis(5_000);
    assertThat(rig.pin("s2", 0, false)).isEmpty();
    assertThat(data("s2").unreadable()).isTrue();
  }

  private void writeForASecond(int devices) {
    write(0, devices);
    rig.flush(0);
    rig.runMillis(1_000);
  }

  private double loggedBytes(int from, int to) {
    rig.runMillis(1_500);
    double before = rig.metric(rig.owner(0), "part_bytes_total");
    write(from, to);
    rig.runMillis(1_500);
    return rig.metric(rig.owner(0), "part_bytes_total") - before;
  }

  private void write(int from, int to) {
    write(0, from, to);
  }

  /** Writes a point, at a new time, for each of a range of devices. Its value is the device. */
  private void write(int region, int from, int to) {
    long before = rig.sender.acknowledged(region);
    send(region, from, to);
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(region) > before);
  }

  private void send(int region, int from, int to) {
    nanos++;
    if (region == 0) {
      IntStream.range(from, to).forEach(device -> written.add(Devices.point(device, nanos)));
    }
    Slice batch = Devices.batch(nanos, IntStream.range(from, to).toArray());
    rig.host("g1").post(() -> rig.sender.write(region, batch));
  }

  private void assertAllShow() {
    assertAllShowOn(rig.owner(0));
  }

  private void assertAllShowOn(String node) {
    assertThat(Devices.shownBy(rig, node)).isEqualTo(written);
  }

  private List<String> storedTables() {
    return rig.storedObjects(0).stream().filter(key -> key.endsWith(".table")).toList();
  }

  private RegionData data(String node) {
    return rig.node(node).regions().get(0).data();
  }
}
