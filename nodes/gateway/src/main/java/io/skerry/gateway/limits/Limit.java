package io.skerry.gateway.limits;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What a token can be limited in. A period's worth may come at once. */
public enum Limit {
  POINTS_PER_SECOND(Duration.ofSeconds(1)),
  NEW_SERIES_PER_HOUR(Duration.ofHours(1));

  /** The value of a limit that is not set. */
  public static final long NONE = -1;

  /** For all tokens: how many milliseconds ahead of a gateway's clock a timestamp may be. */
  public static final Setting<Long> MAX_FUTURE = Setting.of("limit/future", Long.class, NONE);

  private static final String MAX_AGE_PREFIX = "limit/age/";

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
    return settings.values().keySet().stream()
        .filter(name -> name.startsWith(MAX_AGE_PREFIX))
        .map(name -> name.substring(MAX_AGE_PREFIX.length()))
        .filter(token -> settings.get(maxAgeOf(token)) != NONE)
        .collect(Collectors.toMap(token -> token, token -> settings.get(maxAgeOf(token))));
  }

  /** Its name in settings, metrics and the API. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Setting<Long> of(String token) {
    return Setting.of("limit/" + label() + "/" + token, Long.class, NONE);
  }
}
