package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does with backups between two disasters. */
class BackupCareTest {
  private static final String SHAPE = "--small --storage 1 --controllers 1 --regions 4";

  @TempDir Path dir;

  @Test
  void aDamagedCopyFailsTheCheckAndIsMendedByTheNextBackup() throws Exception {
    String to = "--to=" + dir.resolve("backups");
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      String url = "--url=" + cluster.url();
      // An old point would soon settle into another file, and leave none to mend from.
      assertThat(cluster.write("meter,customer=a kwh=1").statusCode()).isEqualTo(204);
      assertThat(skerry("backup", url, to)).contains("4 of 4 regions");

      Path file;
      try (Stream<Path> files = Files.walk(dir.resolve("backups/regions"))) {
        file = files.filter(Files::isRegularFile).findFirst().orElseThrow();
      }
      byte[] content = Files.readAllBytes(file);
      content[8] ^= 1;
      Files.write(file, content);
      assertThatIOException()
          .isThrownBy(() -> skerry("backup", "--verify", to))
          .withMessageContaining(file.getFileName() + " is damaged");
      Process restore =
          new ProcessBuilder(
                  Programs.skerry(),
                  "restore",
                  "--from=" + dir.resolve("backups"),
                  "--store=" + dir.resolve("new"))
              .start();
      assertThat(restore.getErrorStream()).asString(UTF_8).contains("--accept-data-loss");
      assertThat(restore.waitFor()).isEqualTo(1);

      assertThat(skerry("backup", url, to)).contains("1 of the copies replace");
      assertThat(skerry("backup", "--verify", "--backup=1", to)).contains("backup 1 is whole");
      assertThat(skerry("backup", "--list", to)).hasLineCount(2).contains("4 regions");
    }
  }

  @Test
  void aBackupFailsIfTheStoreHasFallenBackToAnOlderManifest() throws Exception {
    String to = "--to=" + dir.resolve("backups");
    Path store = dir.resolve("objects");
    try (var cluster = LocalCluster.start(dir.resolve("cluster"), SHAPE + " --store " + store)) {
      String url = "--url=" + cluster.url();
      String line = "meter,customer=a kwh=1 170000000000000000";
      assertThat(cluster.write(line + 0).statusCode()).isEqualTo(204);
      cluster.client().post("/admin/flush");
      assertThat(cluster.write(line + 1).statusCode()).isEqualTo(204);
      Files.delete(
          store.resolve(
              cluster
                  .client()
                  .post("/admin/flush?manifests=true")
                  .path("manifests")
                  .get(0)
                  .asString()));
      assertThatIOException()
          .isThrownBy(() -> skerry("backup", url, to))
          .withMessageContaining("lost the newest manifest of 1 regions");

      assertThat(cluster.write(line + 2).statusCode()).isEqualTo(204);
      assertThat(skerry("backup", url, to)).contains("4 of 4 regions");
    }
  }

  @Test
  void aRestoreUndoesAMistakenDeleteButNoErasure() throws Exception {
    String from = "--from=" + dir.resolve("backups");
    String kept;
    try (var cluster = LocalCluster.start(dir.resolve("first"), SHAPE)) {
      String url = "--url=" + cluster.url();
      for (String customer : List.of("kept", "mistaken", "erased")) {
        String lines =
            """
            meter,customer=%1$s kwh=0.1,count=3i,note="Infinity" 1700000000000000001
            meter,customer=%1$s kwh=2,count=4.5,note="ä" 1700000000000100000
            meter,customer=%1$s kwh=7 1700000900000000000
            """
                .formatted(customer);
        assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      }
      skerry("split", "0", url);
      kept = export(url, "kept");
      String mistaken = export(url, "mistaken");
      skerry("backup", url, "--to=" + dir.resolve("backups"));
      skerry("delete", url, "--yes", "--match={customer=\"erased\"}");
      for (int region : cluster.regionsLedBy(cluster.node("s1"))) {
        // A purge that an operator asks for must not wait for these to lapse.
        cluster.client().post("/admin/store/hold?key=cluster/holds/" + region + "-1-1");
      }
      skerry("delete", url, "--yes", "--purge");
      skerry("delete", url, "--yes", "--match={customer=\"mistaken\"}");

      assertThat(
              skerry(
                  "restore",
                  from,
                  url,
                  "--match={customer=~\"mistaken|erased\"}",
                  "--start=2023-11-14T22:20:00Z"))
          .contains("restored 1 points of 1 series");
      assertThat(
              skerry(
                  "restore",
                  from,
                  url,
                  "--match={customer=~\"mistaken|erased\"}",
                  "--match=meter_kwh{customer=\"mistaken\"}"))
          .contains("restored 7 points of 3 series", "left out what was erased");
      assertThat(export(url, "mistaken")).isEqualTo(mistaken);
      assertThat(export(url, "erased")).isEmpty();
    }

    String store = dir.resolve("restored").toString();
    assertThat(skerry("restore", from, "--store=" + store, "--undo-deletes"))
        .contains("5 of 5 regions");
    try (var cluster = LocalCluster.start(dir.resolve("second"), SHAPE + " --store " + store)) {
      String url = "--url=" + cluster.url();
      assertThat(export(url, "kept")).isEqualTo(kept).hasLineCount(3);
      assertThat(export(url, "erased")).isEmpty();
    }
  }

  @Test
  void noClusterIsFormattedOverBackupsAnUnfinishedRestoreOrAnotherCluster() throws Exception {
    Path backups = dir.resolve("backups");
    Path store;
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      store = cluster.dataDir().resolve("store");
      assertThat(cluster.write("meter,customer=a kwh=1").statusCode()).isEqualTo(204);
      skerry("backup", "--url=" + cluster.url(), "--to=" + backups);
    }
    assertNotFormatted(backups, "holds backups");
    // Earlier releases stored no claim.
    Files.delete(backups.resolve("cluster/claims/1"));
    assertNotFormatted(backups, "holds backups");

    Path restored = dir.resolve("restored");
    skerry("restore", "--from=" + backups, "--store=" + restored);
    Files.delete(restored.resolve("cluster/spec"));
    assertNotFormatted(restored, "unfinished restore");
    skerry("restore", "--from=" + backups, "--store=" + restored);

    Files.delete(store.resolve("cluster/spec"));
    assertNotFormatted(store, "has no cluster/spec");
  }

  private static void assertNotFormatted(Path store, String reason) {
    assertThatIOException()
        .isThrownBy(() -> skerry("init", "--store=" + store, "--log-nodes=l1,l2,l3"))
        .withMessageContaining(reason);
    assertThat(store.resolve("cluster/spec")).doesNotExist();
  }

  @Test
  void aRestoreThatCannotLearnOfErasuresStopsAndSaysWhatItNeeds() throws Exception {
    String from = "--from=" + dir.resolve("backups");
    Path store;
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      String url = "--url=" + cluster.url();
      store = cluster.dataDir().resolve("store");
      assertThat(cluster.write("meter,customer=a kwh=1").statusCode()).isEqualTo(204);
      skerry("backup", url, "--to=" + dir.resolve("backups"));
      skerry("delete", url, "--yes", "--purge", "--match={customer=\"a\"}");
    }
    Path moved = Files.move(store, dir.resolve("moved"));
    String first = "--store=" + dir.resolve("first");
    assertThatIOException()
        .isThrownBy(() -> skerry("restore", from, first))
        .withMessageContainingAll("--erasures-from", "--accept-unknown-erasures");
    assertThat(skerry("restore", from, first, "--erasures-from=" + moved))
        .contains("left out what was erased");

    Path page;
    try (Stream<Path> pages = Files.list(moved.resolve("cluster/audit"))) {
      page = pages.findFirst().orElseThrow();
    }
    Files.writeString(page, "damaged");
    Files.writeString(moved.resolve("cluster/audit-copies").resolve(page.getFileName()), "damaged");
    String second = "--store=" + dir.resolve("second");
    assertThatIOException()
        .isThrownBy(() -> skerry("restore", from, second, "--erasures-from=" + moved))
        .withMessageContaining(page.getFileName().toString());
    assertThat(skerry("restore", from, second, "--accept-unknown-erasures"))
        .contains("4 of 4 regions");
  }

  private static String export(String url, String customer) throws Exception {
    return skerry("export", url, "--precision=ns", "{customer=\"" + customer + "\"}")
        .lines()
        .filter(line -> line.startsWith("{"))
        .sorted()
        .collect(Collectors.joining("\n"));
  }

  private static String skerry(String... arguments) throws IOException, InterruptedException {
    return Programs.run(
        Stream.concat(Stream.of(Programs.skerry()), Stream.of(arguments)).toArray(String[]::new));
  }
}
