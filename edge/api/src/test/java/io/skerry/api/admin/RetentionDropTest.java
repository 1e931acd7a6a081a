package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.syntax.Parser;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetentionDropTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final List<Long> PERIODS = List.of(DAY, 7 * DAY, 3650 * DAY, Policy.FOREVER);
  private static final List<String> METRICS =
      List.of("a", "b", "c", "ab", "ac", "bc", "abc", "x", "x_y", "x_y::x");
  private static final List<Selector> SELECTORS =
      Stream.of(
              "{__name__=~'.*a.*'}",
              "{__name__=~'.*b.*'}",
              "{__name__=~'.*c.*'}",
              "ab",
              "c",
              "x_y",
              "x_y::x")
          .map(text -> Selector.of(Parser.parseSelector(text)))
          .toList();

  /** Reads go by {@link Retention#visible}, so that is what a preview must agree with. */
  @Test
  void eachSeriesIsInTheOneDropThatTakesWhatReadsWouldLose() {
    var random = new Random(1);
    Retention before = Retention.KEEP_ALL;
    int losses = 0;
    for (long step = 0, now = 20_000 * DAY; step < 3000; step++, now += 1000) {
      RetentionChange change = change(random);
      Retention old = before;
      Retention after = change.applyTo(before, now);
      List<RetentionDrop> drops = RetentionDrop.withSecondSpellings(before, after);
      for (String metric : METRICS) {
        SeriesKey key = new SeriesKey().set(metric, new byte[0], 0, 0);
        long from = before.visible().of(key);
        long to = after.visible().of(key);
        List<RetentionDrop> previewed =
            drops.stream()
                .filter(drop -> drop.filter().compile().matches(key))
                .filter(drop -> !drop.takes(old, after).apply(key).isEmpty())
                .toList();
        for (RetentionDrop drop : previewed) {
          TimeRanges taken = drop.takes(old, after).apply(key);
          assertThat(taken.covers(from, to - 1) && !taken.contains(from - 1) && !taken.contains(to))
              .isTrue();
          assertThat(
                  drop.ofSecondSpellings()
                      ? drop.fromNanos() <= from && drop.beforeNanos() >= to
                      : drop.fromNanos() == from && drop.beforeNanos() == to)
              .isTrue();
        }
        assertThat(previewed)
            .as("%s from [%s] to [%s]", metric, before.policy(), after.policy())
            .hasSize(to > from ? 1 : 0);
        losses += to > from ? 1 : 0;
      }
      assertThat(
              RetentionDrop.between(before, after).isEmpty()
                  || change.needsConfirming(before, after))
          .isTrue();
      before = after;
    }
    assertThat(losses).isGreaterThan(1000);
  }

  private static RetentionChange change(Random random) {
    int rule = random.nextInt(SELECTORS.size() + 1);
    Optional<Selector> selector = SELECTORS.stream().skip(rule).findFirst();
    boolean remove = selector.isPresent() && random.nextBoolean();
    Optional<Long> period = Optional.of(PERIODS.get(random.nextInt(PERIODS.size())));
    return new RetentionChange(
        selector, period.filter(_ -> !remove), remove, Optional.empty(), random.nextInt(10) == 0);
  }
}
