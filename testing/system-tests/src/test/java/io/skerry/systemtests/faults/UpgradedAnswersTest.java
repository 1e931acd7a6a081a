package io.skerry.systemtests.faults;

import static io.skerry.systemtests.faults.RandomHistory.live;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.faults.RandomHistory.Step;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The previous release fills a cluster at random, and its answers must last through every stage of
 * the upgrade, and in the backups of each.
 *
 * <p>That release is also the model for writes before the finalize. Three lives share the first
 * half of a {@link RandomHistory}. It lives the second half in one of them, mixed releases do in
 * another, and this build does in the third. All three must end alike.
 *
 * <p>{@code -Dskerry.seed=N} runs another history.
 */
class UpgradedAnswersTest {
  private static final String OLD = "old";
  private static final String MIXED = "mixed";
  private static final String NEW = "new";
  private static final List<String> LIVES = List.of(OLD, MIXED, NEW);
  private static final String SMALL = "--small --auto-split off";
  private static final int STEPS = 120;

  private record Backup(String name, Map<String, Map<String, List<String>>> due) {}

  @TempDir Path dir;
  private RandomHistory history = new RandomHistory(0);

  /** The right answers, by life and then by question. */
  private final Map<String, Map<String, List<String>>> due = new LinkedHashMap<>();

  static LongStream seeds() {
    long first = Long.getLong("skerry.seed", 1);
    return LongStream.range(first, first + Scale.pick(1, 5));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersLastThroughTheUpgrade(long seed) throws Exception {
    String previous = PreviousRelease.launcher();
    String current = Programs.skerry();
    history = new RandomHistory(seed);
    Backup before;
    Backup mixed;
    Backup after;
    String shape =
        " --storage 2 --gateways 2 --controllers 1 --regions 3 --replica-label replica"
            + " --replica-interval 1h";
    try (LocalCluster cluster = LocalCluster.startWith(previous, dir, SMALL + shape)) {
      history.rollUp(cluster, LIVES);
      live(cluster, LIVES, history.draw(STEPS));
      var half = history.answers(cluster.url(), OLD);
      assertThat(half.values()).noneMatch(List::isEmpty);
      LIVES.forEach(life -> due.put(life, half));
      before = backUp(cluster, previous, "before");

      List<Step> rest = history.draw(STEPS);
      live(cluster, List.of(OLD), rest);
      var whole = history.answers(cluster.url(), OLD);
      due.put(OLD, whole);
      check(cluster, "before the upgrade");

      List<NodeProcess> some =
          Stream.of("log", "storage", "controller", "gateway")
              .map(role -> cluster.nodes(role).getFirst())
              .toList();
      restart(cluster, some, current);
      share(cluster);
      check(cluster, "with both releases");
      live(cluster, List.of(MIXED), rest);
      due.put(MIXED, whole);
      check(cluster, "after writes to both releases");
      restart(cluster, some.reversed(), previous);
      check(cluster, "after going back");

      restart(cluster, cluster.nodes(), current);
      check(cluster, "on the new release");
      mixed = backUp(cluster, current, "unfinalized");
      live(cluster, List.of(NEW), rest);
      due.put(NEW, whole);
      check(cluster, "after writes to the new release");
      crashInto(cluster, previous);
      check(cluster, "after going back by a crash");
      crashInto(cluster, current);

      cluster.client().post("/admin/upgrade/finalize");
      check(cluster, "once finalized");
      live(cluster, List.of(OLD), List.of(RandomHistory.resendOfCopies(cluster, OLD)));
      check(cluster, "after the replicas have sent their samples again");
      crashInto(cluster, current);
      check(cluster, "after a replay across the finalize");
      after = backUp(cluster, current, "finalized");
      rewrite(cluster, "the upgraded cluster");
    }
    // With the cluster gone, no restore learns of its later erasures.
    Files.move(dir.resolve("cluster"), dir.resolve("gone"));
    for (Backup backup : List.of(before, mixed, after)) {
      try (LocalCluster restored = restore(backup, current, "restored")) {
        restored.client().post("/admin/upgrade/finalize");
        check(restored, "the backup " + backup.name + ", once finalized");
        rewrite(restored, "the backup " + backup.name);
      }
    }
    restore(mixed, previous, "gone-back").close();
  }

  private static void restart(LocalCluster cluster, List<NodeProcess> nodes, String release)
      throws IOException, InterruptedException {
    UpgradeScenarios.restart(nodes, release);
    cluster.awaitHealthy();
  }

  private static void crashInto(LocalCluster cluster, String release)
      throws IOException, InterruptedException {
    cluster.nodes().forEach(node -> node.useRelease(release));
    OutageScenarios.restartTogether(cluster.nodes());
    cluster.awaitHealthy();
  }

  /** Has each release lead regions, and hand one to the other. */
  private static void share(LocalCluster cluster) throws IOException, InterruptedException {
    for (int region = 0; region < 3; region++) {
      NodeProcess leader = cluster.nodes("storage").get(region % 2);
      int id = region;
      Await.until(
          "the move of region " + id,
          () -> cluster.regionLeader(id) == leader || cluster.move(id, leader) >= 0);
    }
  }

  private void rewrite(LocalCluster cluster, String what) throws IOException {
    cluster.client().post("/admin/flush");
    check(cluster, what + ", once flushed");
    for (String region : cluster.client().get("/admin/regions").findValuesAsString("id")) {
      cluster.client().post("/admin/regions/" + region + "/split");
    }
    check(cluster, what + ", once split");
    cluster.client().post("/api/v1/admin/tsdb/clean_tombstones");
    check(cluster, what + ", once purged");
  }

  private Backup backUp(LocalCluster cluster, String release, String name)
      throws IOException, InterruptedException {
    Programs.run(release, "backup", "--url=" + cluster.url(), "--to=" + dir.resolve(name));
    check(cluster, "after the backup " + name);
    return new Backup(name, Map.copyOf(due));
  }

  private LocalCluster restore(Backup backup, String release, String as)
      throws IOException, InterruptedException {
    Path folder = dir.resolve(backup.name + "-" + as);
    String store = "--store=" + folder.resolve("store");
    Programs.run(
        release,
        "restore",
        "--from=" + dir.resolve(backup.name),
        store,
        "--accept-unknown-erasures");
    due.putAll(backup.due);
    var cluster = LocalCluster.startWith(release, folder, SMALL + " --storage 1 " + store);
    try {
      check(cluster, "the backup " + backup.name + ", " + as);
      return cluster;
    } catch (IOException | AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  private void check(LocalCluster cluster, String when) throws IOException {
    SoftAssertions softly = new SoftAssertions();
    for (URI gateway : cluster.client().urls()) {
      for (String life : LIVES) {
        history
            .answers(gateway, life)
            .forEach(
                (question, rows) ->
                    softly
                        .assertThat(rows)
                        .as("%s: %s in the life '%s', through %s", when, question, life, gateway)
                        .containsExactlyInAnyOrderElementsOf(due.get(life).get(question)));
      }
    }
    softly.assertAll();
  }
}
