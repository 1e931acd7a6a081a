package io.skerry.systemtests.queries;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Times reads that find no cache. Before each, every storage node is restarted on an empty disk and
 * warmed up on another day, so that its code is compiled but it has never opened the files asked
 * for.
 */
final class ColdReads {
  private static final int[] QUESTIONS = {0, 4, 5, 6};

  private ColdReads() {}

  static void run(Path dir, String upOptions, GridDay day) throws Exception {
    URI s3 = URI.create("http://127.0.0.1:" + Programs.freePort());
    Files.createDirectories(dir.resolve("s3/bucket"));
    List<String> minio =
        List.of(
            "minio",
            "server",
            "--certs-dir=" + dir.resolve("certs"),
            "--address=" + s3.getAuthority(),
            dir.resolve("s3").toString());
    try (var _ = Programs.start(dir.resolve("minio.log"), minio)) {
      Await.until("MinIO is up", () -> Timed.get(s3, "/minio/health/cluster").millis() > 0);
      try (LocalCluster cluster =
          LocalCluster.start(dir, upOptions + " --store s3://bucket/skerry --s3-endpoint " + s3)) {
        var otherDay =
            new GridDay(
                GridDay.DEVICES_PER_ZONE,
                day.startSeconds() - 30L * GridDay.DAY_SECONDS,
                day.seed());
        for (GridDay loaded : List.of(otherDay, day)) {
          loaded.writeTo(cluster.url());
          cluster.client().post("/admin/flush");
        }
        System.out.println(
            "From S3: ms for the first query, another of its kind, and the first again");
        var random = new Random(day.seed());
        for (int index : QUESTIONS) {
          Question question = Question.about(day).get(index);
          String path = question.path().apply(random);
          byte[] expected = Timed.get(cluster.url(), path).body();
          emptyCaches(cluster);
          for (int round = 0; round < 100; round++) {
            Timed.get(cluster.url(), Question.about(otherDay).get(index).path().apply(random));
          }
          Timed first = Timed.get(cluster.url(), path);
          Timed another = Timed.get(cluster.url(), question.path().apply(random));
          Timed again = Timed.get(cluster.url(), path);
          QueryLatency.requireSame(path, first.body(), expected);
          System.out.printf(
              "%-27s%8.1f%8.1f%8.1f%n",
              question.name(), first.millis(), another.millis(), again.millis());
        }
      }
    }
  }

  private static void emptyCaches(LocalCluster cluster) throws Exception {
    List<NodeProcess> nodes = cluster.nodes("storage");
    nodes.forEach(NodeProcess::sendKill);
    for (NodeProcess node : nodes) {
      node.kill();
      node.wipe();
      node.start();
    }
    cluster.awaitHealthy();
  }
}
