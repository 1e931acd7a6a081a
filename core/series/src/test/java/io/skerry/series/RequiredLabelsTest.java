package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequiredLabelsTest {
  private final Random random = new Random(1);

  @Test
  void aSeriesThatMatchesHasAllThatIsRequired() {
    int matched = 0;
    for (int round = 0; round < 5_000; round++) {
      Labels series =
          Labels.of("__name__", pick("a", "b"), pick("x", "y"), pick("a", "ab"), "z", "é");
      List<Matcher> matchers = Stream.generate(this::matcher).limit(random.nextInt(1, 4)).toList();
      if (matchers.stream().allMatch(matcher -> matcher.matches(series))) {
        matched++;
        assertThat(RequiredLabels.of(matchers).mayBeIn(summaryOf(series)))
            .as("%s in %s", matchers, series)
            .isTrue();
      }
    }
    assertThat(matched).isGreaterThan(1_000);
  }

  @Test
  void anAbsentValueNameOrMetricRulesOut() {
    LabelSummary summary = summaryOf(Labels.of("__name__", "m", "x", "a", "y", "b"));
    assertThat(
            List.of(
                Matcher.equal("x", "b"),
                Matcher.metric("a"),
                new Matcher(Matcher.Type.REGEX, "x", "b|c"),
                new Matcher(Matcher.Type.REGEX, "z", "a.*"),
                new Matcher(Matcher.Type.NOT_EQUAL, "z", "")))
        .noneMatch(matcher -> RequiredLabels.of(List.of(matcher)).mayBeIn(summary));
  }

  @Test
  void aReplicaMayBeStoredAsAMarkAndSoIsNotRequired() {
    assertThat(RequiredLabels.of(List.of(Matcher.equal("replica", "a").asOnReplica())).all())
        .isEmpty();
  }

  @Test
  void aLongListOfValuesRequiresOnlyTheName() {
    List<String> values = IntStream.range(0, 10_000).mapToObj(Integer::toString).toList();
    assertThat(RequiredLabels.of(List.of(Matcher.anyOf("x", values))).hashCount()).isOne();
  }

  private Matcher matcher() {
    return new Matcher(
        Matcher.Type.values()[random.nextInt(4)],
        pick("__name__", "x", "y", "z"),
        pick("", "a", "b", "é", "a|b", "a|", "(a|ab)", "a.*", ".*", ".+", "[ab]?", "(?i)A"));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static LabelSummary summaryOf(Labels series) {
    var summary = new LabelSummary();
    byte[] metric = series.metric().getBytes(UTF_8);
    summary.addKey(series.key(), 0, series.key().length);
    summary.addMetric(metric, 0, metric.length);
    return summary;
  }
}
