package io.skerry.bench;

import static java.util.stream.Collectors.joining;

import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Percentiles;
import io.skerry.bench.load.Querier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The figures of a run, without its warm-up.
 *
 * @param points acknowledged points
 * @param seconds the time spent writing
 * @param finishSeconds the further time that the store took to flush and fall idle
 * @param cpuSeconds the store's CPU time by role, over both of those times
 * @param filesWritten by flush and by compaction, over both of those times
 * @param waits from when a request was due until its last answer, retries included
 * @param statuses answers to all attempts, with {@code unreachable} and {@code broken} for none
 * @param unsent requests that fell due and were never sent, because the store was too far behind
 */
public record Report(
    long points,
    long bytes,
    double seconds,
    double finishSeconds,
    Map<String, Double> cpuSeconds,
    Map<String, Long> peakResidentBytes,
    Map<String, Long> filesWritten,
    double generatorCpuSeconds,
    Percentiles waits,
    Map<String, Long> statuses,
    Map<String, String> firstErrors,
    long unsent,
    Mover.Result moves,
    Querier.Result queries) {

  public double pointsPerSecond() {
    return points / seconds;
  }

  /** Returns points for each second of the store's CPU time, or 0 if no process was watched. */
  public double pointsPerCpuSecond() {
    double total = cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    return total == 0 ? 0 : points / total;
  }

  /** Returns how many attempts to write got anything but an acknowledgement. */
  public long clientErrors() {
    return statuses.entrySet().stream()
        .filter(status -> !status.getKey().startsWith("2"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  public String text() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "written    %,d points in %.1f s: %,.0f points/s (generator: %.1f cores)"
            .formatted(points, seconds, pointsPerSecond(), generatorCpuSeconds / seconds));
    if (!cpuSeconds.isEmpty()) {
      lines.add(
          "cpu        %,.0f points per CPU-second, with %.1f s to finish (%s)"
              .formatted(pointsPerCpuSecond(), finishSeconds, list(cpuSeconds, "%s %.1f s", 1)));
      lines.add("memory     peak resident: " + list(peakResidentBytes, "%s %,.0f MiB", 1 << 20));
    }
    if (!filesWritten.isEmpty()) {
      lines.add("files      " + list(filesWritten, "by %s: %.0f", 1));
    }
    lines.add("wait       " + waits.text());
    lines.add("statuses   " + list(statuses, "%s: %,.0f", 1));
    firstErrors.forEach((status, error) -> lines.add("  first " + status + ": " + error.strip()));
    if (unsent > 0) {
      lines.add("behind     %,d requests fell due and were never sent".formatted(unsent));
    }
    if (moves.completed() + moves.failed() > 0) {
      lines.add(
          "moves      %d done, %d failed %s"
              .formatted(moves.completed(), moves.failed(), moves.firstFailure()));
      lines.add("  pause      " + moves.pause().text());
      lines.add("  worst wait " + moves.worstWait().text());
    }
    if (queries.latency().count() + queries.failed() > 0) {
      lines.add(
          "queries    %d answered (%d empty), %d failed %s"
              .formatted(
                  queries.latency().count(),
                  queries.empty(),
                  queries.failed(),
                  queries.firstFailure()));
      lines.add("  latency    " + queries.latency().text());
    }
    return lines.stream().map(String::stripTrailing).collect(joining("\n"));
  }

  private static String list(Map<String, ? extends Number> figures, String format, double unit) {
    return figures.entrySet().stream()
        .map(figure -> format.formatted(figure.getKey(), figure.getValue().doubleValue() / unit))
        .collect(joining(", "));
  }
}
