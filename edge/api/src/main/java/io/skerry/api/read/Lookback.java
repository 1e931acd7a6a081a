package io.skerry.api.read;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.promql.plan.Planner;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Selector;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How far back an instant selector looks for a series' latest point, unless a query says. */
public final class Lookback {
  /** In milliseconds. */
  public static final Setting<Long> SETTING =
      Setting.of("lookback-millis", Long.class, Planner.LOOKBACK_DEFAULT_MILLIS);

  /** The lookback of some series. Each is a setting of its own, so that two changes never clash. */
  public record Rule(Selector selector, long millis) {
    private static final String PREFIX = "lookback/";

    public static Setting<Rule> settingOf(Selector selector) {
      return named(PREFIX + selector);
    }

    private static Setting<Rule> named(String name) {
      return Setting.of(name, Rule.class, new Rule(Selector.EVERYTHING, 0));
    }
  }

  private static final Duration MAX = Duration.ofDays(366);

  private static final int RULES_MAX = 64;

  private Lookback() {}

  /** In the order of their selectors. */
  public static List<Rule> rulesIn(ClusterSettings settings) {
    return settings.values().keySet().stream()
        .filter(name -> name.startsWith(Rule.PREFIX))
        .sorted()
        .map(name -> settings.get(Rule.named(name)))
        .toList();
  }

  public static Lookbacks of(ClusterSettings settings) {
    return new Lookbacks(
        settings.get(SETTING),
        rulesIn(settings).stream()
            .map(rule -> new Lookbacks.Rule(rule.selector.compile().matchers(), rule.millis))
            .toList());
  }

  /** Why queries could not use these lookbacks, if that is so. */
  public static Optional<String> objection(ClusterSettings settings) {
    if (rulesIn(settings).size() > RULES_MAX) {
      return Optional.of("there can be " + RULES_MAX + " lookbacks for selectors");
    }
    try {
      of(settings).divide(List.of(), settings.get(Replicas.LABEL));
      return Optional.empty();
    } catch (QueryException tooMany) {
      return Optional.of(tooMany.getMessage());
    }
  }

  /** The shortest that any series of a metric can have. */
  public static Duration shortestOf(String metric, ClusterSettings settings) {
    return Duration.ofMillis(
        Stream.concat(
                Stream.of(settings.get(SETTING)),
                of(settings).rules().stream()
                    .filter(
                        rule ->
                            Selector.mayOverlap(rule.matchers(), List.of(Matcher.metric(metric))))
                    .map(Lookbacks.Rule::millis))
            .min(Long::compare)
            .orElseThrow());
  }

  /** The setting's value for a period, or an {@link IllegalArgumentException}. */
  public static long millisOf(Duration period) {
    if (period.compareTo(MAX) > 0 || period.toMillis() < 1) {
      throw new IllegalArgumentException("the lookback must be from 1ms to " + MAX.toDays() + "d");
    }
    return period.toMillis();
  }
}
