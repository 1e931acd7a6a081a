package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.skerry.api.read.WideReads;
import io.skerry.series.Condition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** A delete's predicate is refused, or gives conditions that every node can compile. */
class PredicateFuzzTest {
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "1m")
  void anyText(FuzzedDataProvider data) {
    String drawn = predicate(new WideReads(bound -> data.consumeInt(0, bound - 1)));
    isTaken(drawn + data.consumeRemainingAsString());
  }

  @Test
  void widePredicatesAreCheapOrRefused() {
    var draw = new WideReads(new Random(1)::nextInt);
    assertThat(
            Stream.generate(() -> predicate(draw)).limit(1000).filter(PredicateFuzzTest::isTaken))
        .hasSizeBetween(100, 900);
  }

  private static String predicate(WideReads draw) {
    String name = draw.oneOf("_measurement", "_field", "db", draw.name());
    String value =
        draw.oneOf(draw.value(), draw.many(draw.oneOf("\\\\", "\\\"", "_", "(", " "), ""));
    String comparison = name + draw.oneOf("=", " != ") + '"' + value + '"';
    return draw.many(" ", "") + draw.many(comparison, draw.oneOf(" AND ", " and ", " OR "));
  }

  private static boolean isTaken(String text) {
    return WideReads.isTakenCheaply(
        () -> {
          InfluxPredicate predicate = InfluxPredicate.parse(text, Map.of("db", "x"));
          Stream.of(predicate.certain(), predicate.ambiguous(), predicate.keptApart())
              .flatMap(Optional::stream)
              .flatMap(List::stream)
              .map(Condition::compile)
              .forEach(matcher -> matcher.matches(text));
        });
  }
}
