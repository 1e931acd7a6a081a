package io.skerry.bench.day;

import static java.util.stream.Collectors.joining;

import io.skerry.bench.check.Verdict;
import io.skerry.bench.day.Waits.Summary;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Percentiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The figures of a run. Costs and waits are of <em>calm time</em>: the measured time without any
 * fault's span. The rest is of the whole run.
 *
 * @param flushCpuSeconds calm time's share of the flush after the run
 * @param topicsLed by each log node, as the load ended
 * @param outsideFaults every class from the first second on, without the faults' spans
 * @param lateness how long writes waited for the generator itself, which their waits include
 * @param unchecked why the points could not be read back, or nothing
 */
public record DayReport(
    Plan plan,
    Preload preload,
    Cost cost,
    double flushCpuSeconds,
    Map<String, Long> peakResidentBytes,
    Map<String, Long> filesWritten,
    List<Long> topicsLed,
    List<Summary> writes,
    List<Summary> reads,
    List<Summary> outsideFaults,
    Percentiles lateness,
    List<FaultSpan> faults,
    Map<String, String> firstWriteErrors,
    Mover.Result moves,
    AnswerTally.Result answers,
    Verdict points,
    String unchecked,
    List<Period> timeline) {
  private static final int ERROR_CHARACTERS = 120;

  /** The earlier hour, and how long it took to load it and open the boards. */
  public record Preload(long points, double seconds) {}

  /**
   * The requests that fell due in a fault's span.
   *
   * @param normalAfterSeconds until writes were back to normal, or -1 if they never were
   */
  public record FaultSpan(
      Fault fault,
      List<Summary> writes,
      List<Summary> rules,
      List<Summary> boards,
      int normalAfterSeconds) {
    String text() {
      return "%s@%d: longest write %s, rule %s, board %s; %s"
          .formatted(
              fault.what(),
              fault.second(),
              longest(writes),
              longest(rules),
              longest(boards),
              normalAfterSeconds == Recovery.NEVER
                  ? "NEVER normal again"
                  : "normal " + normalAfterSeconds + " s after");
    }

    private static String longest(List<Summary> classes) {
      double millis = classes.stream().mapToDouble(one -> one.waits().max()).max().orElse(0);
      long errors = errors(classes.stream());
      return "%.1f s".formatted(millis / 1000) + (errors == 0 ? "" : " (" + errors + " errors)");
    }
  }

  /** What was acknowledged in some time, and the store's CPU time meanwhile, by role. */
  public record Cost(
      double seconds,
      long points,
      Map<String, Double> cpuSeconds,
      double generatorCpuSeconds,
      double stolenCpuSeconds,
      long moves) {
    Cost plus(int times, Cost other) {
      Map<String, Double> byRole = new TreeMap<>(cpuSeconds);
      other.cpuSeconds.forEach((role, used) -> byRole.merge(role, times * used, Double::sum));
      return new Cost(
          seconds + times * other.seconds,
          points + times * other.points,
          byRole,
          generatorCpuSeconds + times * other.generatorCpuSeconds,
          stolenCpuSeconds + times * other.stolenCpuSeconds,
          moves + times * other.moves);
    }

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
      Summary fleetRules,
      Summary panels) {
    /** Times are in milliseconds. Those of writes are of the sender that did worst. */
    public static final String HEADING =
        """
                              ------- writes ------  ------ rules' p99, ms ------  ------ panels -------
        second  M/s  cores      p50      p99 errors     site   other   fleet errors  answered     p99 errors\
        """;

    public String text() {
      return "%6d %4.2f %6.1f %8.0f %8.0f %6d %8.0f %7.0f %7.0f %6d %9d %7.0f %6d"
          .formatted(
              second,
              cost.points / cost.seconds / 1e6,
              cost.totalCpuSeconds() / cost.seconds,
              worstWrite(summary -> summary.waits().p50()),
              worstWrite(summary -> summary.waits().p99()),
              errors(writes.stream()),
              siteRules.waits().p99(),
              otherRules.waits().p99(),
              fleetRules.waits().p99(),
              errors(Stream.of(siteRules, otherRules, fleetRules)),
              panels.waits().count(),
              panels.waits().p99(),
              errors(Stream.of(panels)));
    }

    private double worstWrite(ToDoubleFunction<Summary> figure) {
      return writes.stream().mapToDouble(figure).max().orElse(0);
    }
  }

  private static long errors(Stream<Summary> classes) {
    return classes.mapToLong(Summary::errors).sum();
  }

  /** Whether something was stored, and every answer and point that was checked was right. */
  public boolean passed() {
    return answers.wrong() == 0 && unchecked.isEmpty() && points.passed() && points.points() > 0;
  }

  /**
   * Whether every class met its target, with no error outside a fault's span. If not, the cost
   * flatters: a backlog is written in larger batches, and leaves reads less to read.
   */
  public boolean served() {
    return Stream.concat(writes.stream(), reads.stream()).allMatch(Summary::meetsTarget)
        && errors(outsideFaults.stream()) == 0;
  }

  /** Reads, moves and the last flush are included. It is 0 if no process was watched. */
  public double pointsPerCpuSecond() {
    double cpuSeconds = cost.totalCpuSeconds();
    return cpuSeconds == 0 ? 0 : cost.points / (cpuSeconds + flushCpuSeconds);
  }

  public String timelineText() {
    return Period.HEADING + "\n" + timeline.stream().map(Period::text).collect(joining("\n"));
  }

  /** The first error of each kind, and then the summary, which fits a small screen. */
  public String text() {
    List<String> lines = new ArrayList<>();
    firstWriteErrors.forEach((status, text) -> lines.add(error("write", status, text)));
    answers.firstErrors().forEach((status, text) -> lines.add(error("read", status, text)));
    if (moves.failed() > 0) {
      lines.add(error("move", "failure", moves.firstFailure()));
    }
    if (answers.wrong() > 0) {
      lines.add("first wrong answer: " + answers.firstWrong());
    }
    lines.add(unchecked.isEmpty() ? points.text() : "check      FAILED: " + unchecked);
    lines.add("calm, ms        per s   p50   p99   max | whole run: refused/failed");
    outsideFaults.stream().map(this::row).forEach(lines::add);
    faults.stream().map(FaultSpan::text).forEach(lines::add);
    lines.addAll(loadLines());
    if (!cost.cpuSeconds.isEmpty()) {
      lines.addAll(costLines());
    }
    return lines.stream().map(String::stripTrailing).collect(joining("\n"));
  }

  private List<String> loadLines() {
    return List.of(
        "written    %.2fM points/s and %d moves in %.0f calm s from second %d; %s"
            .formatted(
                cost.points / cost.seconds / 1e6,
                cost.moves,
                cost.seconds,
                plan.measuredFromSecond(),
                plan.cold()
                    ? "cold start"
                    : "%.0fM loaded first in %.0f s"
                        .formatted(preload.points / 1e6, preload.seconds)),
        "whole run  %d moves failed, pause p99 %.0f ms; files %s"
            .formatted(moves.failed(), moves.pause().p99(), filesWritten),
        "checks     %s: %d of %,d answers wrong (%,d values, %,d exact); %,d points read"
            .formatted(
                passed() ? "passed" : "FAILED",
                answers.wrong(),
                answers.checked(),
                answers.values(),
                answers.exactValues(),
                points.points()),
        "generator  %.1f cores, late by %.0f ms at p99 and %.0f at most; the host took %.1f cores"
            .formatted(
                cost.generatorCpuSeconds / cost.seconds,
                lateness.p99(),
                lateness.max(),
                cost.stolenCpuSeconds / cost.seconds));
  }

  private List<String> costLines() {
    return List.of(
        "leaders    %d of %d log nodes lead %s"
            .formatted(
                topicsLed.stream().filter(led -> led > 0).count(), topicsLed.size(), topicsLed),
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
                served() ? "" : ", but aims were MISSED"));
  }

  private static String error(String request, String status, String text) {
    String line = text.strip().replaceAll("\\s+", " ");
    return "first %s %s: %s"
        .formatted(request, status, line.substring(0, Math.min(line.length(), ERROR_CHARACTERS)));
  }

  /** A class's waits in calm time, and its errors from the first second on. */
  private String row(Summary whole) {
    Optional<Summary> calm =
        Stream.concat(writes.stream(), reads.stream())
            .filter(summary -> summary.name().equals(whole.name()))
            .findAny();
    return "%-15s %23s | %d/%d %s"
        .formatted(
            whole.name(),
            calm.map(this::waitsText).orElse(""),
            whole.refused(),
            whole.failed(),
            whole.errors() == 0 && calm.map(Summary::meetsTarget).orElse(true) ? "" : "MISSED");
  }

  private String waitsText(Summary summary) {
    double perSecond = summary.due() / cost.seconds;
    return (perSecond < 10 ? "%5.1f".formatted(perSecond) : "%5.0f".formatted(perSecond))
        + " %5.0f %5.0f %5.0f"
            .formatted(summary.waits().p50(), summary.waits().p99(), summary.waits().max());
  }
}
