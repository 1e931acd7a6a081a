package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutoffsTest {
  @ParameterizedTest
  @CsvSource({
    "a_b_c, a_b_c::a, 90, 90",
    "a_b_c::a, a_b_c::a, 90, 90",
    "a_b_c, a_b_c::a, 1, 30",
    "a::x_b_c, a::x_b_c::a::x, 90, 90",
    "a_b_c, a_b_c::other, 90, 30"
  })
  void aSecondSpellingIsKeptAsLongAsEitherOfItsNames(
      String ruleName, String stored, long ruleMillis, long expectedMillis) {
    var named = new Condition(Matcher.Type.EQUAL, Labels.METRIC_NAME, ruleName);
    Policy policy = new Policy(30, List.of()).withRule(new Selector(List.of(named)), ruleMillis);
    Cutoffs cutoffs = new Cutoffs(List.of(policy), 1_000);
    assertThat(cutoffs.of(new SeriesKey().set(stored, new byte[0], 0, 0)))
        .isEqualTo(cutoffs.nanosFor(expectedMillis));
    // A scan asks for a series' own cutoff only if this holds.
    assertThat(cutoffs.singlesOutMetric(stored)).isEqualTo(!stored.endsWith("other"));
  }
}
