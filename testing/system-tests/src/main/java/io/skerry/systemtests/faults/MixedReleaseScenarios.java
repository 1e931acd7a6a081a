package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What the runbook's order of upgrades never tries: each role on the later release beside all the
 * others on the earlier one, and crashes that leave one release the other's unflushed log. In each
 * mix an operator deletes, purges and backs up.
 */
final class MixedReleaseScenarios {
  private static final List<String> ROLES = List.of("log", "storage", "controller", "gateway");

  /** Long enough for the log's segments to close. */
  private static final Duration A_WHILE = Duration.ofSeconds(8);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final String earlier;
  private final String later;
  private final Path dir;
  private final Deletions deletions;

  /** Takes the {@code bin/skerry} of both releases. Backups and restores go under {@code dir}. */
  MixedReleaseScenarios(
      LocalCluster cluster, Recorder recorder, String earlier, String later, Path dir) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.earlier = earlier;
    this.later = later;
    this.dir = dir;
    deletions = new Deletions(cluster, recorder.history());
  }

  /** These begin and end with every node on the earlier release. */
  List<Scenario> beforeUpgrade() {
    List<Scenario> all = new ArrayList<>();
    all.add(new Scenario("upgrade-chores-before", INVISIBLE, () -> doChores(earlier)));
    for (String role : ROLES) {
      all.add(new Scenario("upgrade-only-" + role, RESUMES_IN_10_S, () -> mix(role)));
    }
    all.add(new Scenario("upgrade-by-crash", OUTAGE, () -> crashInto(later)));
    all.add(new Scenario("upgrade-chores-unfinalized", INVISIBLE, () -> doChores(later)));
    all.add(new Scenario("upgrade-rollback-by-crash", OUTAGE, () -> crashInto(earlier)));
    all.add(new Scenario("upgrade-chores-rolled-back", INVISIBLE, () -> doChores(earlier)));
    return all;
  }

  List<Scenario> afterUpgrade() {
    return List.of(
        new Scenario("upgrade-chores-finalized", INVISIBLE, () -> doChores(later)),
        new Scenario("upgrade-restore-backup", INVISIBLE, this::restoreBackup));
  }

  private void mix(String role) throws IOException, InterruptedException {
    UpgradeScenarios.restart(cluster.nodes(role), later);
    doChores(role.equals("gateway") ? later : earlier);
    Thread.sleep(A_WHILE);
    for (NodeProcess victim : List.of(cluster.regionLeader(0), cluster.topicLeader(0))) {
      victim.kill();
      recorder.endure(Duration.ofSeconds(1));
      victim.start();
      cluster.awaitHealthy();
    }
    UpgradeScenarios.restart(cluster.nodes(role), earlier);
  }

  private void crashInto(String release) throws IOException, InterruptedException {
    Thread.sleep(A_WHILE);
    cluster.nodes().forEach(node -> node.useRelease(release));
    OutageScenarios.restartTogether(cluster.nodes());
  }

  private void doChores(String command) throws IOException, InterruptedException {
    deletions.purgeOneAndLeaveOne();
    Programs.run(command, "backup", "--url=" + cluster.url(), "--to=" + backups(), "--keep=2");
  }

  private void restoreBackup() throws IOException, InterruptedException {
    String store = "--store=" + dir.resolve("store-from-backup");
    Programs.run(later, "backup", "--to=" + backups(), "--verify");
    Programs.run(later, "restore", "--from=" + backups(), store);
    try (var restored = LocalCluster.start(dir.resolve("from-backup"), "--small " + store)) {
      deletions.checkAllIn(restored);
    }
  }

  private Path backups() {
    return dir.resolve("backups");
  }
}
