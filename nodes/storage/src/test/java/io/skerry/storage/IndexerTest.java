package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.FileList;
import io.skerry.storage.manifest.Manifest;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Volumes and lists of files follow a region's files, and their loss costs no point. */
class IndexerTest {
  private final Rig rig = new Rig(1, 1);
  private final SimStore store = rig.world.store();
  private int months;

  /** Each month has a meter of its own, and so a file of its own. */
  private void addMonths(int count) {
    BatchBuilder batch = new BatchBuilder();
    for (int end = months + count; months < end; months++) {
      batch.point(
          "kwh", Map.of("meter", "m" + months), Duration.ofDays(15_000L + months).toNanos(), 1L);
    }
    rig.sender.write(0, batch.build());
    rig.await("the write", rig.sender::idle);
    rig.flush(0);
    awaitIndex();
  }

  private void awaitIndex() {
    rig.await(
        "volumes and a list for all files",
        () -> {
          Manifest manifest = rig.manifest(0);
          Set<String> described = new HashSet<>();
          manifest.volumes().forEach(volume -> described.addAll(volume.files()));
          return manifest.files().size() == months
              && described.equals(
                  Set.copyOf(manifest.files().stream().map(FileInfo::name).toList()))
              && rig.storedObjects(0).containsAll(manifest.objects())
              && !FileList.isDue(manifest, 4);
        });
  }

  private int seriesOf(String node, String meter) {
    int count = 0;
    try (SeriesSnapshot region = rig.pin(node, 0, false).orElseThrow()) {
      for (SeriesCursor series =
              region.open(Selection.of(Matcher.equal("meter", meter)), ScanGuard.NONE);
          series.next(); ) {
        count++;
      }
    }
    return count;
  }

  private int manifestBytes() {
    return store.get(rig.log.state(0).checkpoint().key()).orElseThrow().length;
  }

  @Test
  void aManifestDoesNotGrowWithOldFiles() {
    addMonths(10);
    int young = manifestBytes();
    addMonths(60);
    assertThat(manifestBytes()).isLessThan(2 * young);
    addMonths(1);
    rig.lead("s2", 0);
    assertThat(seriesOf("s2", "m3") + seriesOf("s2", "m70")).isEqualTo(2);
    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total")).isBetween(3.0, 12.0);
  }

  @Test
  void aFollowerHasAForecastsSettledFileAndVolumeBeforeTheStoreGoes() {
    long today = Duration.ofMillis(rig.node("s1").services().loop().wallMillis()).toDays();
    BatchBuilder batch = new BatchBuilder();
    for (long day : new long[] {today - 3, today - 2, today + 1}) {
      batch.point("kwh", Map.of("meter", "m"), Duration.ofDays(day).toNanos(), 1L);
    }
    rig.sender.write(0, batch.build());
    rig.await("the write", rig.sender::idle);
    rig.flush(0);
    rig.order("s2", new RegionOrder.Follow(0));
    rig.runMillis(60_000);
    assertThat(rig.manifest(0).files()).noneMatch(FileInfo::provisional);
    assertThat(rig.manifest(0).volumes()).isNotEmpty();

    store.setErrorChance(1);
    rig.lead("s2", 0);
    long nowNanos = Duration.ofMillis(rig.node("s1").services().loop().wallMillis()).toNanos();
    try (SeriesSnapshot region = rig.pin("s2", 0, false).orElseThrow()) {
      assertThat(
              region
                  .open(
                      new Selection(
                          List.of(),
                          nowNanos,
                          nowNanos + Duration.ofDays(2).toNanos(),
                          Selection.Need.ALL_POINTS),
                      ScanGuard.NONE)
                  .next())
          .isTrue();
    }
  }

  @Test
  void aLostCopyOfTheListIsMadeAgain() {
    addMonths(10);
    List<String> copies = rig.manifest(0).list().orElseThrow().copies();
    store.put(copies.getFirst(), Slice.of(new byte[9]));
    rig.lead("s2", 0);
    awaitIndex();
    assertThat(rig.manifest(0).list().orElseThrow().copies())
        .hasSize(2)
        .doesNotContainAnyElementsOf(copies);
    assertThat(seriesOf("s2", "m3")).isEqualTo(1);

    rig.manifest(0).list().orElseThrow().copies().forEach(store::delete);
    assertThatThrownBy(() -> rig.manifest(0)).hasMessageContaining("list of files is missing");
    long version = rig.log.state(0).checkpoint().version();
    rig.await("the leader's sweep", () -> rig.log.state(0).checkpoint().version() > version);
    awaitIndex();
  }

  @Test
  void aLostVolumeFailsNoReadAndIsMadeAgain() {
    addMonths(10);
    rig.manifest(0).volumes().forEach(volume -> store.delete(volume.name()));
    rig.lead("s2", 0);
    assertThat(seriesOf("s2", "m3")).isEqualTo(1);
    awaitIndex();
  }

  @Test
  void aBackupNeedsNeither() throws IOException {
    rig.world.cluster().format(store);
    addMonths(10);
    SimStore backups = new SimWorld(0, rig.world.cluster()).store();
    ManifestKey key =
        new Backup(new Copier(store, backups, Workforce.SERIAL)).run(0).manifests().getFirst();
    Manifest copy = Manifest.load(backups, 0, key.checkpoint());
    assertThat(copy.files()).isEqualTo(rig.manifest(0).files());
    assertThat(copy.objects())
        .hasSize(10)
        .containsExactlyInAnyOrderElementsOf(backups.list("regions/"));
  }
}
