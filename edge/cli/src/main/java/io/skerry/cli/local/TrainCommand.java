package io.skerry.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.skerry.base.cluster.Role;
import io.skerry.bench.DayCommand;
import io.skerry.bench.day.DayReport;
import io.skerry.cli.node.AotCache;
import io.skerry.cli.node.WarmUp;
import io.skerry.cli.options.Settings;
import io.skerry.cli.options.TimeSpan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skerry train}: makes the {@link AotCache}s from a small day on a throwaway cluster. */
@Command(
    name = "train",
    description =
        "Make the JVM's caches that let nodes start fast. Repeat it when the JDK changes.")
public final class TrainCommand implements Callable<Integer> {
  /** Many regions with a few small files each, as a node of a large cluster has them. */
  private static final String CLUSTER =
      "--port 0 --controllers 1 --gateways 2 --regions 240 --topics 6 --partition-by site"
          + " --flush-age 4s";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_MAX = 120;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to write and read (default: ${DEFAULT-VALUE}).")
  TimeSpan duration = new TimeSpan(Duration.ofSeconds(30));

  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCache cache = new AotCache(AotCache.ownJar());
    Path work = Files.createTempDirectory(Files.createDirectories(cache.directory()), "training");
    try {
      System.err.println("skerry: training the JVM's caches, which takes about a minute");
      UpOptions options = new UpOptions();
      Settings.registerTypes(new CommandLine(options)).parseArgs(CLUSTER.split(" ", -1));
      options.directory = work;
      options.training = true;
      create(record(options), work, cache);
    } finally {
      DemoCommand.deleteTree(work);
    }
    return 0;
  }

  /** Returns the first node of each role, which wrote down what it learnt as it ended. */
  private List<LocalNode> record(UpOptions options) throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(options)) {
      cluster.start();
      DayReport day =
          DayCommand.run(
              "--cluster=" + options.directory,
              "--scale=0.04",
              "--slice",
              "--check-sites=2",
              "--warmup=0s",
              "--duration=" + Math.max(1, duration.duration().toSeconds()) + "s");
      if (!day.passed()) {
        throw new IOException("the training run failed:\n" + day.text());
      }
      List<LocalNode> trained =
          Stream.of(Role.values()).map(role -> cluster.nodes(role).getFirst()).toList();
      for (LocalNode node : trained) {
        awaitCompilers(node.process());
      }
      return trained;
    }
  }

  /** They give way to the load, so on few cores most of their work is left when that ends. */
  private static void awaitCompilers(Process node) throws InterruptedException {
    for (int poll = 0; poll < POLLS_MAX; poll++) {
      Duration before = cpuTime(node);
      Thread.sleep(POLL_INTERVAL);
      if (cpuTime(node).minus(before).compareTo(POLL_INTERVAL.dividedBy(4)) < 0) {
        return;
      }
    }
  }

  private static Duration cpuTime(Process node) {
    return node.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static void create(List<LocalNode> trained, Path work, AotCache cache)
      throws IOException, InterruptedException {
    List<Process> makers = new ArrayList<>();
    for (LocalNode node : trained) {
      List<String> command = new ArrayList<>(node.command());
      command.addAll(
          command.indexOf("-jar"),
          List.of(
              "-XX:AOTMode=create",
              "-XX:AOTConfiguration=" + LocalNode.recording(node.directory()),
              "-XX:AOTCache=" + work.resolve(node.id() + ".aot")));
      makers.add(
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(work.resolve(node.id() + ".made").toFile())
              .start());
    }
    makers.forEach(maker -> maker.onExit().join());
    for (int index = 0; index < trained.size(); index++) {
      LocalNode node = trained.get(index);
      if (makers.get(index).waitFor() != 0) {
        throw new IOException(
            "the JVM made no cache: " + Files.readString(work.resolve(node.id() + ".made")));
      }
      List<String> classes = WarmUp.classesIn(Files.readString(node.log(), ISO_8859_1));
      cache.install(node.role(), work.resolve(node.id() + ".aot"), classes);
    }
  }
}
