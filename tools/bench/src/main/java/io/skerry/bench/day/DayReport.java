package io.skerry.bench.day;

import static java.util.stream.Collectors.joining;

import io.skerry.bench.check.Verdict;
import io.skerry.bench.day.Waits.Summary;
import io.skerry.bench.load.Mover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The figures of a run. Costs and waits are of the measured time, and the rest of the whole run.
 *
 * @param flushCpuSeconds the measured time's share of the flush after the run
 * @param unchecked why the points could not be read back, or nothing
 */
public record DayReport(
    Plan plan,
    Cost cost,
    double flushCpuSeconds,
    Map<String, Long> peakResidentBytes,
    Map<String, Long> filesWritten,
    List<Summary> writes,
    List<Summary> reads,
    Map<String, String> firstWriteErrors,
    Mover.Result moves,
    AnswerTally.Result answers,
    Verdict points,
    String unchecked,
    List<Period> timeline) {
  private static final int ERROR_CHARACTERS = 120;

  /** What was acknowledged in some time, and the store's CPU time meanwhile, by role. */
  public record Cost(
      double seconds,
      long points,
      Map<String, Double> cpuSeconds,
      double generatorCpuSeconds,
      long moves) {
    double totalCpuSeconds() {
      return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  /** A few seconds of the run, and the requests that fell due in them. */
  public record Period(
      int second,
      Cost cost,
      List<Summary> writes,
      Summary siteRules,
      Summary otherRules,
      Summary panels) {
    /** Times are in milliseconds. Those of writes are of the sender that did worst. */
    public static final String HEADING =
        """
                              ------- writes ------  -- rules' p99, ms --  ------ panels -------
        second  M/s  cores      p50      p99 errors     site   other errors  answered     p99 errors\
        """;

    public String text() {
      return "%6d %4.2f %6.1f %8.0f %8.0f %6d %8.0f %7.0f %6d %9d %7.0f %6d"
          .formatted(
              second,
              cost.points / cost.seconds / 1e6,
              cost.totalCpuSeconds() / cost.seconds,
              worstWrite(summary -> summary.waits().p50()),
              worstWrite(summary -> summary.waits().p99()),
              errors(writes.stream()),
              siteRules.waits().p99(),
              otherRules.waits().p99(),
              errors(Stream.of(siteRules, otherRules)),
              panels.waits().count(),
              panels.waits().p99(),
              errors(Stream.of(panels)));
    }

    private double worstWrite(ToDoubleFunction<Summary> figure) {
      return writes.stream().mapToDouble(figure).max().orElse(0);
    }

    private static long errors(Stream<Summary> classes) {
      return classes.mapToLong(summary -> summary.refused() + summary.failed()).sum();
    }
  }

  /** Whether something was stored, and every answer and point that was checked was right. */
  public boolean passed() {
    return answers.wrong() == 0 && unchecked.isEmpty() && points.passed() && points.points() > 0;
  }

  /**
   * Whether every class met its target. If not, the cost flatters: a backlog is written in larger
   * batches, and leaves reads less to read.
   */
  public boolean served() {
    return Stream.concat(writes.stream(), reads.stream()).allMatch(Summary::meetsTarget);
  }

  /** Reads, moves and the last flush are included. It is 0 if no process was watched. */
  public double pointsPerCpuSecond() {
    double cpuSeconds = cost.totalCpuSeconds();
    return cpuSeconds == 0 ? 0 : cost.points / (cpuSeconds + flushCpuSeconds);
  }

  public String timelineText() {
    return Period.HEADING + "\n" + timeline.stream().map(Period::text).collect(joining("\n"));
  }

  public String text() {
    List<String> lines = new ArrayList<>();
    firstWriteErrors.forEach((status, text) -> lines.add(error("write", status, text)));
    answers.firstErrors().forEach((status, text) -> lines.add(error("read", status, text)));
    lines.add("wait, ms          per s    p50    p99    max refused failed");
    Stream.concat(writes.stream(), reads.stream()).map(this::row).forEach(lines::add);
    lines.add(
        "written    %.2fM points/s in seconds %d to %d, with %d moves (generator: %.1f cores)"
            .formatted(
                cost.points / cost.seconds / 1e6,
                plan.measuredFromSecond(),
                plan.measuredToSecond(),
                cost.moves,
                cost.generatorCpuSeconds / cost.seconds));
    lines.add(
        "whole run  %d moves failed, pause p99 %.0f ms; files %s"
            .formatted(moves.failed(), moves.pause().p99(), filesWritten));
    lines.add(
        "answers    %d of %,d wrong (%,d values checked, %,d exactly) %s"
            .formatted(
                answers.wrong(),
                answers.checked(),
                answers.values(),
                answers.exactValues(),
                answers.firstWrong()));
    lines.add(unchecked.isEmpty() ? points.text() : "check      FAILED: " + unchecked);
    if (!cost.cpuSeconds.isEmpty()) {
      lines.addAll(costLines());
    }
    return lines.stream().map(String::stripTrailing).collect(joining("\n"));
  }

  private List<String> costLines() {
    return List.of(
        "cores      %.1f (%s); %.1f GiB resident"
            .formatted(
                cost.totalCpuSeconds() / cost.seconds,
                cost.cpuSeconds.entrySet().stream()
                    .map(role -> "%s %.1f".formatted(role.getKey(), role.getValue() / cost.seconds))
                    .collect(joining(", ")),
                peakResidentBytes.values().stream().mapToDouble(bytes -> bytes / 0x1p30).sum()),
        "cost       %.3fM points per CPU-second (%.3fM without the last flush)%s"
            .formatted(
                pointsPerCpuSecond() / 1e6,
                cost.points / cost.totalCpuSeconds() / 1e6,
                served() ? "" : ", but the load was not served in time"));
  }

  private static String error(String request, String status, String text) {
    String line = text.strip().replaceAll("\\s+", " ");
    return "first %s %s: %s"
        .formatted(request, status, line.substring(0, Math.min(line.length(), ERROR_CHARACTERS)));
  }

  private String row(Summary summary) {
    return "%-15s %7.1f %6.0f %6.0f %6.0f %7d %6d %s"
        .formatted(
            summary.name(),
            summary.due() / (double) plan.duration().toSeconds(),
            summary.waits().p50(),
            summary.waits().p99(),
            summary.waits().max(),
            summary.refused(),
            summary.failed(),
            summary.meetsTarget() ? "" : "MISSED");
  }
}
