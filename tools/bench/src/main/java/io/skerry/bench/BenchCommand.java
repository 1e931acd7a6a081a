package io.skerry.bench;

import io.skerry.bench.check.Ledger;
import io.skerry.bench.check.Verdict;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code skerry bench}. It exits with 1 on a wrong point, or if nothing was acknowledged. */
@Command(
    name = "bench",
    description = "Write a simulated power grid to a store, measure it and check every point.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    subcommands = {DayCommand.class, HistoryCommand.class})
public final class BenchCommand implements Callable<Integer> {
  @Mixin private BenchOptions options = new BenchOptions();

  @Option(names = "--no-check", description = "Do not read the points back.")
  private boolean noCheck;

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description = "Save what was acknowledged, for --check-ledger.")
  private @Nullable Path ledgerToSave;

  @Option(
      names = "--check-ledger",
      paramLabel = "FILE",
      description = "Write nothing, and check an earlier run.")
  private @Nullable Path ledgerToCheck;

  @Option(names = "--json", description = "Print the results as one JSON object.")
  private boolean json;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    return exitCodeOf(this::run);
  }

  /** A run, which returns whether it passed. */
  interface Run {
    boolean passes() throws IOException, InterruptedException;
  }

  static int exitCodeOf(Run run) throws InterruptedException {
    try {
      return run.passes() ? 0 : 1;
    } catch (NoSuchFileException e) {
      System.err.println("skerry bench: no such file: " + e.getFile());
      return 2;
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("skerry bench: " + e.getMessage());
      return 2;
    }
  }

  /** Options before a subcommand would be ignored, and its load might go to the wrong store. */
  static void refuseOptionsBefore(CommandSpec subcommand) {
    for (OptionSpec option : subcommand.parent().commandLine().getParseResult().matchedOptions()) {
      if (!option.inherited()) {
        throw new IllegalArgumentException(
            "put " + option.longestName() + " after `" + subcommand.name() + "`");
      }
    }
  }

  static JsonMapper newMapper() {
    return JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  }

  private boolean run() throws IOException, InterruptedException {
    JsonMapper mapper = newMapper();
    Ledger ledger =
        ledgerToCheck != null ? Ledger.load(ledgerToCheck) : new Ledger(options.workload());
    Bench bench = new Bench(options, ledger);
    ObjectNode results = mapper.createObjectNode().putPOJO("workload", ledger.workload());
    boolean passed = true;
    if (ledgerToCheck == null) {
      Report report = writeAndSave(bench, ledger);
      results.put("points_per_second", report.pointsPerSecond());
      results.put("points_per_cpu_second", report.pointsPerCpuSecond());
      results.put("client_errors", report.clientErrors());
      results.putPOJO("report", report);
      printUnlessJson(report.text());
      passed = report.points() > 0;
    }
    if (passed && !noCheck) {
      Verdict verdict = bench.check();
      results.putPOJO("check", verdict);
      printUnlessJson(verdict.text());
      passed = verdict.passed();
    }
    if (json) {
      System.out.println(mapper.writeValueAsString(results.put("passed", passed)));
    }
    return passed;
  }

  private Report writeAndSave(Bench bench, Ledger ledger) throws IOException, InterruptedException {
    if (ledgerToSave == null) {
      return bench.write();
    }
    // A run that a signal ends can still be checked, since the process waits for its ledger.
    CompletableFuture<Void> saved = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  bench.stop();
                  saved.join();
                }));
    try {
      return bench.write();
    } finally {
      try {
        ledger.save(ledgerToSave);
      } finally {
        saved.complete(null);
      }
    }
  }

  private void printUnlessJson(String text) {
    if (!json) {
      System.out.println(text);
    }
  }
}
