package io.skerry.series.retention;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How long points are kept.
 *
 * @param periodMillis for series that match no rule
 * @param rules for the others. Where several match, the longest counts
 */
public record Policy(long periodMillis, List<Rule> rules) {
  /** The period that never ends. */
  public static final long FOREVER = Long.MAX_VALUE;

  public static final int RULES_MAX = 64;

  public static final Policy KEEP_ALL = new Policy(FOREVER, List.of());

  /** The period of some series. */
  public record Rule(Selector selector, long periodMillis) {}

  public Policy withPeriod(long millis) {
    return new Policy(millis, rules);
  }

  public Policy withRule(Selector selector, long millis) {
    Stream<Rule> others = withoutRule(selector).rules.stream();
    return periodOf(selector).equals(OptionalLong.of(millis))
        ? this
        : new Policy(
            periodMillis, Stream.concat(others, Stream.of(new Rule(selector, millis))).toList());
  }

  public Policy withoutRule(Selector selector) {
    return new Policy(
        periodMillis, rules.stream().filter(rule -> !rule.selector.equals(selector)).toList());
  }

  /** A policy that has only selectors of {@code other}, and keeps each series at least as long. */
  Policy withSelectorsOf(Policy other) {
    long longest =
        rules.stream()
            .filter(rule -> other.periodOf(rule.selector).isEmpty())
            .mapToLong(Rule::periodMillis)
            .max()
            .orElse(0);
    return new Policy(
        Math.max(periodMillis, longest),
        rules.stream()
            .filter(rule -> other.periodOf(rule.selector).isPresent())
            .map(rule -> new Rule(rule.selector, Math.max(rule.periodMillis, longest)))
            .toList());
  }

  /** The selectors of the rules that have a condition on this label. */
  public List<Selector> rulesOn(String label) {
    return rules.stream().map(Rule::selector).filter(selector -> selector.names(label)).toList();
  }

  /** The period of the rule with exactly this selector. */
  public OptionalLong periodOf(Selector selector) {
    return rules.stream()
        .filter(rule -> rule.selector.equals(selector))
        .mapToLong(Rule::periodMillis)
        .findFirst();
  }

  public long shortestMillis() {
    return periods().min().orElseThrow();
  }

  public boolean keepsAll() {
    return shortestMillis() == FOREVER;
  }

  /** Whether there can be a series that this policy keeps for less time than {@code old} does. */
  public boolean shortens(Policy old) {
    return periodMillis < old.periodMillis
        || old.rules.stream()
            .anyMatch(rule -> periodOf(rule.selector).orElse(shortestMillis()) < rule.periodMillis)
        || rules.stream()
            .anyMatch(
                rule -> rule.periodMillis < old.periodOf(rule.selector).orElse(old.periodMillis));
  }

  /** With the audit's digests in place of label values, since no purge reaches what is printed. */
  public String forLogs(String salt) {
    return rules.stream()
        .map(
            rule ->
                ", "
                    + describe(rule.periodMillis)
                    + " for "
                    + AuditLine.MaskedSelector.of(rule.selector, salt))
        .collect(Collectors.joining("", describe(periodMillis), ""));
  }

  private static String describe(long millis) {
    return millis == FOREVER ? "forever" : Duration.ofMillis(millis).toString();
  }

  /** The default period and each rule's. */
  LongStream periods() {
    return LongStream.concat(
        LongStream.of(periodMillis), rules.stream().mapToLong(Rule::periodMillis));
  }
}
