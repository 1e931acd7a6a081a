package io.skerry.ingest.otlp;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.ingest.otlp.OtlpNames.Kind;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How a cluster stores OTLP's names. Prometheus' translation makes one name of {@code jobs} and
 * {@code jobs.total}, which then overwrite each other. Rules and dashboards depend on the stored
 * names, though, so only an operator changes the naming of a cluster that has data.
 */
public enum OtlpNaming {
  /** As they were sent, so that no two become one. See also {@link OtlpResource}. */
  EXACT,

  /** See {@link OtlpNames}. */
  PROMETHEUS;

  /** A cluster gets {@link #EXACT} when it is formatted. Those of 0.8.0 and before lack this. */
  public static final Setting<String> SETTING =
      Setting.of("otlp-names", String.class, PROMETHEUS.toString());

  /** Such a name gets one more underscore, so that it meets none that is made here. */
  private static final Pattern LIKE_A_MADE_NAME =
      Pattern.compile("(_count|_sum|_bucket|_delta|\\Atarget_info)_*+\\z");

  public static OtlpNaming of(ClusterSettings settings) {
    return named(settings.get(SETTING)).orElseThrow();
  }

  public static Optional<OtlpNaming> named(String name) {
    return Stream.of(values()).filter(each -> each.toString().equals(name)).findAny();
  }

  /** Whether a label of this name comes from the same attribute, and no other, in both namings. */
  public static boolean isAlikeInBoth(String label) {
    return !label.contains("_") && OtlpNames.label(label).equals(label);
  }

  /** A distribution's series add {@code _count}, {@code _sum} and {@code _bucket} to this. */
  String metric(String name, String unit, Kind kind) {
    if (this == PROMETHEUS) {
      return OtlpNames.metric(name, unit, kind);
    }
    String own = LIKE_A_MADE_NAME.matcher(name).find() ? name + "_" : name;
    return kind == Kind.DELTA && !own.isEmpty() ? own + "_delta" : own;
  }

  String label(String attribute) {
    return this == PROMETHEUS ? OtlpNames.label(attribute) : attribute;
  }

  /** As the setting, the command and the API spell it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
