package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.Condition;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.AuditLine.MaskedCondition;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import io.skerry.series.retention.Lapses.MaskedRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds which {@link MaskedRule}s match a series, by hashing its label values. They match exactly
 * what they did in clear, and go by their positions in the list. A purge masks the removed rules of
 * {@link FormerRollups}, and in 0.6.0 it masked those of lapses. Thread-safe.
 */
final class MaskedRules {
  private static final int REMEMBERED_MAX = 4096;
  private static final int REMEMBERED_CHARS_MAX = 256;
  private static final int EXPRESSIONS_REMEMBERED_MAX = 256;

  /**
   * A condition on a label.
   *
   * @param label its position in {@link #labels}
   * @param runs those of its expression, if it has no digests
   */
  private record Test(
      int label, Condition blank, String salt, Set<String> digests, MaskedPattern.Search runs) {}

  private record Compiled(List<Test> onLabels, List<Matcher> onMetric) {}

  /** An expression that is exact for the values that have just these of its runs. */
  private record Unmasked(Test test, Map<MaskedPattern.Run, String> found) {
    Matcher compile() {
      String pattern = MaskedPattern.unmask(test.blank.value(), test.salt, found);
      return new Condition(test.blank.type(), test.blank.label(), pattern).compile();
    }
  }

  private record Salted(String salt, String value) {}

  private final List<Compiled> rules;
  private final List<byte[]> labels;
  private final Map<List<String>, int[]> byValues = new ConcurrentHashMap<>();
  private final Map<Unmasked, Matcher> expressions = new ConcurrentHashMap<>();

  MaskedRules(List<MaskedRule> masked) {
    List<String> names =
        masked.stream()
            .flatMap(rule -> rule.selector().conditions().stream())
            .map(each -> each.condition().label())
            .filter(name -> !name.equals(Labels.METRIC_NAME))
            .distinct()
            .toList();
    labels = names.stream().map(name -> name.getBytes(UTF_8)).toList();
    rules = masked.stream().map(rule -> compile(rule, names)).toList();
  }

  /** Empty if its selector is in clear. */
  static Optional<MaskedRule> of(Policy.Rule rule) {
    return rule.selector()
        .masked()
        .map(
            masked -> {
              var all = new ArrayList<>(masked.selector().conditions());
              rule.selector()
                  .conditions()
                  .forEach(each -> all.add(MaskedCondition.of(each, masked.salt())));
              return new MaskedRule(0, masked.salt(), new MaskedSelector(all), rule.periodMillis());
            });
  }

  /** One for each condition. */
  static Stream<Matcher> matchersOf(Selector.Masked masked) {
    return masked.selector().conditions().stream().map(each -> matcherOf(each, masked.salt()));
  }

  private static Matcher matcherOf(MaskedCondition masked, String salt) {
    var one =
        new MaskedRules(List.of(new MaskedRule(0, salt, new MaskedSelector(List.of(masked)), 0)));
    Test test = one.rules.getFirst().onLabels.getFirst();
    return Matcher.testing(
        test.blank.label(), masked.toString(), value -> one.accepts(test, value, new HashMap<>()));
  }

  private static Compiled compile(MaskedRule rule, List<String> names) {
    List<Test> onLabels = new ArrayList<>();
    List<Matcher> onMetric = new ArrayList<>();
    for (MaskedCondition masked : rule.selector().conditions()) {
      Condition blank = masked.condition();
      if (blank.label().equals(Labels.METRIC_NAME)) {
        onMetric.add(blank.compile());
      } else {
        var runs = new MaskedPattern.Search();
        MaskedPattern.runsOf(blank.value(), rule.salt()).forEach(runs::add);
        onLabels.add(
            new Test(
                names.indexOf(blank.label()),
                blank,
                rule.salt(),
                Set.copyOf(masked.digests()),
                runs));
      }
    }
    return new Compiled(onLabels, onMetric);
  }

  /** The numbers of the rules that match. The array may be shared. */
  int[] matching(SeriesKey key) {
    int[] accepting = accepting(key.bytes(), key.offset(), key.length());
    return accepting.length == 0
        ? accepting
        : Arrays.stream(accepting)
            .filter(
                rule ->
                    rules.get(rule).onMetric.stream().allMatch(each -> each.matches(key.metric())))
            .toArray();
  }

  /** No rule matches a series unless this holds. */
  boolean singlesOutKey(byte[] key, int offset, int length) {
    return accepting(key, offset, length).length > 0;
  }

  boolean namesMetrics() {
    return rules.stream().anyMatch(rule -> !rule.onMetric.isEmpty());
  }

  int stepsPerKey() {
    return labels.size() + rules.size();
  }

  private int[] accepting(byte[] key, int offset, int length) {
    if (rules.isEmpty()) {
      return LabelFilter.NONE;
    }
    List<String> values =
        labels.stream()
            .map(name -> LabelKeys.text(key, LabelKeys.find(key, offset, length, name)))
            .toList();
    int[] numbers = byValues.get(values);
    if (numbers == null) {
      Map<Salted, String> digests = new HashMap<>();
      numbers =
          IntStream.range(0, rules.size())
              .filter(
                  rule ->
                      rules.get(rule).onLabels.stream()
                          .allMatch(test -> accepts(test, values.get(test.label), digests)))
              .toArray();
      if (byValues.size() >= REMEMBERED_MAX) {
        byValues.clear();
      }
      if (values.stream().mapToInt(String::length).sum() <= REMEMBERED_CHARS_MAX) {
        byValues.put(values, numbers);
      }
    }
    return numbers;
  }

  private boolean accepts(Test test, String value, Map<Salted, String> digests) {
    Matcher.Type type = test.blank.type();
    if (!test.digests.isEmpty()) {
      String digest =
          digests.computeIfAbsent(
              new Salted(test.salt, value), _ -> AuditLine.digest(test.salt, value));
      boolean negated = type == Matcher.Type.NOT_EQUAL || type == Matcher.Type.NOT_REGEX;
      return test.digests.contains(digest) != negated;
    }
    Map<MaskedPattern.Run, String> found = new HashMap<>();
    test.runs.find(value, found);
    if (expressions.size() >= EXPRESSIONS_REMEMBERED_MAX) {
      expressions.clear();
    }
    return expressions.computeIfAbsent(new Unmasked(test, found), Unmasked::compile).matches(value);
  }
}
