package io.skerry.promql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/** Any text gives an answer or a {@link QueryException}. {@code JAZZER_FUZZ=1} searches further. */
class QueryFuzzTest {
  private static final List<SeriesSnapshot> SHARDS =
      new RandomQueries(new Random(1)).store().shards(2, new Random(1));
  private static final List<String> SPLICES =
      List.of(
          "(",
          ")",
          "{",
          "}",
          "[",
          "]",
          ":",
          ",",
          "\"",
          "'",
          "\\",
          "@",
          "-",
          "^",
          " offset ",
          "1e308",
          "0x",
          "292y",
          "NaN",
          "#",
          "\\u",
          "=~",
          "é",
          " by ",
          "\0",
          "step()",
          "1ms");

  static Stream<byte[]> seeds() {
    var queries = new RandomQueries(new Random(2));
    return Stream.concat(
            Stream.generate(queries::query).limit(30),
            Stream.of(
                "label_replace(a, 'x', '$1${n}', 'id', '(?P<n>.)\\x41{2}')",
                "a[max_of(step()*2, 1h30m)] @ start()", "{'a', `b`=~'[[:alpha:]]+'}"))
        .map(text -> text.getBytes(UTF_8));
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("seeds")
  @FuzzTest(maxDuration = "3m")
  void anyBytes(byte[] input) {
    answers(new String(input, UTF_8));
  }

  @Test
  void damagedQueries() {
    var random = new Random(3);
    var queries = new RandomQueries(random);
    int answered = 0;
    for (int round = 0; round < 20_000; round++) {
      var text = new StringBuilder(queries.query());
      for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(3), SPLICES.get(random.nextInt(SPLICES.size())));
      }
      answered += answers(text.toString()) ? 1 : 0;
    }
    assertThat(answered).isBetween(100, 10_000);
  }

  private static boolean answers(String text) {
    var memory = new QueryMemory(4 << 20);
    QueryTimes times =
        text.length() % 2 == 0
            ? QueryTimes.instant(900_000)
            : new QueryTimes(600_000, 900_000, 100_000);
    try (QueryBudget budget = memory.newBudget()) {
      TestStore.run(text, times, true, SHARDS, budget);
      return true;
    } catch (QueryException e) {
      assertThat(e.getMessage()).isNotBlank();
      return false;
    } finally {
      assertThat(memory.usedBytes()).isZero();
    }
  }
}
