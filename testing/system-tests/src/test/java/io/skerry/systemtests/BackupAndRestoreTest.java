package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Minio;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Backs up a cluster on MinIO during writes, moves and merges, and compares every point. */
class BackupAndRestoreTest {
  private static final String SHAPE =
      Scale.pick(
          "--small --storage 2 --controllers 1 --regions 8 --topics 2 --flush-age 1s",
          "--regions 240 --write-buffer 256MiB --flush-age 5s");
  private static final String EARLIER =
      Scale.pick("--series 10k --points 200k", "--series 2M --points 600M");
  private static final String MEANWHILE =
      Scale.pick("--series 5k --rate 10k --batch 100", "--series 500k --rate 500k");
  private static final String BACKUPS = "s3://bucket/backups";

  @TempDir Path dir;
  private String skerry = "";

  @Test
  void aBackupHoldsEveryWriteAcknowledgedBeforeItBegan() throws Exception {
    Installed.require("minio", "curl");
    try (Minio minio = Minio.start(dir)) {
      skerry = minio.skerry();
      Bench earlier;
      Bench meanwhile;
      try (var cluster = start("original", " --deletion-delay 1s --retention 30y")) {
        String url = "--url=" + cluster.url();
        meanwhile =
            cluster.bench(MEANWHILE + " --shuffled --duration 20m --moves-per-second 2 --no-flush");
        Load writing = Load.start(meanwhile);
        Await.until("writes flow", () -> meanwhile.tally().points() > 0);
        earlier = cluster.bench(EARLIER + " --no-flush");
        assertThat(earlier.write().clientErrors()).isZero();

        var worstWait = meanwhile.tally().watchWorstWait();
        assertThat(backUp(url).path("files_copied").asLong()).isPositive();
        System.out.printf("worst write wait meanwhile: %.0f ms%n", worstWait.get() / 1e3);
        assertThat(writing.finish().clientErrors()).isZero();
        backUp(url);
        Await.until("a repeat copies nothing", () -> backUp(url).path("files_copied").asInt() == 0);
      }

      restoreAndCheck("first", List.of("--from", BACKUPS, "--backup=1"), earlier);
      if (Scale.pick(false, true)) {
        restoreAndCheck("latest", List.of("--from", BACKUPS), earlier, meanwhile);
        restoreAndCheck("own", List.of("--from", "s3://bucket/original"), earlier, meanwhile);
      }
    }
  }

  private LocalCluster start(String name, String options) throws Exception {
    return LocalCluster.startWith(
        skerry, dir.resolve(name), SHAPE + " --store s3://bucket/" + name + options);
  }

  private JsonNode backUp(String url) throws IOException, InterruptedException {
    String output = timed(List.of("backup", url, "--to", BACKUPS, "--json"));
    return JsonMapper.shared().readTree(output.substring(output.indexOf('{')));
  }

  private void restoreAndCheck(String name, List<String> source, Bench... loads) throws Exception {
    timed(
        Stream.concat(Stream.of("restore", "--store=s3://bucket/" + name), source.stream())
            .toList());
    try (var cluster = start(name, "")) {
      for (Bench load : loads) {
        var verdict = load.check(cluster.client());
        System.out.println(verdict.text());
        assertThat(verdict.passed()).as(verdict.text()).isTrue();
        assertThat(verdict.points()).isPositive();
      }
      assertThat(Programs.run(skerry, "retention", "--url=" + cluster.url())).contains("30y");
      Load.steady(cluster, "--series 5k --rate 10k --batch 100").finishWithoutErrors();
    }
  }

  private String timed(List<String> arguments) throws IOException, InterruptedException {
    long began = System.nanoTime();
    String output =
        Programs.run(Stream.concat(Stream.of(skerry), arguments.stream()).toArray(String[]::new));
    System.out.printf("%s: %.1f s%n%s", arguments, (System.nanoTime() - began) / 1e9, output);
    return output;
  }
}
