package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static java.util.stream.Collectors.joining;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.Promise;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Writes are held up until they have had their 504, and are then delivered. One is sent only after
 * the stall has begun, and is corrected through another gateway the moment that it ends.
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
                () -> network.cut(cluster.nodes("storage"), cluster.nodes("log")),
                network::heal,
                /* mayLand= */ true));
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
    return new Scenario("stall-" + role, OUTAGE, () -> stall(freeze, thaw, role.equals("log")));
  }

  /**
   * @param mayLand whether the write got past its leader, which is the last to check its deadline
   */
  private void stall(Scenario.Action begin, Scenario.Action end, boolean mayLand) throws Exception {
    History history = recorder.history();
    long start = history.now();
    long nanos = System.currentTimeMillis() * 1_000_000;
    int status;
    begin.run();
    try {
      String lines = lines(start, "n=1,trace=1", nanos);
      Future<Integer> answer = Background.call(() -> cluster.write(lines).statusCode());
      Thread.sleep(PAST_THE_504);
      status = answer.get();
    } finally {
      end.run();
    }
    URI otherGateway = cluster.client().urls().getLast();
    Await.until(
        "the correction is taken",
        () -> cluster.write(otherGateway, lines(start, "n=2", nanos)).statusCode() == 204);
    Thread.sleep(UNTIL_DELIVERED);

    int landed = count("stalled_trace", start, 1);
    int corrected = count("stalled_n", start, 2);
    String outcome =
        "a stalled write got %d; of its %d points %d landed, and %d stayed corrected"
            .formatted(status, DEVICES, landed, corrected);
    System.out.println("  " + outcome);
    boolean kept = status != 204 && corrected == DEVICES && (mayLand || landed == 0);
    history.add(new Event.Ruling(start, Promise.DOUBT_ENDS, kept, outcome));
  }

  private static String lines(long stall, String fields, long nanos) {
    return IntStream.range(0, DEVICES)
        .mapToObj(d -> "stalled,at=%d,device=%d %s %d\n".formatted(stall, d, fields, nanos))
        .collect(joining());
  }

  private int count(String metric, long stall, double value) throws IOException {
    int found = 0;
    try (ExportReader export = cluster.export(metric + "{at=\"" + stall + "\"}")) {
      while (export.next()) {
        found += export.value(0) == value ? 1 : 0;
      }
    }
    return found;
  }
}
