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
  void theCopyIsRefusedOnceTheOriginalHasRunAgain() throws Exception {
    try (var first = start(original);
        var second = start(copy)) {
      assertRefused(second);
      // As backups of 0.5.0 are.
      Files.deleteIfExists(backups.resolve("backup/starts"));
      assertRefused(second);
      assertThat(backUp(first)).contains("backup 2 is in");
    }
    // The copy takes the original's very path, as it may on another machine.
    Files.move(original, dir.resolve("away"));
    Files.move(copy, original);
    try (var second = start(original)) {
      assertRefused(second);
    }
    assertThatIOException()
        .isThrownBy(() -> skerry("restore", "--from=" + backups, "--store=" + dir.resolve("new")))
        .withMessageContaining("holds a copy");
  }

  @Test
  void aCopyIsRefusedThoughItHasEveryStartOfTheOriginal() throws Exception {
    try (var second = start(copy)) {
      assertRefused(second);
    }
    try (var first = start(original)) {
      assertThat(backUp(first)).contains("backup 2 is in");
    }
  }

  @Test
  void aClusterThatHasMovedGoesOnOnceItsOldStoreIsSetAside() throws Exception {
    try (var moved = start(copy)) {
      Path old = original.resolve("cluster/store");
      assertThatIOException()
          .isThrownBy(() -> backUp(moved))
          .withMessageContaining("rename " + old + " or its cluster/spec");
      Files.move(old.resolve("cluster/spec"), old.resolve("cluster/spec.moved"));
      assertThat(backUp(moved)).contains("backup 2 is in");
    }
    Files.move(copy, dir.resolve("third"));
    Files.writeString(backups.resolve("backup/starts"), "damaged");
    try (var moved = start(dir.resolve("third"))) {
      assertThat(backUp(moved)).contains("backup 3 is in");
    }
    Path link = Files.createSymbolicLink(dir.resolve("link"), dir.resolve("third"));
    try (var renamed = start(link)) {
      assertThat(backUp(renamed)).contains("backup 4 is in");
    }
  }

  @Test
  void aRestoreIntoTheCopyLeavesOutTheErasuresOfBoth() throws Exception {
    try (var first = start(original)) {
      skerry("delete", url(first), "--yes", "--purge", "--match={customer=\"a\"}");
    }
    try (var second = start(copy)) {
      skerry("delete", url(second), "--yes", "--purge", "--match={customer=\"b\"}");
      assertThat(skerry("restore", "--from=" + backups, url(second), "--match=meter_kwh"))
          .contains("restored 1 points of 1 series");
    }
  }

  @Test
  void aRestoreIntoAMovedClusterLeavesOutItsErasuresWhateverTheClocksSay() throws Exception {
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
      assertThat(skerry("restore", "--from=" + backups, url(moved), "--match=meter_kwh"))
          .contains("restored 2 points of 2 series");
    }
  }

  private void assertRefused(LocalCluster cluster) {
    assertThatIOException()
        .isThrownBy(() -> backUp(cluster))
        .withMessageContaining("backups of another copy");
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
