package io.skerry.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders keep the files that exports read, so only a fault takes them away. */
class VanishedFilesTest {
  @Test
  void anExportWhoseFilesVanishBreaksOffAndDoesNotEndShort(@TempDir Path dir) throws Exception {
    try (var cluster =
        LocalCluster.start(dir, "--storage 1 --controllers 1 --regions 1 --cache 1MiB")) {
      var ledger = new Ledger(cluster, new Ledger.Shape("long", 1, 1, 16, 100_000), 1);
      ledger.edit(new Ledger.Rows(0, 1_000_000, 1));
      cluster.client().post("/admin/flush");
      var body = cluster.client().open("GET", ledger.exportPath());
      var export = new StalledExport(ledger, ledger.acknowledged(), body, 1 << 20);
      export.awaitSlowPart();

      Path region = cluster.dataDir().resolve("store/regions/0");
      try (Stream<Path> files = Files.list(region)) {
        for (Path file : files.filter(file -> file.toString().endsWith(".data")).toList()) {
          Files.deleteIfExists(file);
        }
      }
      export.release();

      assertThat(export.awaitEnd()).as("the broken connection").isPresent();
    }
  }
}
