package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/**
 * Runs Prometheus' own test scripts from {@code shared/promql-tests} beside the checkout. Each case
 * runs plainly on one shard and pushed down over three.
 */
class ConformanceTest {
  private static final Path SCRIPTS = Path.of("../../../shared/promql-tests");
  private static final Pattern EVAL =
      Pattern.compile(
          "eval(?:_(\\w+))?\\s+(?:instant(?:\\s+at\\s+(\\S+))?|range\\s+from\\s+(\\S+)\\s+to\\s+(\\S+)\\s+step\\s+(\\S+))\\s+(.+)");
  private static final Pattern NOTE = Pattern.compile("expect (\\w+)\\s*(?:(msg|regex):\\s*(.*))?");
  private static final Map<String, String> FLAGGED_FILES =
      Map.of(
          "start_timestamps.test",
          "flag: start timestamps",
          "type_and_unit.test",
          "flag: type and unit labels");

  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final List<String> failures = new ArrayList<>();
  private TestStore floats = new TestStore();
  private TestStore histograms = new TestStore();

  @Test
  void passesEveryCaseThatNeedsNothingExperimental() throws IOException {
    Assumptions.assumeTrue(Files.isDirectory(SCRIPTS), "no " + SCRIPTS);
    try (Stream<Path> files = Files.list(SCRIPTS)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".test")).sorted().toList()) {
        runFile(file);
      }
    }
    outcomes.forEach(
        (outcome, count) -> System.out.printf("PromQL conformance: %4d %s%n", count, outcome));
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(outcomes.get("passed")).isGreaterThan(1130);
  }

  private void runFile(Path file) throws IOException {
    List<String> lines =
        Files.readAllLines(file).stream()
            .map(String::strip)
            .map(line -> line.startsWith("#") ? "" : line)
            .toList();
    String name = file.getFileName().toString();
    clear();
    int next = 0;
    while (next < lines.size()) {
      int first = next++;
      String command = lines.get(first);
      if (command.equals("clear")) {
        clear();
      } else if (!command.isEmpty()) {
        while (next < lines.size() && !lines.get(next).isEmpty()) {
          next++;
        }
        List<String> body = lines.subList(first + 1, next);
        if (command.startsWith("load")) {
          load(command, body);
        } else if (command.startsWith("eval")) {
          outcomes.merge(judge(name, first + 1, command, body), 1, Integer::sum);
        }
      }
    }
  }

  private void clear() {
    floats = new TestStore();
    histograms = new TestStore();
  }

  private void load(String command, List<String> body) {
    long interval = Script.millis(command.split("\\s+", -1)[1]);
    for (String text : body) {
      if (text.contains("@st")) {
        continue;
      }
      Script.Line line = Script.line(text);
      for (int i = 0; i < line.values().size(); i++) {
        Double value = line.values().get(i);
        if (value != null) {
          (value == Script.HISTOGRAM ? histograms : floats).add(line.labels(), i * interval, value);
          if (command.startsWith("load_with_nhcb") && line.labels().metric().endsWith("_bucket")) {
            String base = line.labels().metric().replaceAll("_bucket$", "");
            histograms.add(
                line.labels().without("le").with(Labels.METRIC_NAME, base), i * interval, 0);
          }
        }
      }
    }
  }

  private String judge(String file, int lineNumber, String command, List<String> body) {
    var eval = EVAL.matcher(command);
    assertThat(eval.matches()).as(command).isTrue();
    String text = eval.group(6);
    QueryTimes times =
        eval.group(3) == null
            ? QueryTimes.instant(eval.group(2) == null ? 0 : Script.millis(eval.group(2)))
            : new QueryTimes(
                Script.millis(eval.group(3)),
                Script.millis(eval.group(4)),
                Script.millis(eval.group(5)));
    List<String> expectations = new ArrayList<>(body);
    if (eval.group(1) != null) {
      expectations.add("expect " + eval.group(1));
    }
    String skip =
        FLAGGED_FILES.containsKey(file) ? FLAGGED_FILES.get(file) : skipReason(text, times, body);
    if (skip != null) {
      return "skipped, " + skip;
    }
    try {
      check(text, times, expectations, false, 1);
      check(text, times, expectations, true, 3);
      return "passed";
    } catch (AssertionError | RuntimeException e) {
      failures.add(
          "%s:%d %s: %s".formatted(file, lineNumber, text, e.toString().replaceAll("\\s+", " ")));
      return "FAILED";
    }
  }

  private String skipReason(String text, QueryTimes times, List<String> body) {
    // Functions that read only native histograms plan no fetch, so ask about their argument
    // instead.
    String reading = text.replaceAll("histogram_(count|sum|avg|stddev|stdvar)\\(", "abs(");
    try {
      SeriesSnapshot stored = histograms.shards(1, new Random(0)).getFirst();
      boolean readsHistogram =
          TestStore.plan(reading, times, true, TestStore.budget()).fragments().stream()
              .anyMatch(fragment -> stored.open(fragment.selection(), ScanGuard.NONE).next());
      return readsHistogram || body.stream().anyMatch(line -> line.contains("{{"))
          ? "native histograms"
          : null;
    } catch (QueryException e) {
      var refusal =
          Pattern.compile("(experimental \\w+ \\w+|native histogram operator).* is not supported")
              .matcher(e.getMessage());
      return refusal.find() ? refusal.group(1) : null;
    }
  }

  private void check(
      String text, QueryTimes times, List<String> expectations, boolean pushDown, int shards) {
    Supplier<TestStore.Answer> run =
        () ->
            TestStore.run(
                text, times, pushDown, floats.shards(shards, new Random(1)), TestStore.budget());
    String failure =
        expectations.stream().filter(line -> line.startsWith("expect fail")).findAny().orElse(null);
    if (failure != null) {
      var thrown = assertThatThrownBy(run::get).isInstanceOf(QueryException.class);
      // A string that is not UTF-8 is refused earlier than in Prometheus, and in other words.
      if (failure.contains("msg:") && !text.contains("\\x")) {
        thrown.hasMessage(failure.substring(failure.indexOf("msg:") + 4).strip());
      }
      return;
    }
    TestStore.Answer answer = run.get();
    Grid grid = new Grid(times.startMillis(), times.stepMillis(), 0);
    List<String> lines = new ArrayList<>();
    for (String line : expectations) {
      String[] words = line.split("\\s+", -1);
      if (line.startsWith("expect string")) {
        assertThat(((Result.Text) answer.result()).value())
            .isEqualTo(line.substring(15, line.length() - 1));
        return;
      } else if (line.startsWith("expect range vector")) {
        grid = new Grid(Script.millis(words[4]), Script.millis(words[8]), 0);
      } else if (line.startsWith("expect ")) {
        checkNote(line, answer.notes());
      } else {
        lines.add(Numbers.parse(line) == null ? line : "{} " + line);
      }
    }
    checkSeries(answer.result(), lines, grid, expectations.contains("expect ordered"));
  }

  private static void checkNote(String line, Notes notes) {
    var note = NOTE.matcher(line);
    assertThat(note.matches()).isTrue();
    List<String> actual = note.group(1).endsWith("warn") ? notes.warnings() : notes.infos();
    if (note.group(1).startsWith("no_")) {
      assertThat(actual).as(line).isEmpty();
    } else if (!note.group(1).equals("ordered")) {
      assertThat(actual)
          .as(line)
          .anyMatch(
              text ->
                  note.group(2) == null
                      || (note.group(2).equals("msg")
                          ? text.equals(note.group(3))
                          : Pattern.compile(note.group(3)).matcher(text).find()));
    }
  }

  private static void checkSeries(Result result, List<String> lines, Grid grid, boolean ordered) {
    List<Result.Series> expected = new ArrayList<>();
    for (String text : lines) {
      Script.Line line = Script.line(text);
      int[] steps =
          IntStream.range(0, line.values().size())
              .filter(i -> line.values().get(i) != null)
              .toArray();
      expected.add(
          new Result.Series(
              line.labels(),
              Arrays.stream(steps).mapToLong(grid::at).toArray(),
              Arrays.stream(steps).mapToDouble(line.values()::get).toArray()));
    }
    expected.removeIf(series -> series.millis().length == 0);
    Results.assertSame(Results.series(result), expected, ordered, 1e-6);
  }
}
