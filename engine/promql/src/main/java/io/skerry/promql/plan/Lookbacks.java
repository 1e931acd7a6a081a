package io.skerry.promql.plan;

import io.skerry.promql.model.QueryException;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far back an instant selector looks for each series' latest point: the longest period of the
 * rules that the series matches, or else the default.
 *
 * <p>Storage nodes know nothing of this. A selector whose series may differ in their lookbacks is
 * read in {@linkplain #divide parts}. For example, with a rule for {@code {kind="meter"}}, {@code
 * kw} is read as {@code kw{kind="meter"}} and {@code kw{kind!="meter"}}.
 */
public record Lookbacks(long defaultMillis, List<Rule> rules) {
  private static final int PARTS_MAX = 128;

  /** The lookback of the series that all the matchers accept. */
  public record Rule(List<Matcher> matchers, long millis) {}

  /** Puts the longest rules first. */
  public Lookbacks {
    rules = rules.stream().sorted(Comparator.comparingLong(rule -> -rule.millis)).toList();
  }

  public static Lookbacks of(long millis) {
    return new Lookbacks(millis, List.of());
  }

  /**
   * Divides a selector's series into parts that share none, and have one lookback each.
   *
   * @param absentLabel a label that no series has for the rules, as a joined HA pair lacks its own
   * @throws QueryException if there would be too many, which is so for some selector if it is so
   *     for the empty one
   */
  public List<Rule> divide(List<Matcher> selector, String absentLabel) {
    List<Rule> parts = new ArrayList<>();
    List<List<Matcher>> left = List.of(selector);
    for (Rule rule : rules) {
      List<Matcher> conditions =
          rule.matchers.stream().filter(each -> !each.name().equals(absentLabel)).toList();
      if (rule.matchers.stream()
          .anyMatch(each -> each.name().equals(absentLabel) && !each.matchesEmpty())) {
        continue;
      }
      List<List<Matcher>> unmatched = new ArrayList<>();
      for (List<Matcher> some : left) {
        if (conditions.stream().anyMatch(each -> implies(some, each.negated()))) {
          unmatched.add(some);
        } else {
          parts.add(new Rule(narrow(some, conditions, unmatched), rule.millis));
        }
      }
      left = unmatched;
      if (parts.size() + left.size() > PARTS_MAX) {
        throw QueryException.badRequest(
            ("the lookbacks' selectors divide the series into over %d kinds: give them fewer"
                    + " labels")
                .formatted(PARTS_MAX));
      }
    }
    left.forEach(some -> parts.add(new Rule(some, defaultMillis)));
    long millis = parts.getFirst().millis;
    return parts.stream().allMatch(part -> part.millis == millis)
        ? List.of(new Rule(selector, millis))
        : parts;
  }

  /** Adds the conditions one by one, and notes the series that each leaves out. */
  private static List<Matcher> narrow(
      List<Matcher> selector, List<Matcher> conditions, List<List<Matcher>> leftOut) {
    List<Matcher> narrowed = selector;
    for (Matcher condition : conditions) {
      if (!implies(narrowed, condition)) {
        leftOut.add(with(narrowed, condition.negated()));
        narrowed = with(narrowed, condition);
      }
    }
    return narrowed;
  }

  /** Whether it is plain that all of a selector's series meet a condition. */
  private static boolean implies(List<Matcher> selector, Matcher condition) {
    return selector.contains(condition)
        || !Selector.mayOverlap(selector, List.of(condition.negated()));
  }

  private static List<Matcher> with(List<Matcher> matchers, Matcher another) {
    return Stream.concat(matchers.stream(), Stream.of(another)).toList();
  }
}
