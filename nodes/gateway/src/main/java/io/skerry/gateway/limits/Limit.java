package io.skerry.gateway.limits;

import io.skerry.base.cluster.Setting;
import java.time.Duration;
import java.util.Locale;

/** What a token can be limited in. A period's worth may come at once. */
public enum Limit {
  POINTS_PER_SECOND(Duration.ofSeconds(1)),
  NEW_SERIES_PER_HOUR(Duration.ofHours(1));

  /** The value of a limit that is not set. */
  public static final long NONE = -1;

  /** For all tokens: how many milliseconds ahead of a gateway's clock a timestamp may be. */
  public static final Setting<Long> MAX_FUTURE = Setting.of("limit/future", Long.class, NONE);

  final long periodNanos;

  Limit(Duration period) {
    periodNanos = period.toNanos();
  }

  /** Its name in settings, metrics and the API. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Setting<Long> of(String token) {
    return Setting.of("limit/" + label() + "/" + token, Long.class, NONE);
  }
}
