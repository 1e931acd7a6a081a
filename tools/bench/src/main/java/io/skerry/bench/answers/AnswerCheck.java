package io.skerry.bench.answers;

import io.skerry.bench.answers.Bounds.Aggregate;
import io.skerry.bench.answers.Query.Across;
import io.skerry.bench.answers.Query.Over;
import io.skerry.bench.answers.Selection.Devices;
import io.skerry.bench.answers.Selection.Label;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;

/**
 * Compares an answer with the grid. It must reflect every write that was acknowledged before the
 * read was sent, and none that was sent after it was answered. Those between may go either way.
 */
public final class AnswerCheck {
  /** Of an answer that is made from more points than this, only a sample of groups is checked. */
  private static final long POINTS_PER_TIME = 20_000;

  /** VictoriaMetrics acknowledges before it stores, and by default hides this much. */
  private static final Duration PEER_LAG = Duration.ofSeconds(30);

  /**
   * A query that was answered.
   *
   * @param peer whether to allow for the ways in which VictoriaMetrics differs by design
   */
  public record Read(Query query, long askedNanos, long answeredNanos, boolean peer) {
    /** What was acknowledged before this must show. */
    long settledNanos() {
      return peer ? askedNanos - PEER_LAG.toNanos() : askedNanos;
    }
  }

  /**
   * What a check found.
   *
   * @param values how many of the answer's values it compared
   * @param exactValues how many of those had only one right value
   * @param mistake the first one, or nothing
   */
  public record Finding(long values, long exactValues, String mistake) {}

  private final Read read;
  private final Query query;
  private long values;
  private long exactValues;
  private String mistake = "";

  private AnswerCheck(Read read) {
    this.read = read;
    this.query = read.query;
  }

  /** Checks the values that a JSON answer has, or lacks, at some of the query's steps. */
  public static Finding check(Read read, InputStream body, Set<Long> timesMillis) {
    AnswerCheck check = new AnswerCheck(read);
    try {
      List<Answer> answer = Answer.read(body, timesMillis::contains);
      Selection selection = read.query.selection();
      if (selection.isShared()) {
        answer.removeIf(series -> !selection.ownGrid().equals(series.labels().remove("grid")));
      }
      // The peer's rate is another function than Prometheus'.
      if (!read.peer || read.query.over() != Over.RATE) {
        timesMillis.forEach(time -> check.compare(answer, time));
      }
    } catch (IOException | JacksonException | NumberFormatException unreadable) {
      check.report(String.valueOf(unreadable.getMessage()));
    }
    return new Finding(check.values, check.exactValues, check.mistake);
  }

  private void compare(List<Answer> answer, long timeMillis) {
    Map<String, Aggregate> expected = new HashMap<>();
    Set<String> skipped = model(timeMillis, expected);
    for (Answer series : answer) {
      String group = groupOf(series.labels());
      Double value = series.valueAtMillis().get(timeMillis);
      if (value == null || skipped.contains(group)) {
        continue;
      }
      values++;
      Aggregate members = expected.remove(group);
      if (members == null) {
        report("%s = %s at %d should not be there".formatted(series.labels(), value, timeMillis));
        continue;
      }
      Bounds right = boundsOf(members);
      exactValues += right.low() == right.high() ? 1 : 0;
      if (!right.admits(value) || value >= query.below()) {
        report("%s = %s at %d, not %s".formatted(series.labels(), value, timeMillis, right));
      }
    }
    expected.forEach(
        (group, members) -> {
          if (boundsOf(members).isCertainlyBelow(query.below())) {
            report("{%s} at %d is missing: %s".formatted(group, timeMillis, boundsOf(members)));
          }
        });
  }

  /** Works out each group's members, and returns the groups that the sample leaves out. */
  private Set<String> model(long timeMillis, Map<String, Aggregate> groups) {
    SeriesModel model = new SeriesModel(read, timeMillis);
    List<Devices> selected = query.selection().devices();
    long cost = selected.stream().mapToLong(d -> (d.end() - d.first()) * model.cost(d)).sum();
    long oneIn = query.by() == Label.NONE ? 1 : 1 + cost / POINTS_PER_TIME;
    Label by = query.across() == Across.EACH ? Label.DEVICE : query.by();
    Set<String> skipped = new HashSet<>();
    for (Devices devices : selected) {
      String shared = devices.valueOf(by, devices.first());
      for (int device = devices.first(); device < devices.end(); device++) {
        String group = by == Label.DEVICE ? devices.valueOf(by, device) : shared;
        if (oneIn > 1 && Math.floorMod(group.hashCode() + read.askedNanos, oneIn) != 0) {
          skipped.add(group);
          continue;
        }
        model.evaluate(
            devices,
            device,
            (firmware, value) ->
                groups
                    .computeIfAbsent(
                        query.across() == Across.EACH ? group + " v" + firmware : group,
                        _ -> new Aggregate())
                    .add(value.low(), value.high(), value.certain()));
      }
    }
    return skipped;
  }

  private String groupOf(Map<String, String> labels) {
    return query.across() == Across.EACH
        ? labels.get("device") + " " + labels.get("firmware")
        : String.join(" ", labels.values());
  }

  private Bounds boundsOf(Aggregate members) {
    return switch (query.across()) {
      case EACH -> members.any();
      case SUM -> members.sum();
      case MIN -> members.min();
      case MAX -> members.max();
      case AVG -> members.mean();
      case COUNT -> members.count();
    };
  }

  private void report(String what) {
    if (mistake.isEmpty()) {
      mistake = query.text() + ": " + what;
    }
  }
}
