package io.skerry.series.retention;

import io.skerry.base.NameKeptApart;
import io.skerry.series.Matcher;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stored metric names that a read selects or a rule governs. */
final class StoredNames {
  /** Without a colon, a prefix of a second spelling is also one of its name as sent. */
  private static final Pattern PREFIX_AND_ANYTHING = Pattern.compile("\\w*\\.[*+]");

  private final List<Matcher> matchers;
  private final List<Matcher> onLabels;
  private final boolean alsoAsSent;

  private StoredNames(List<Matcher> all, boolean alsoAsSent) {
    matchers = all.stream().filter(Matcher::onMetricName).toList();
    onLabels = all.stream().filter(each -> !each.onMetricName()).toList();
    this.alsoAsSent = alsoAsSent;
  }

  static StoredNames ofRead(List<Matcher> matchers) {
    return new StoredNames(matchers, false);
  }

  /** A second spelling goes by the rules of both its names. */
  static StoredNames ofRule(List<Matcher> matchers) {
    return new StoredNames(matchers, true);
  }

  /** Whether a matcher that accepts a stored series is sure to accept it by its name as sent. */
  static boolean holdsAsSent(Matcher matcher) {
    if (!matcher.onMetricName()) {
      return true;
    }
    List<String> names = matcher.requiredValues();
    if (names != null) {
      return names.stream().map(NameKeptApart::asSent).allMatch(matcher::matches);
    }
    return prefixOf(matcher)
        .filter(prefix -> matcher.matches(prefix) || spellingsOf(prefix).findAny().isEmpty())
        .isPresent();
  }

  /** False only if a rule governs none of its series. */
  boolean mayBeGovernedBy(List<Matcher> rule) {
    return Selector.mayOverlap(rule, onLabels) && mayMeet(ofRule(rule));
  }

  private boolean mayMeet(StoredNames other) {
    return !isRuledOutBy(other)
        && !other.isRuledOutBy(this)
        && prefixes()
            .allMatch(
                own ->
                    other.prefixes().allMatch(its -> own.startsWith(its) || its.startsWith(own)));
  }

  private boolean isRuledOutBy(StoredNames other) {
    return matchers.stream()
        .flatMap(matcher -> Optional.ofNullable(matcher.requiredValues()).stream())
        .anyMatch(
            names ->
                names.stream().noneMatch(other::has)
                    && (!alsoAsSent
                        || names.stream().flatMap(StoredNames::spellingsOf).noneMatch(other::has)));
  }

  private boolean has(String stored) {
    return matches(stored) || (alsoAsSent && matches(NameKeptApart.asSent(stored)));
  }

  private boolean matches(String name) {
    return matchers.stream().allMatch(matcher -> matcher.matches(name));
  }

  private Stream<String> prefixes() {
    return matchers.stream().flatMap(matcher -> prefixOf(matcher).stream());
  }

  private static Optional<String> prefixOf(Matcher matcher) {
    String pattern = matcher.value();
    return matcher.type() == Matcher.Type.REGEX && PREFIX_AND_ANYTHING.matcher(pattern).matches()
        ? Optional.of(pattern.substring(0, pattern.length() - 2))
        : Optional.empty();
  }

  /** The other names that a series which was sent with this one can have. */
  private static Stream<String> spellingsOf(String sent) {
    return IntStream.range(0, sent.length() - 1)
        .filter(at -> sent.charAt(at) == '_')
        .mapToObj(at -> NameKeptApart.of(sent, sent.substring(0, at)));
  }
}
