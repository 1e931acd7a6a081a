package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SelectorIndexTest {
  private static final List<String> NAMES = List.of("__name__", "db", "device");
  private static final List<String> VALUES = List.of("a", "b", "ab", "");
  private static final List<String> PATTERNS = List.of("a", "", "a|b", "a|", "a.*", ".*b", ".?");

  @Test
  void itFindsWhatTryingEachSelectorFinds() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Selector> selectors =
          Stream.generate(() -> selector(random)).limit(1 + random.nextInt(12)).toList();
      List<Selection> each = selectors.stream().map(Selector::compile).toList();
      var index = new SelectorIndex(selectors, 2);
      List<Policy.Rule> rules =
          selectors.stream().map(one -> new Policy.Rule(one, random.nextLong(1, 100))).toList();
      var cutoffs = new Cutoffs(List.of(new Policy(50, rules)), 1_000);
      for (int series = 0; series < 30; series++) {
        byte[] labels = Labels.of("db", pick(random, VALUES), "device", pick(random, VALUES)).key();
        var key = new SeriesKey().set(VALUES.get(random.nextInt(3)), labels, 0, labels.length);
        int[] expected =
            IntStream.range(0, each.size()).filter(n -> each.get(n).matches(key)).toArray();

        assertThat(Arrays.stream(index.matching(key)).sorted().toArray()).isEqualTo(expected);
        assertThat(expected.length == 0 || index.covering().stream().anyMatch(s -> s.matches(key)))
            .isTrue();
        long period =
            Arrays.stream(expected).mapToLong(n -> rules.get(n).periodMillis()).max().orElse(50);
        assertThat(cutoffs.of(key)).isEqualTo(cutoffs.nanosFor(period));
        if (!cutoffs.singlesOutKey(labels, 0, labels.length)
            && !cutoffs.singlesOutMetric(key.metric())) {
          assertThat(cutoffs.ordinaryNanos()).isEqualTo(cutoffs.nanosFor(period));
        }
      }
    }
  }

  @Test
  void partsOfOneIndexEachFindTheirOwnSelectors() {
    var random = new Random(2);
    for (int round = 0; round < 500; round++) {
      List<Selector> selectors = Stream.generate(() -> selector(random)).limit(12).toList();
      List<Selection> each = selectors.stream().map(Selector::compile).toList();
      var whole = new SelectorIndex(selectors, 2);
      for (int part = 0; part < 4; part++) {
        BitSet chosen = BitSet.valueOf(new long[] {random.nextInt(1 << selectors.size())});
        SelectorIndex index = whole.only(chosen);
        for (int series = 0; series < 10; series++) {
          byte[] labels =
              Labels.of("db", pick(random, VALUES), "device", pick(random, VALUES)).key();
          var key = new SeriesKey().set(VALUES.get(random.nextInt(3)), labels, 0, labels.length);
          int[] expected = chosen.stream().filter(n -> each.get(n).matches(key)).toArray();

          assertThat(Arrays.stream(index.matching(key)).sorted().toArray()).isEqualTo(expected);
          assertThat(
                  expected.length == 0 || index.covering().stream().anyMatch(s -> s.matches(key)))
              .isTrue();
        }
      }
    }
  }

  @Test
  void tenThousandErasuresCostAKeyOneLookUp() {
    var index =
        new SelectorIndex(
            IntStream.range(0, 10_000)
                .mapToObj(
                    n ->
                        Selector.of(
                            List.of(
                                new Matcher(Matcher.Type.REGEX, "__name__", "meter_.+"),
                                Matcher.equal("db", "grid"),
                                Matcher.equal("device", "m" + n))))
                .toList(),
            2);
    byte[] other = Labels.of("db", "grid", "device", "m10000").key();

    assertThat(index.stepsPerKey()).isEqualTo(1);
    assertThat(index.singlesOutKey(other, 0, other.length)).isFalse();
    assertThat(index.singlesOutMetric("meter_kwh")).isFalse();
  }

  @Test
  void oneDbsSelectorsAreNotTriedOnAnothersSeries() {
    Matcher own = Matcher.equal("db", "a");
    List<Selector> selectors =
        IntStream.range(0, 20)
            .mapToObj(
                n -> new Matcher(Matcher.Type.REGEX, n < 10 ? "asset" : "__name__", ".+|" + n))
            .flatMap(any -> Stream.of(List.of(own, any), List.of(own, Matcher.equal("db", "b"))))
            .map(Selector::of)
            .toList();
    var index = new SelectorIndex(selectors, 2);
    byte[] others = Labels.of("db", "b", "asset", "1").key();
    byte[] owns = Labels.of("db", "a", "asset", "1").key();

    assertThat(index.singlesOutKey(others, 0, others.length)).isFalse();
    assertThat(index.singlesOutMetric("kw")).isFalse();
    assertThat(index.covering()).noneMatch(each -> each.matchesKey(others, 0, others.length));
    assertThat(index.matching(new SeriesKey().set("kw", owns, 0, owns.length))).hasSize(20);
  }

  private static Selector selector(Random random) {
    return Selector.of(
        Stream.generate(
                () ->
                    new Matcher(
                        pick(random, List.of(Matcher.Type.values())),
                        pick(random, NAMES),
                        pick(random, PATTERNS)))
            .limit(random.nextInt(4))
            .toList());
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
