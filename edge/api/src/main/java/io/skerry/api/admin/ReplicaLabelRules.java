package io.skerry.api.admin;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import java.util.Optional;

/**
 * Keeps retention rules and the replica label apart. Series are stored without that label, so a
 * rule on it would not govern the points that it seems to. What is set already may be set again.
 */
public final class ReplicaLabelRules {
  private ReplicaLabelRules() {}

  /** Why there can be no rule with this selector. */
  static Optional<String> objectionToRule(Selector rule, ClusterSettings settings) {
    String label = settings.get(Replicas.LABEL);
    return rule.names(label) && settings.get(Retention.SETTING).policy().periodOf(rule).isEmpty()
        ? Optional.of(
            "series are stored without the replica label %s, so a rule cannot select by it"
                .formatted(label))
        : Optional.empty();
  }

  /** Why this cannot become the replica label. */
  public static Optional<String> objectionToLabel(String label, ClusterSettings settings) {
    return settings.get(Retention.SETTING).policy().rulesOn(label).stream()
        .filter(_ -> !label.equals(settings.get(Replicas.LABEL)))
        .findFirst()
        .map(
            rule ->
                "the retention rule %s selects by %s, which series lose if it is the replica label; replace that rule first"
                    .formatted(rule, label));
  }
}
