package io.skerry.api.admin;

import io.skerry.api.read.StoredPoints;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Series are stored without the replica label, so a retention rule on it, or a delete by a former
 * one, would not govern the points that it seems to. What is set already may be set again.
 */
public final class ReplicaLabelRules {
  private ReplicaLabelRules() {}

  /** Whether a label is or was the replica label. */
  private static Setting<Boolean> everSet(String label) {
    return Setting.of("replica-label/" + label, Boolean.class, false);
  }

  /**
   * The requests that change the label, in order. They note the new name as well as the old, since
   * another gateway may replace it before it has heard of it.
   */
  static List<AdminRequest> changeTo(String label, ClusterSettings settings) {
    Stream<AdminRequest> notes =
        Stream.of(settings.get(Replicas.LABEL), label)
            .distinct()
            .filter(name -> !name.isEmpty() && !settings.get(everSet(name)))
            .map(name -> AdminRequest.Configure.of(everSet(name), true));
    return Stream.concat(notes, Stream.of(AdminRequest.Configure.of(Replicas.LABEL, label)))
        .toList();
  }

  /** The same change, for a cluster that is not running. */
  public static ClusterSettings withLabel(ClusterSettings settings, String label) {
    String old = settings.get(Replicas.LABEL);
    ClusterSettings changed = settings.with(Replicas.LABEL, label);
    return old.isEmpty() || old.equals(label) ? changed : changed.with(everSet(old), true);
  }

  /**
   * Why a delete or a restore cannot have a selector: it seems to spare a replica, and would not.
   */
  public static Optional<String> objectionTo(
      String action, Selection selector, ClusterSettings settings) {
    String current = settings.get(Replicas.LABEL);
    return selector.matchers().stream()
        .filter(matcher -> !matcher.onReplica())
        .map(Matcher::name)
        .filter(label -> !label.equals(current) && settings.get(everSet(label)))
        .filter(
            label ->
                selector.matchers().stream()
                    .allMatch(matcher -> !matcher.name().equals(label) || matcher.matchesEmpty()))
        .findFirst()
        .map(
            label ->
                "%1$s was the replica label, and what pairs sent then is stored without it, so this %2$s would take every replica's copy. Run 'skerry replica-label %1$s' to %2$s by replica, or add %1$s!=\"\" to take only series that have the label"
                    .formatted(label, action));
  }

  /**
   * Those of a delete's matchers that would seem to spare a replica, if their label was once the
   * replica label. Releases before 0.7.0 did not note such names.
   */
  static List<Matcher> doubtful(ReadTask.Filter filter, ClusterSettings settings) {
    if (!settings.has(Replicas.LABEL) || ReplicaFilters.of(settings).isNamedBy(List.of(filter))) {
      return List.of();
    }
    return filter.compile().matchers().stream()
        .filter(each -> !each.onMetricName() && each.matchesEmpty())
        .filter(each -> !each.value().isEmpty())
        .toList();
  }

  /**
   * Why a delete with such matchers is refused: one would spare a replica that it takes. Blocks.
   */
  static Optional<String> objectionByCopies(
      ReadTask.Filter filter, ClusterSettings settings, StoredPoints points) throws IOException {
    for (Matcher matcher : doubtful(filter, settings)) {
      for (String replica : points.replicasWithout(matcher.name(), filter)) {
        if (!matcher.matches(replica)) {
          return Optional.of(
              "this delete would take the copies of an HA pair's replica %2$s too, which are stored without %1$s. If that was the replica label, run 'skerry replica-label %1$s' first. Otherwise delete twice: with %1$s!=\"\" added, and with %1$s=\"\" in place of %3$s"
                  .formatted(matcher.name(), replica, matcher));
        }
      }
    }
    return Optional.empty();
  }

  /** Why there can be no rule with this selector. */
  static Optional<String> objectionToRule(Selector rule, ClusterSettings settings) {
    String label = settings.get(Replicas.LABEL);
    return rule.names(label) && settings.get(Retention.SETTING).policy().periodOf(rule).isEmpty()
        ? Optional.of(
            "series are stored without the replica label %s, so a rule cannot select by it"
                .formatted(label))
        : Optional.empty();
  }

  /**
   * Why a label cannot be set without an interval: samples do not tell one that is long, and each
   * such poll would count twice. One that was declared earlier still holds.
   *
   * @param remedy the option or parameter that gives it
   */
  public static Optional<String> objectionWithoutInterval(
      String label, ClusterSettings settings, String remedy) {
    return label.isEmpty()
            || label.equals(settings.get(Replicas.LABEL))
            || settings.has(Replicas.INTERVAL)
        ? Optional.empty()
        : Optional.of(
            "a replica label needs the longest time between two scrapes or polls of any series that"
                + " a pair sends, or rare polls would count twice. Add "
                + remedy);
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
