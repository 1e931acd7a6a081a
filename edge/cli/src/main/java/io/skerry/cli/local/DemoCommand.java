package io.skerry.cli.local;

import io.skerry.base.cluster.Role;
import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.cli.admin.ClusterClient;
import io.skerry.cli.options.Settings;
import io.skerry.cli.options.TimeSpan;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skerry demo}: the main job from start to finish, on a cluster that it then removes. */
@Command(
    name = "demo",
    description =
        "Stream meters into a local cluster, move regions, kill a node, check every point.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to write (default: ${DEFAULT-VALUE}).")
  TimeSpan duration = new TimeSpan(Duration.ofSeconds(20));

  @Option(names = "--series", paramLabel = "N", description = "Series (default: ${DEFAULT-VALUE}).")
  String series = "100k";

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Points a second (default: ${DEFAULT-VALUE}).")
  String rate = "100k";

  /** Set when the run goes wrong, since the nodes' logs then say why. */
  private volatile boolean keepFiles;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkLoadOptions();
    Path directory = Files.createTempDirectory("skerry-demo");
    UpOptions options = new UpOptions();
    Settings.registerTypes(new CommandLine(options))
        .parseArgs("--dir", directory.toString(), "--port", "0", "--write-buffer", "32MiB");
    boolean passed = false;
    try (LocalCluster cluster = new LocalCluster(options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, directory)));
      System.out.println("Starting 3 log nodes, 3 storage nodes, 2 controllers and a gateway.");
      cluster.start();
      // Meters report seldom. A substation that falls silent must not count for as long.
      String meters = URLEncoder.encode("{__name__=~\"meter_.*\"}", StandardCharsets.UTF_8);
      new ClusterClient(null, null)
          .post(cluster.url() + "/admin/lookback?period=20m&match=" + meters);
      passed = run(cluster, directory);
    } finally {
      keepFiles = !passed;
    }
    return passed ? 0 : 1;
  }

  /** Finds a mistake before any node starts. */
  private void checkLoadOptions() throws IOException {
    try {
      var _ = load("--no-flush");
    } catch (CommandLine.ParameterException | IllegalArgumentException mistake) {
      throw new StartupException(String.valueOf(mistake.getMessage()), mistake);
    }
  }

  private Bench load(String extraOption) throws IOException {
    return Bench.of(
        extraOption,
        "--series=" + series,
        "--rate=" + rate,
        "--duration=" + Math.max(1, duration.duration().toSeconds()) + "s",
        "--moves-per-second=2",
        "--progress");
  }

  private boolean run(LocalCluster cluster, Path directory)
      throws IOException, InterruptedException {
    System.out.printf(
        "Writing %s points a second to %s series for %s, while regions move. Watch at %s%n",
        rate, series, duration, cluster.url());
    Bench bench = load("--cluster=" + directory);
    LocalNode victim = cluster.nodes(Role.STORAGE).getLast();
    CompletableFuture<?> killed =
        CompletableFuture.runAsync(
            () -> {
              System.out.println("Killing storage node " + victim.id() + " with SIGKILL.");
              victim.process().destroyForcibly();
            },
            CompletableFuture.delayedExecutor(
                duration.duration().toMillis() / 2, TimeUnit.MILLISECONDS));
    Report report = bench.write();
    killed.join();
    System.out.println("\n" + report.text() + "\n\nReading every point back.");
    Verdict verdict = bench.check();
    System.out.println(verdict.text());

    boolean passed = verdict.passed() && report.points() > 0 && report.moves().completed() > 0;
    for (LocalNode node : cluster.nodes()) {
      if (!node.equals(victim) && !node.process().isAlive()) {
        System.out.println(node.describeExit());
        passed = false;
      }
    }
    System.out.println(
        passed
            ? "\nPASSED: every acknowledged point survived the moves and the kill, exactly once."
            : "\nFAILED");
    return passed;
  }

  private void cleanUp(LocalCluster cluster, Path directory) {
    try {
      cluster.close();
      if (keepFiles) {
        System.err.println("The nodes' logs are in " + directory.resolve("logs"));
        return;
      }
      deleteTree(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
