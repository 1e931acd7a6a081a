package io.skerry.gateway.limits;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a token can be limited in. A period's worth may come at once. */
public enum Limit {
  POINTS_PER_SECOND(Duration.ofSeconds(1)),
  NEW_SERIES_PER_HOUR(Duration.ofHours(1));

  /** The value of a limit that is not set. */
  public static final long NONE = -1;

  /** For all tokens: how many milliseconds ahead of a gateway's clock a timestamp may be. */
  public static final Setting<Long> MAX_FUTURE = Setting.of("limit/future", Long.class, NONE);

  private static final String MAX_AGE_PREFIX = "limit/age/";

  private static final String CLOSED_PREFIX = "limit/closed/";

  final long periodNanos;

  Limit(Duration period) {
    periodNanos = period.toNanos();
  }

  /** How many milliseconds behind a gateway's clock a token's timestamps may be. */
  public static Setting<Long> maxAgeOf(String token) {
    return Setting.of(MAX_AGE_PREFIX + token, Long.class, NONE);
  }

  /** The same for each token that has one. */
  public static Map<String, Long> maxAges(ClusterSettings settings) {
    return tokensWith(MAX_AGE_PREFIX, settings)
        .collect(Collectors.toMap(token -> token, token -> settings.get(maxAgeOf(token))));
  }

  /** The last millisecond at which a token may write no point. */
  public static Setting<Long> closedThroughOf(String token) {
    return Setting.of(CLOSED_PREFIX + token, Long.class, NONE);
  }

  /** The same for each token that has one. */
  public static Map<String, Long> closings(ClusterSettings settings) {
    return tokensWith(CLOSED_PREFIX, settings)
        .collect(Collectors.toMap(token -> token, token -> settings.get(closedThroughOf(token))));
  }

  /** Its name in settings, metrics and the API. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Setting<Long> of(String token) {
    return Setting.of(prefix() + token, Long.class, NONE);
  }

  /** The tokens for which it is set. */
  public Set<String> tokensIn(ClusterSettings settings) {
    return tokensWith(prefix(), settings).collect(Collectors.toUnmodifiableSet());
  }

  private String prefix() {
    return "limit/" + label() + "/";
  }

  private static Stream<String> tokensWith(String prefix, ClusterSettings settings) {
    return settings.values().keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .filter(name -> settings.get(Setting.of(name, Long.class, NONE)) != NONE)
        .map(name -> name.substring(prefix.length()));
  }
}
