package io.skerry.bench;

import static java.util.Objects.requireNonNull;

import io.skerry.bench.grid.History;
import io.skerry.bench.history.Loaded;
import io.skerry.bench.history.Loader;
import io.skerry.bench.history.Rounds;
import io.skerry.bench.history.Timing;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/** {@code skerry bench history}. It exits with 1 on a wrong answer or a failed read. */
@Command(
    name = "history",
    description = "Load years of meter readings, time reads of the last year and check them.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class HistoryCommand implements Callable<Integer> {
  private static final Duration MERGES_ENDED_AFTER = Duration.ofSeconds(20);

  @Spec private @Nullable CommandSpec spec;
  @Mixin private StoreOptions options = new StoreOptions();

  @Option(names = "--meters", description = "Each has 8,750 points a month (default: 1000).")
  private int meters = 1000;

  @Option(names = "--months", description = "They end at the last midnight in UTC (default: 28).")
  private int months = 28;

  @Option(names = "--seed", description = "Decides all values and questions (default: 1).")
  private long seed = 1;

  @Option(
      names = "--flush-days",
      paramLabel = "N",
      description = "Have Skerry flush after each N days that are loaded (default: 1).")
  private int flushDays = 1;

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description = "Records what the store holds. If it exists, that is used and none is loaded.")
  private @Nullable Path ledger;

  @Option(names = "--only", paramLabel = "REGEX", description = "Ask only matching questions.")
  private Pattern only = Pattern.compile("");

  @Option(
      names = "--warmup",
      converter = BenchOptions.Time.class,
      description = "How long to ask before timing (default: 20s).")
  private Duration warmup = Duration.ofSeconds(20);

  @Option(
      names = "--first",
      paramLabel = "N",
      description = "Times to ask each question for the first time (default: 9).")
  private int first = 9;

  @Option(
      names = "--again",
      paramLabel = "N",
      description = "Times to ask each again, and then after a correction (default: 3).")
  private int again = 3;

  @Option(
      names = "--cold",
      description = "Warm up on the oldest days, so that the last year stays uncached.")
  private boolean cold;

  @Option(names = "--json", description = "Print the results as one JSON array.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    return BenchCommand.exitCodeOf(this::runAndPrint);
  }

  private boolean runAndPrint() throws IOException, InterruptedException {
    BenchCommand.refuseOptionsBefore(requireNonNull(spec));
    if (options.kind == StoreKind.QUESTDB) {
      throw new IllegalArgumentException("the history needs a store that answers PromQL");
    }
    if (flushDays < 1) {
      throw new IllegalArgumentException("--flush-days must be at least 1");
    }
    List<Timing> timings = run(options.open());
    if (json) {
      System.out.println(BenchCommand.newMapper().writeValueAsString(timings));
    } else if (!timings.isEmpty()) {
      System.out.println(Timing.HEADING);
      timings.forEach(timing -> System.out.println(timing.text()));
    }
    return timings.stream().allMatch(timing -> timing.wrong() == 0);
  }

  private List<Timing> run(Store store) throws IOException, InterruptedException {
    try (ConnectionPool connections = new ConnectionPool(store.client())) {
      Loaded earlier = readLedger();
      Loaded loaded = earlier != null ? earlier : new Loaded(newHistory(), 0);
      Rounds rounds = new Rounds(loaded, store, connections, only);
      if (earlier == null) {
        load(new Loader(loaded.history(), store, connections), store);
        writeLedger(loaded);
      }
      rounds.warmUp(warmup, cold);
      for (int round = 0; round < first; round++) {
        rounds.askFirst(round);
      }
      for (int round = 0; round < again; round++) {
        try {
          rounds.askAgainAndCorrect();
        } finally {
          writeLedger(rounds.loaded());
        }
      }
      return rounds.timings();
    }
  }

  private History newHistory() {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    return new History(
        meters, (int) today.minusMonths(months).toEpochDay(), (int) today.toEpochDay(), seed);
  }

  private void load(Loader loader, Store store) throws IOException, InterruptedException {
    long start = System.nanoTime();
    store.meter().reset();
    long points = loader.load(flushDays, HistoryCommand::printProgress);
    double seconds = (System.nanoTime() - start) / 1e9;
    Map<String, Long> files = new TreeMap<>();
    for (var more = store.files().takeCounts();
        more.values().stream().anyMatch(count -> count > 0);
        more = store.files().takeCounts()) {
      more.forEach((cause, count) -> files.merge(cause, count, Long::sum));
      Thread.sleep(MERGES_ENDED_AFTER);
    }
    store.meter().awaitIdle();
    System.err.printf(
        "Loaded %,d points in %.0f s. CPU seconds: %s. Files written: %s%n",
        points, seconds, store.meter().cpuSecondsByRole(), files);
  }

  private static void printProgress(int day) {
    if (day % 100 == 0) {
      System.err.println("Loaded up to " + LocalDate.ofEpochDay(day));
    }
  }

  private @Nullable Loaded readLedger() throws IOException {
    if (ledger == null || !Files.exists(ledger)) {
      return null;
    }
    try {
      return BenchCommand.newMapper().readValue(Files.readAllBytes(ledger), Loaded.class);
    } catch (JacksonException e) {
      throw new IOException(ledger + " is not the ledger of a history", e);
    }
  }

  private void writeLedger(Loaded loaded) throws IOException {
    if (ledger != null) {
      Files.write(ledger, BenchCommand.newMapper().writeValueAsBytes(loaded));
    }
  }
}
