package io.skerry.bench;

import static java.util.Objects.requireNonNull;

import io.skerry.bench.day.Day;
import io.skerry.bench.day.DayReport;
import io.skerry.bench.day.DayReport.Period;
import io.skerry.bench.day.Fault;
import io.skerry.bench.day.Plan;
import io.skerry.bench.day.Plan.Scenario;
import io.skerry.bench.day.Shard;
import io.skerry.bench.store.StoreKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code skerry bench day}. It exits with 1 on a wrong answer or point, but not on a long wait. */
@Command(
    name = "day",
    description =
        "Run a grid operator's whole day: six kinds of sender, rules, dashboards and moves.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class DayCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private StoreOptions store = new StoreOptions();

  @Option(
      names = "--scale",
      description =
          "The share of 30M series, 5M points/s, 220 reads/s and 10 moves/s (default: 0.01).")
  private double scale = 0.01;

  @Option(
      names = "--slice",
      description =
          "The store has that share of the nodes too: keep the full rate of reads that go to all.")
  private boolean slice;

  @Option(
      names = "--national",
      description = "Scale from 160M series, 10M points/s and 880 reads/s.")
  private boolean national;

  @Option(
      names = "--incident",
      description = "Send 3M points/s of lines, and after 15 s also 300 small reads a second.")
  private boolean incident;

  @Option(
      names = "--storm",
      paramLabel = "FACTOR",
      description =
          "Open this many times the dashboards in the measured time, then go on for 30 s.")
  private @Nullable Double storm;

  @Option(
      names = "--warmup",
      converter = BenchOptions.Time.class,
      description = "The time from the first read to the measured time (default: 45s).")
  private Duration warmup = Duration.ofSeconds(45);

  @Option(
      names = "--duration",
      converter = BenchOptions.Time.class,
      description = "The measured time (default: 60s).")
  private Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--cold",
      description = "Start at the full rate, without first loading the hour that boards show.")
  private boolean cold;

  @Option(
      names = "--fault",
      paramLabel = "WHAT@SECOND",
      description =
          "kill-ROLE kills one node, and stall-ROLE or stall-all freezes them all for 10 s. With"
              + " outside, someone else acts. The time until 30 s after is reported apart.")
  private List<String> faults = new ArrayList<>();

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description = "The most requests under way for each kind of sender (default: 128 to 2,048).")
  private int inFlight;

  @Option(
      names = "--check-sites",
      paramLabel = "N",
      description =
          "Read back this many sites of each kind and sender, or 0 for all (default: 10).")
  private int checkSites = 10;

  @Option(names = "--seed", description = "Decides all values, orders and reads (default: 1).")
  private long seed = 1;

  @Option(names = "--shards", description = "How many generators share the day (default: 1).")
  private int shards = 1;

  @Option(names = "--shard", description = "This generator's number, from 0.")
  private int shard;

  @Option(
      names = "--start",
      paramLabel = "SECOND",
      description = "The Unix time at which all the generators start.")
  private long startSecond;

  @Option(
      names = "--health-checks",
      description = "Leave a gateway while /ready takes over 1 s, as a load balancer does.")
  private boolean healthChecks;

  @Option(names = "--progress", description = "Print a line to standard error every 5 s.")
  private boolean progress;

  @Option(names = "--json", description = "Print the results as one JSON object.")
  private boolean json;

  /** Runs a day with the options of this command, and prints nothing. */
  public static DayReport run(String... arguments) throws IOException, InterruptedException {
    DayCommand command = CommandLine.populateCommand(new DayCommand(), arguments);
    return Day.run(command.plan(), command.store.open(), _ -> {});
  }

  @Override
  public Integer call() throws InterruptedException {
    return BenchCommand.exitCodeOf(this::runAndPrint);
  }

  private boolean runAndPrint() throws IOException, InterruptedException {
    BenchCommand.refuseOptionsBefore(requireNonNull(spec));
    Plan plan = plan();
    if (progress) {
      System.err.println("Requests that have ended so far:\n" + Period.HEADING);
    }
    DayReport report =
        Day.run(
            plan, store.open(), progress ? period -> System.err.println(period.text()) : _ -> {});
    if (json) {
      ObjectNode results = BenchCommand.newMapper().valueToTree(report);
      results.put("points_per_cpu_second", report.pointsPerCpuSecond());
      System.out.println(results.put("served", report.served()).put("passed", report.passed()));
    } else {
      System.out.println(report.timelineText() + "\n\n" + report.text());
    }
    return report.passed();
  }

  private Plan plan() {
    if (incident && storm != null) {
      throw new IllegalArgumentException("give --incident or --storm, not both");
    }
    if (store.kind == StoreKind.QUESTDB) {
      throw new IllegalArgumentException("the day needs a store that answers PromQL");
    }
    Scenario scenario =
        incident ? Scenario.INCIDENT : storm != null ? Scenario.STORM : Scenario.DAY;
    return new Plan(
        scenario,
        national,
        scale,
        slice,
        warmup,
        duration,
        storm != null ? storm : 1,
        checkSites,
        seed + shard,
        new Shard(shard, shards, startSecond),
        healthChecks,
        cold || incident,
        inFlight,
        faults.stream().map(Fault::parse).toList());
  }
}
