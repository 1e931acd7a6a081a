package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Log disks that fill up give refusals, no crash and no write in doubt, and recover unaided. */
class FullLogDiskTest {
  private static final int REGIONS = Scale.pick(40, 200);
  private static final int DISK_MIB = Scale.pick(24, 1024);
  private static final String CLUSTER =
      "--storage 2 --controllers 1 --topics 1 --partition-by shard --regions " + REGIONS;
  private static final String SMALL_DISKS = CLUSTER + Scale.pick(" --disk-reserve 4MiB", "");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private interface Action {
    void run() throws Exception;
  }

  /** No region can flush, so the log fills its file systems by itself. */
  @Test
  void filledByTheLog() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, SMALL_DISKS)) {
      mountSmallDisks(cluster);
      RegionWriter writer = new RegionWriter(cluster, REGIONS);
      Path store = cluster.dataDir().resolve("store");
      Path away = Files.move(store, dir.resolve("away"));
      String lines;
      int status;
      do {
        lines = writer.next(0, REGIONS, 5);
        status = cluster.write(lines).statusCode();
      } while (status == 204);
      assertThat(status).isEqualTo(503);
      assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);
      long used = DISK_MIB - (diskOf(cluster.topicLeader(0)).toFile().getUsableSpace() >> 20);
      System.out.printf("refused with %d of %d MiB used%n", used, DISK_MIB);
      assertThat(used).isGreaterThan(DISK_MIB * 4L / 10);

      Files.move(away, store);
      sendUntilStored(cluster, lines);
      writer.checkAll();
    }
  }

  /** Another program takes every free byte of all three, so the log's own writes fail. */
  @Test
  void filledByAnotherProgram() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, SMALL_DISKS)) {
      mountSmallDisks(cluster);
      List<Path> fillers =
          cluster.nodes("log").stream().map(node -> diskOf(node).resolve("filler")).toList();
      writeThrough(
          cluster,
          () -> {
            for (Path filler : fillers) {
              assertThatThrownBy(() -> Programs.run("cp", "/dev/zero", filler.toString()))
                  .hasMessageContaining("No space left");
            }
          },
          () -> {
            for (Path filler : fillers) {
              Files.delete(filler);
            }
          });
    }
  }

  /** A limit on the size of files fails writes half way, while the disk shows plenty of room. */
  @Test
  void failingWithNoWarning() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      writeThrough(
          cluster,
          () -> limitFiles(cluster, Integer.toString(2 << 20)),
          () -> limitFiles(cluster, "unlimited"));
    }
  }

  /** Writes from before the harm until one is refused, and then resends what was refused. */
  private static void writeThrough(LocalCluster cluster, Action harm, Action cure)
      throws Exception {
    RegionWriter writer = new RegionWriter(cluster, REGIONS);
    writer.write(writer.next(0, REGIONS, 1));
    harm.run();
    List<String> requests = new ArrayList<>();
    List<Future<Integer>> statuses = new ArrayList<>();
    Await.until(
        "a write is refused",
        () -> {
          String lines = writer.next(0, REGIONS, 200 / REGIONS);
          requests.add(lines);
          statuses.add(Background.call(() -> cluster.write(lines).statusCode()));
          return statuses.stream().anyMatch(status -> status.isDone() && status.resultNow() == 503);
        });
    assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);

    cure.run();
    for (int i = 0; i < statuses.size(); i++) {
      assertThat(statuses.get(i).get()).isIn(204, 503);
      if (statuses.get(i).get() == 503) {
        sendUntilStored(cluster, requests.get(i));
      }
    }
    writer.checkAll();
  }

  private static void sendUntilStored(LocalCluster cluster, String lines)
      throws InterruptedException {
    Await.until("writes resume", () -> cluster.write(lines).statusCode() == 204);
  }

  /** Restarts each log node on a small file system, which no other process has mounted. */
  private void mountSmallDisks(LocalCluster cluster) throws Exception {
    try {
      Programs.run(Stream.concat(mounting(dir).stream(), Stream.of("true")).toArray(String[]::new));
    } catch (IOException refused) {
      abort("this user cannot mount a file system in a namespace: " + refused.getMessage());
    }
    for (NodeProcess node : cluster.nodes("log")) {
      node.terminate();
      node.launchThrough(mounting(node.dir()));
      node.start();
      cluster.awaitHealthy();
    }
  }

  private static List<String> mounting(Path folder) {
    String script = "mount -t tmpfs -o size=%dm log \"$0\" && exec \"$@\"".formatted(DISK_MIB);
    return List.of("unshare", "--mount", "--map-root-user", "sh", "-c", script, folder.toString());
  }

  private static Path diskOf(NodeProcess node) {
    return Path.of("/proc/" + node.pid() + "/root" + node.dir());
  }

  private static void limitFiles(LocalCluster cluster, String bytes) throws Exception {
    for (NodeProcess node : cluster.nodes("log")) {
      Programs.run("prlimit", "--pid", Long.toString(node.pid()), "--fsize=" + bytes + ":");
    }
  }
}
