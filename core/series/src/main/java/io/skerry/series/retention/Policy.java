package io.skerry.series.retention;

import io.skerry.base.format.Since;
import io.skerry.series.Matcher;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How long points are kept.
 *
 * @param periodMillis for series that match no rule, in any resolution
 * @param rules for the others. Where several match, the longest counts, and at each age the finest
 *     resolution
 * @param rollups for series that match no rule
 */
public record Policy(long periodMillis, List<Rule> rules, @Since(4) List<Rollup> rollups) {
  /** The period that never ends. */
  public static final long FOREVER = Long.MAX_VALUE;

  public static final int RULES_MAX = 64;

  public static final Policy KEEP_ALL = new Policy(FOREVER, List.of());

  /**
   * How some series are kept.
   *
   * @param periodMillis until nothing is left of a point, so that whatever overlooks the rollups
   *     keeps more
   * @param rollups finest first
   */
  public record Rule(Selector selector, long periodMillis, @Since(4) List<Rollup> rollups) {
    public Rule(Selector selector, long periodMillis) {
      this(selector, periodMillis, List.of());
    }

    /** How long it keeps points as they were written. */
    public long rawMillis() {
      return finerMillis(Rollup.RESOLUTION_MILLIS_MIN);
    }

    /** How long it keeps anything finer than a resolution. */
    public long finerMillis(long resolutionMillis) {
      return rollups.stream()
          .filter(rollup -> rollup.resolutionMillis() >= resolutionMillis)
          .mapToLong(Rollup::afterMillis)
          .findFirst()
          .orElse(periodMillis);
    }
  }

  public Policy(long periodMillis, List<Rule> rules) {
    this(periodMillis, rules, List.of());
  }

  /** What holds for the series that match no rule. */
  public Rule byDefault() {
    return new Rule(Selector.EVERYTHING, periodMillis, rollups);
  }

  public Stream<Rule> rulesAndDefault() {
    return Stream.concat(rules.stream(), Stream.of(byDefault()));
  }

  /** Sets the default period of raw points. Its rollups stay, and must last longer. */
  public Policy withPeriod(long rawMillis) {
    return withPeriod(rawMillis, RollupPeriods.of(byDefault()));
  }

  public Policy withPeriod(long rawMillis, RollupPeriods then) {
    Rule next = then.ruleFor(Selector.EVERYTHING, rawMillis);
    return new Policy(next.periodMillis, rules, next.rollups);
  }

  /** Sets a rule's period of raw points. Its rollups stay, and must last longer. */
  public Policy withRule(Selector selector, long rawMillis) {
    return withRule(
        selector, rawMillis, ruleOf(selector).map(RollupPeriods::of).orElse(RollupPeriods.NONE));
  }

  public Policy withRule(Selector selector, long rawMillis, RollupPeriods then) {
    Rule next = then.ruleFor(selector, rawMillis);
    Stream<Rule> others = withoutRule(selector).rules.stream();
    return rules.contains(next)
        ? this
        : new Policy(periodMillis, Stream.concat(others, Stream.of(next)).toList(), rollups);
  }

  public Policy withoutRule(Selector selector) {
    return new Policy(
        periodMillis,
        rules.stream().filter(rule -> !rule.selector.equals(selector)).toList(),
        rollups);
  }

  /** One with no rollups, which ends where this one stops keeping anything finer. */
  public Policy finerThan(long resolutionMillis) {
    return new Policy(
        byDefault().finerMillis(resolutionMillis),
        rules.stream()
            .map(rule -> new Rule(rule.selector, rule.finerMillis(resolutionMillis)))
            .toList());
  }

  /** Ascending. */
  public static LongStream resolutionsOf(List<Policy> policies) {
    return policies.stream()
        .flatMap(Policy::rulesAndDefault)
        .flatMap(rule -> rule.rollups.stream())
        .mapToLong(Rollup::resolutionMillis)
        .distinct()
        .sorted();
  }

  /** A policy that has only selectors of {@code other}, and keeps each series at least as long. */
  Policy withSelectorsOf(Policy other) {
    if (rules.stream().allMatch(rule -> other.periodOf(rule.selector).isPresent())) {
      return this;
    }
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
    return ruleOf(selector).stream().mapToLong(Rule::periodMillis).findFirst();
  }

  Optional<Rule> ruleOf(Selector selector) {
    return rules.stream().filter(rule -> rule.selector.equals(selector)).findFirst();
  }

  public long shortestMillis() {
    return periods().min().orElseThrow();
  }

  long shortestRawMillis() {
    return rulesAndDefault().mapToLong(Rule::rawMillis).min().orElseThrow();
  }

  public boolean keepsAll() {
    return shortestRawMillis() == FOREVER;
  }

  /** Whether it {@link #shortens} the other, or may keep a series more coarsely at some age. */
  public boolean keepsLessThan(Policy old) {
    return shortens(old)
        || resolutionsOf(List.of(this))
            .anyMatch(each -> finerThan(each).shortens(old.finerThan(each)));
  }

  /** Whether there can be a series that this policy keeps for less time than {@code old} does. */
  public boolean shortens(Policy old) {
    return periodMillis < old.periodMillis
        || old.rules.stream()
            .anyMatch(
                rule ->
                    periodOf(rule.selector).orElseGet(() -> shortestMillisFor(rule))
                        < rule.periodMillis)
        || rules.stream()
            .anyMatch(
                rule -> rule.periodMillis < old.periodOf(rule.selector).orElse(old.periodMillis));
  }

  /** Of the default, and the rules that may share a series with another policy's rule. */
  private long shortestMillisFor(Rule other) {
    List<Matcher> series = other.selector.compile().matchers();
    return rules.stream()
        .filter(
            rule -> StoredNames.ofRule(series).mayBeGovernedBy(rule.selector.compile().matchers()))
        .mapToLong(Rule::periodMillis)
        .reduce(periodMillis, Math::min);
  }

  /** With the audit's digests in place of label values, since no purge reaches what is printed. */
  public String forLogs(String salt) {
    return rules.stream()
        .map(
            rule ->
                ", " + describe(rule) + " for " + AuditLine.MaskedSelector.of(rule.selector, salt))
        .collect(Collectors.joining("", describe(byDefault()), ""));
  }

  private static String describe(Rule rule) {
    return RollupPeriods.of(rule).list().stream()
        .map(
            each ->
                " then " + describe(each.resolutionMillis()) + ":" + describe(each.periodMillis()))
        .collect(Collectors.joining("", describe(rule.rawMillis()), ""));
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
