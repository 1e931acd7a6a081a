package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      assertThat(cluster.write("meter,customer=a kwh=1 1700000000000000000").statusCode())
          .isEqualTo(204);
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

      assertThat(skerry("backup", url, to)).contains("1 of the copies replace");
      assertThat(skerry("backup", "--verify", "--backup=1", to)).contains("backup 1 is whole");
      assertThat(skerry("backup", "--list", to)).hasLineCount(2).contains("4 regions");
    }
  }

  private static String skerry(String... arguments) throws IOException, InterruptedException {
    return Programs.run(
        Stream.concat(Stream.of(Programs.skerry()), Stream.of(arguments)).toArray(String[]::new));
  }
}
