package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import tools.jackson.databind.JsonNode;

/**
 * Faults in the middle of splits. Several regions of one node split a moment apart, so that the
 * fault finds each at a different step.
 */
final class SplitScenarios {
  private static final Duration DOWNTIME = Duration.ofSeconds(2);
  private static final Duration FREEZE = Duration.ofSeconds(15);
  private static final int SPLITS = 6;
  private static final int MAX_STAGGER_MILLIS = 120;

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;

  private interface Victim {
    NodeProcess given(NodeProcess leader) throws IOException;
  }

  SplitScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = random;
  }

  List<Scenario> all() {
    return List.of(
        new Scenario("splits", Expectation.INVISIBLE, () -> awaitEnd(startSplits(anyLeader()))),
        new Scenario("split-freeze-leader", Expectation.RESUMES_IN_10_S, this::freezeLeader),
        killing("split-kill-leader", leader -> leader),
        killing("split-kill-controller", _ -> cluster.activeController()),
        killing("split-kill-topic-leader", _ -> leaderOfNewestTopic()));
  }

  private void freezeLeader() throws Exception {
    NodeProcess leader = anyLeader();
    List<Future<JsonNode>> splits = startSplits(leader);
    leader.freeze();
    recorder.endure(FREEZE);
    leader.thaw();
    awaitEnd(splits);
  }

  private Scenario killing(String name, Victim choice) {
    return new Scenario(
        name,
        Expectation.RESUMES_IN_10_S,
        () -> {
          NodeProcess leader = anyLeader();
          NodeProcess victim = choice.given(leader);
          List<Future<JsonNode>> splits = startSplits(leader);
          victim.kill();
          recorder.endure(DOWNTIME);
          victim.start();
          awaitEnd(splits);
        });
  }

  private NodeProcess anyLeader() throws IOException {
    return new NodeScenarios(cluster, recorder, random).victim("storage");
  }

  private NodeProcess leaderOfNewestTopic() throws IOException {
    return cluster.topicLeader(cluster.client().get("/admin/topics").size() - 1);
  }

  private List<Future<JsonNode>> startSplits(NodeProcess leader)
      throws IOException, InterruptedException {
    List<Future<JsonNode>> splits = new ArrayList<>();
    for (int region : cluster.regionsLedBy(leader).stream().limit(SPLITS).toList()) {
      splits.add(
          Background.call(() -> cluster.client().post("/admin/regions/" + region + "/split")));
      Thread.sleep(random.nextInt(MAX_STAGGER_MILLIS));
    }
    long underWay = splits.stream().filter(split -> !split.isDone()).count();
    System.out.printf("  %d of %d splits were under way%n", underWay, splits.size());
    return splits;
  }

  /** A split may be refused, since nodes die. One that has begun must finish. */
  private void awaitEnd(List<Future<JsonNode>> splits) throws InterruptedException {
    Await.until(
        "every split has ended",
        () ->
            splits.stream().allMatch(Future::isDone)
                && !cluster
                    .client()
                    .get("/admin/regions")
                    .findValuesAsString("state")
                    .contains("splitting"));
    if (splits.stream().noneMatch(split -> split.state() == Future.State.SUCCESS)) {
      throw new AssertionError("no split succeeded", splits.getFirst().exceptionNow());
    }
  }
}
