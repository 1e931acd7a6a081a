package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static java.util.stream.Collectors.joining;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.Promise;
import io.skerry.systemtests.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Writes are held up until they have had their 504, and are then delivered. One is sent only after
 * the stall has begun, so it cannot have been stored in time, and must never show.
 */
final class StallScenarios {
  private static final Duration PAST_THE_504 = Duration.ofSeconds(25);

  /** Long enough for TCP to send again what a partition dropped. */
  private static final Duration UNTIL_DELIVERED = Duration.ofSeconds(5);

  private static final int DEVICES = 200;

  private final LocalCluster cluster;
  private final Recorder recorder;

  StallScenarios(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  List<Scenario> ofProcesses() {
    return List.of(freezing("storage"), freezing("log"));
  }

  /** The writes lie between their leaders and the log, which both run. */
  Scenario ofNetwork(Partitions network) {
    return new Scenario(
        "stall-appends",
        OUTAGE,
        () ->
            stall(
                () -> network.cut(cluster.nodes("storage"), cluster.nodes("log")), network::heal));
  }

  private Scenario freezing(String role) {
    Scenario.Action freeze =
        () -> {
          for (NodeProcess node : cluster.nodes(role)) {
            node.freeze();
          }
        };
    Scenario.Action thaw =
        () -> {
          for (NodeProcess node : cluster.nodes(role)) {
            node.thaw();
          }
        };
    return new Scenario("stall-" + role, OUTAGE, () -> stall(freeze, thaw));
  }

  private void stall(Scenario.Action begin, Scenario.Action end) throws Exception {
    History history = recorder.history();
    long start = history.now();
    String lines =
        IntStream.range(0, DEVICES)
            .mapToObj(device -> "stalled,at=%d,device=%d n=1\n".formatted(start, device))
            .collect(joining());
    int status;
    begin.run();
    try {
      Future<Integer> answer = Background.call(() -> cluster.write(lines).statusCode());
      Thread.sleep(PAST_THE_504);
      status = answer.get();
    } finally {
      end.run();
    }
    recorder.awaitWrites();
    Thread.sleep(UNTIL_DELIVERED);

    int landed = 0;
    try (ExportReader export = cluster.export("stalled_n{at=\"" + start + "\"}")) {
      while (export.next()) {
        landed++;
      }
    }
    String outcome =
        "a stalled write got %d, and %d of its points landed".formatted(status, landed);
    System.out.println("  " + outcome);
    history.add(new Event.Ruling(start, Promise.DOUBT_ENDS, status != 204 && landed == 0, outcome));
  }
}
