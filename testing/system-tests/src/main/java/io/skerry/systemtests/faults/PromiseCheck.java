package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.HistoryChecker;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code system-tests/promise-check}. */
@Command(
    name = "promise-check",
    description =
        "Break a cluster under load, and check what its clients saw against each promise.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PromiseCheck implements Callable<Integer> {
  private static final String UP =
      "--log 3 --storage 4 --gateways 2 --controllers 2 --regions 32 --topics 2 --followers 1"
          + " --write-buffer 32MiB --topic-budget 32MiB --partition-by device";
  private static final String LOAD =
      "--series 100k --rate 200k --batch 200 --shuffled --moves-per-second 3";

  /**
   * Its rows are mostly labels, so gateways number the keys of the ticks that have one of its
   * requests. The other ticks spell theirs out, and each region gets both kinds in turn.
   */
  private static final String REMOTE_WRITE =
      "--remote-write --labels 12 --series 20k --rate 20k --batch 500 --shuffled";

  private static final String UP_FOR_DEEP_LOG =
      "--log 3 --storage 9 --gateways 2 --controllers 2 --regions 1200 --topics 6"
          + " --auto-split off --partition-by device";

  /** About a row for each region in each tick. */
  private static final String LOAD_FOR_DEEP_LOG =
      "--remote-write --series 500k --rate 100k --batch 1000 --shuffled --connections 1000";

  /** A small heap splits merges, a slow store draws them out, and nothing moves unasked. */
  private static final String UP_FOR_FILES =
      "--small --storage 3 --gateways 2 --regions 8 --followers 1 --balance off"
          + " --write-buffer 64MiB --deletion-delay 2s --store-upload-limit 8MiB"
          + " --query-parallelism 2 --partition-by device";

  private static final String LOAD_FOR_FILES = "--series 10k --rate 10k --batch 100 --shuffled";

  /** Twice the topics' budgets fit on a {@link SmallDisks small disk}, above both reserves. */
  private static final String UP_FOR_FULL_DISKS =
      "--log 3 --storage 3 --gateways 2 --regions 24 --topics 3 --followers 1"
          + " --topic-budget 3MiB --partition-by device";

  private static final String LOAD_FOR_FULL_DISKS =
      "--series 10k --rate 10k --batch 100 --connections 32 --shuffled --moves-per-second 3";

  private static final String UP_FOR_SPARES =
      "--log 6 --storage 6 --gateways 2 --controllers 2 --regions 48 --topics 4"
          + " --write-buffer 64MiB --partition-by device";

  /** The store drains less than one sender can fill, and each recorded writer has one region. */
  private static final String UP_FOR_NEIGHBOURS =
      "--storage 3 --gateways 2 --regions 9 --followers 1 --write-buffer 24MiB"
          + " --spill 8MiB --store-upload-limit 256KiB --partition-by grid,zone,writer";

  private static final String RESTORE = "restore-from-store";

  @Option(names = "--only", description = "Run the scenarios whose names match this expression.")
  private String only = ".*";

  @Option(names = "--rounds", description = "Run the scenarios this many times.")
  private int rounds = 1;

  @Option(names = "--seed", description = "Decides the load, the victims and the timing of moves.")
  private long seed = 1;

  @Option(
      names = "--isolated",
      description =
          "Add partitions and power loss. The script passes this, once in its namespaces.")
  private boolean isolated;

  @Option(
      names = "--files",
      description = "Run the scenarios of long exports and merges instead, on small nodes.")
  private boolean files;

  @Option(
      names = "--full-disks",
      description = "Run the scenarios of full log disks instead, on small file systems.")
  private boolean fullDisks;

  @Option(
      names = "--spares",
      description = "Lose a zone, and two log nodes for good, instead. This has six log nodes.")
  private boolean spares;

  @Option(
      names = "--neighbours",
      description = "Run the scenarios of hot regions, greedy clients and slow machines instead.")
  private boolean neighbours;

  @Option(
      names = "--deep-log",
      description = "Fail and slow nodes with minutes of tiny entries left to replay, instead.")
  private boolean deepLog;

  @Option(
      names = "--upgrade-from",
      description = "Start with this bin/skerry of the previous release, and upgrade first.")
  private @Nullable String earlierRelease;

  @Option(names = "--up", description = "Options of `skerry up`.")
  private @Nullable String up;

  @Option(
      names = "--load",
      description = "Options of `skerry bench`, for the load beside the recorder.")
  private @Nullable String load;

  @Option(
      names = "--url",
      split = ",",
      description = "Only record and check, on a cluster that someone else breaks.")
  private List<URI> urls = new ArrayList<>();

  @Option(names = "--seconds", description = "How long to record with --url.")
  private int seconds = 60;

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  /** Runs the command, and returns its exit code. */
  public static int execute(String... arguments) {
    return new CommandLine(new PromiseCheck()).execute(arguments);
  }

  @Override
  public Integer call() throws Exception {
    Path dir = Files.createTempDirectory("skerry-promises-");
    System.out.println("working in " + dir);
    boolean passed = urls.isEmpty() ? breakOwnCluster(dir) : watchOtherCluster(dir);
    if (passed) {
      Programs.run("rm", "-rf", dir.toString());
    }
    System.out.println(passed ? "PASSED" : "FAILED: the history and the logs are in " + dir);
    return passed ? 0 : 1;
  }

  private List<String> loads() {
    if (load != null) {
      return List.of(load);
    } else if (fullDisks) {
      return List.of(LOAD_FOR_FULL_DISKS);
    } else if (deepLog) {
      return List.of(LOAD_FOR_DEEP_LOG);
    }
    return files || neighbours ? List.of(LOAD_FOR_FILES) : List.of(LOAD, REMOTE_WRITE);
  }

  private String up() {
    if (fullDisks) {
      String reserve = " --disk-reserve " + (FullDiskScenarios.RESERVE_BYTES >> 20) + "MiB";
      return Objects.requireNonNullElse(up, UP_FOR_FULL_DISKS) + reserve;
    }
    if (neighbours || deepLog) {
      return Objects.requireNonNullElse(up, deepLog ? UP_FOR_DEEP_LOG : UP_FOR_NEIGHBOURS);
    }
    // So that an outage of the store soon fills memory. The previous release has no such option.
    String spill = earlierRelease == null ? " --spill 8MiB" : "";
    return Objects.requireNonNullElse(
        up, files ? UP_FOR_FILES : (spares ? UP_FOR_SPARES : UP) + spill);
  }

  private boolean watchOtherCluster(Path dir) throws Exception {
    Audit audit = new Audit(urls, loads(), seed, Audit.WRITERS);
    Thread.sleep(Duration.ofSeconds(seconds));
    audit
        .recorder()
        .history()
        .add(new Event.Fault("outside faults", 0, Long.MAX_VALUE, Expectation.OUTAGE));
    audit.recorder().awaitWrites();
    return audit.finish(dir.resolve("history.jsonl"));
  }

  private boolean breakOwnCluster(Path dir) throws Exception {
    String skerry = Objects.requireNonNullElseGet(earlierRelease, Programs::skerry);
    try (LocalCluster cluster = LocalCluster.startWith(skerry, dir, up())) {
      if (fullDisks) {
        return fillDisks(cluster, dir);
      }
      if (!isolated || files || spares || neighbours || deepLog) {
        System.out.println("partitions and power loss are left out");
        return audit(cluster, dir, (_, _) -> List.of());
      }
      cluster.killAll();
      Partitions network = new Partitions(cluster);
      Disks disks = new Disks(cluster);
      try {
        for (NodeProcess node : cluster.nodes()) {
          node.start();
        }
        return audit(
            cluster,
            dir,
            (audit, random) -> {
              Recorder recorder = audit.recorder();
              List<Scenario> more = new ArrayList<>(disks.scenarios());
              more.addAll(new NodeScenarios(cluster, recorder, random).ofNetwork(network));
              more.add(
                  new Scenario(
                      "storm",
                      Expectation.OUTAGE,
                      new Storm(cluster, network, recorder.history(), random)));
              more.add(new StallScenarios(cluster, recorder).ofNetwork(network));
              more.addAll(new SlowScenarios(cluster, audit, random).ofNetwork(network));
              return more;
            });
      } finally {
        cluster.killAll();
        disks.release();
      }
    }
  }

  private boolean fillDisks(LocalCluster cluster, Path dir) throws Exception {
    cluster.killAll();
    try (SmallDisks disks = new SmallDisks(cluster)) {
      for (NodeProcess node : cluster.nodes()) {
        node.start();
      }
      return audit(
          cluster,
          dir,
          (audit, random) -> new FullDiskScenarios(cluster, disks, audit.recorder(), random).all());
    }
  }

  private boolean audit(
      LocalCluster cluster, Path dir, BiFunction<Audit, Random, List<Scenario>> privileged)
      throws Exception {
    cluster.awaitHealthy();
    Await.until("writes are taken", () -> cluster.write("started n=1").statusCode() == 204);
    Audit audit = new Audit(cluster.client().urls(), loads(), seed, Audit.WRITERS);
    Recorder recorder = audit.recorder();
    recorder.awaitWrites();

    Random random = new Random(seed);
    List<Scenario> scenarios = new ArrayList<>();
    if (earlierRelease != null) {
      var mixes =
          new MixedReleaseScenarios(cluster, recorder, earlierRelease, Programs.skerry(), dir);
      scenarios.addAll(mixes.beforeUpgrade());
      scenarios.addAll(
          new UpgradeScenarios(
                  cluster, recorder, earlierRelease, Programs.skerry(), Duration.ofSeconds(10))
              .all());
      scenarios.addAll(mixes.afterUpgrade());
    }
    if (files) {
      ExportScenarios exports = new ExportScenarios(cluster, recorder, random);
      if (earlierRelease != null) {
        exports.prepare();
      }
      scenarios.addAll(exports.all());
      scenarios.addAll(new MergeScenarios(cluster, recorder, random).all());
    } else if (spares) {
      scenarios.addAll(new LogLossScenarios(cluster, recorder).withSpares());
    } else if (neighbours) {
      scenarios.addAll(new NeighbourScenarios(cluster).all());
    } else if (deepLog) {
      scenarios.addAll(new DeepLogScenarios(cluster, audit).all());
      scenarios.addAll(new SlowScenarios(cluster, audit, random).ofProcesses());
    } else if (!fullDisks) {
      scenarios.addAll(new MoveScenarios(cluster, recorder, random).all());
      scenarios.addAll(new NodeScenarios(cluster, recorder, random).ofProcesses());
      scenarios.addAll(new LogLossScenarios(cluster, recorder).ofRestarts());
      scenarios.addAll(new OutageScenarios(cluster).all());
    }
    scenarios.addAll(privileged.apply(audit, random));
    boolean mainSuite = !(files || spares || neighbours || fullDisks || deepLog);
    if (mainSuite) {
      scenarios.addAll(new StallScenarios(cluster, recorder).ofProcesses());
      scenarios.addAll(new SlowScenarios(cluster, audit, random).ofProcesses());
      scenarios.addAll(new RogueScenarios(cluster, recorder, random).all());
      // Last, since they change the regions and topics that the others choose from.
      scenarios.addAll(new SplitScenarios(cluster, recorder, random).all());
      scenarios.addAll(new ChoreScenarios(cluster, recorder, random).amid(scenarios));
    }
    scenarios.removeIf(scenario -> !scenario.name().matches(only));
    if (scenarios.isEmpty()) {
      throw new IllegalArgumentException("no scenario matches " + only);
    }

    Pair pair = mainSuite ? new Pair(cluster, recorder.history(), seed) : null;
    boolean completed = true;
    try {
      for (int round = 0; round < rounds; round++) {
        for (Scenario scenario : scenarios) {
          completed &= run(scenario, cluster, recorder);
          if (pair != null) {
            pair.check();
          }
        }
      }
      if (pair != null) {
        pair.finish();
      }
    } catch (AssertionError stuck) {
      System.out.println("  THE CLUSTER DID NOT RECOVER: " + stuck + ", " + stuck.getCause());
      completed = false;
    }
    Path historyFile = dir.resolve("history.jsonl");
    if (mainSuite && RESTORE.matches(only)) {
      return audit.finish(historyFile, () -> restoreFromStore(cluster, audit, dir)) && completed;
    }
    return audit.finish(historyFile) && completed;
  }

  /** Flushes, kills every node, and makes a new cluster from nothing but the object store. */
  private void restoreFromStore(LocalCluster cluster, Audit audit, Path dir)
      throws IOException, InterruptedException {
    cluster.client().open("POST", "/admin/flush").close();
    cluster.killAll();
    String from = "--from=" + cluster.dataDir().resolve("store");
    String store = "--store=" + dir.resolve("restored-store");
    Programs.run(Programs.skerry(), "restore", from, store);
    try (LocalCluster restored = LocalCluster.start(dir.resolve("restored"), store)) {
      audit.checkRestored(restored.client());
    }
  }

  /** Runs a scenario and waits for recovery. Returns false if the scenario itself failed. */
  static boolean run(Scenario scenario, LocalCluster cluster, Recorder recorder) throws Exception {
    History history = recorder.history();
    long start = history.now();
    boolean completed = true;
    try {
      scenario.action().run();
    } catch (IOException | AssertionError e) {
      System.out.println("  " + scenario.name() + " FAILED: " + e);
      completed = false;
    }
    try {
      cluster.awaitHealthy();
      // One that has just woken refuses writes for a moment, while the others take them.
      for (URI gateway : cluster.client().urls()) {
        Await.until(
            gateway + " takes writes",
            () -> cluster.write(gateway, "recovered n=1").statusCode() == 204);
      }
      recorder.awaitWrites();
    } finally {
      Event.Fault fault =
          new Event.Fault(scenario.name(), start, history.now(), scenario.expectation());
      history.add(fault);
      System.out.printf(
          "%tT %s%n", System.currentTimeMillis(), new HistoryChecker(history).describe(fault));
    }
    // Or a request that began during this scenario would be held up by the next, and count here.
    recorder.awaitWrites();
    return completed;
  }
}
