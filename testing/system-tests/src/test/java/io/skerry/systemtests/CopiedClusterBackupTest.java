package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is backed up, stopped and copied whole. Both then have the same id. */
class CopiedClusterBackupTest {
  private static final String SHAPE = "--small --storage 1 --controllers 1 --regions 1";

  @TempDir Path dir;
  private Path original;
  private Path copy;
  private Path backups;

  @BeforeEach
  void backUpAndCopy() throws Exception {
    original = dir.resolve("original");
    copy = dir.resolve("copy");
    backups = dir.resolve("backups");
    try (var cluster = start(original)) {
      for (String customer : new String[] {"a", "b", "c"}) {
        assertThat(cluster.write("meter,customer=" + customer + " kwh=1").statusCode())
            .isEqualTo(204);
      }
      backUp(cluster);
    }
    Programs.run("cp", "-a", original.toString(), copy.toString());
  }

  @Test
  void aCopyIsRefusedBesideTheOriginalAndInItsPlace() throws Exception {
    try (var first = start(original);
        var second = start(copy)) {
      assertRefused(second, "--moved-since 1");
      assertThat(backUp(first)).contains("backup 2 is in");
    }
    // The copy takes the original's very path, as it may on another machine.
    Files.move(original, dir.resolve("away"));
    Files.move(copy, original);
    try (var second = start(original)) {
      assertRefused(second, "lacks cluster/backups/2-");
    }
    assertThatIOException()
        .isThrownBy(() -> skerry("restore", "--from=" + backups, "--store=" + dir.resolve("new")))
        .withMessageContaining("holds a copy");
  }

  @Test
  void aRestoreIntoTheCopyLeavesOutTheErasuresOfBothOrStops() throws Exception {
    try (var first = start(original)) {
      skerry("delete", url(first), "--yes", "--purge", "--match={customer=\"a\"}");
    }
    try (var second = start(copy)) {
      skerry("delete", url(second), "--yes", "--purge", "--match={customer=\"b\"}");
      assertThat(restoreInto(second)).contains("restored 1 points of 1 series");
      Files.move(original, dir.resolve("away"));
      assertThatIOException()
          .isThrownBy(() -> restoreInto(second))
          .withMessageContaining("--erasures-from");
    }
  }

  @Test
  void aClusterThatHasMovedGoesOnOnceTheOperatorSaysSoWhateverTheClocksSay() throws Exception {
    Installed.require("faketime");
    Path other = dir.resolve("other");
    try (var first = start(original)) {
      Programs.run(
          "env",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "faketime",
          "-f",
          "+10m",
          Programs.skerry(),
          "backup",
          url(first),
          "--to=" + backups);
    }
    Programs.run("cp", "-a", original.toString(), other.toString());
    try (var moved = start(other)) {
      skerry("delete", url(moved), "--yes", "--purge", "--match={customer=\"b\"}");
      skerry("delete", url(moved), "--yes", "--match={customer=\"c\"}");
      assertThatIOException()
          .isThrownBy(() -> restoreInto(moved))
          .withMessageContaining("--older-erasures");
      assertThat(restoreInto(moved, "--older-erasures=apply")).contains("restored 2 points");
      assertThat(restoreInto(moved, "--erasures-from=" + moved.url()))
          .contains("restored 2 points of 2 series", "never purged", "{customer=sha256(");

      assertRefused(moved, "--moved-since 2");
      skerry("backup", url(moved), "--to=" + backups, "--moved-since=2");
      assertThat(backUp(moved)).contains("backup 4 is in");
    }
  }

  private String restoreInto(LocalCluster cluster, String... options)
      throws IOException, InterruptedException {
    return skerry(
        Stream.concat(
                Stream.of("restore", "--from=" + backups, url(cluster), "--match=meter_kwh"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private void assertRefused(LocalCluster cluster, String reason) {
    assertThatIOException()
        .isThrownBy(() -> backUp(cluster))
        .withMessageContainingAll("may be a copy", reason);
  }

  private String backUp(LocalCluster cluster) throws IOException, InterruptedException {
    return skerry("backup", url(cluster), "--to=" + backups, "--keep=1");
  }

  private static LocalCluster start(Path place) throws IOException, InterruptedException {
    return LocalCluster.start(place, SHAPE);
  }

  private static String url(LocalCluster cluster) {
    return "--url=" + cluster.url();
  }

  private static String skerry(String... arguments) throws IOException, InterruptedException {
    return Programs.run(
        Stream.concat(Stream.of(Programs.skerry()), Stream.of(arguments)).toArray(String[]::new));
  }
}
