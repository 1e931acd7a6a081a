package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What had expired past its grace each time that retention was lengthened. Compaction may have
 * dropped any part of it, so reads go on hiding the rest. They do so only in files from before the
 * lapse, which leaves later writes of the same times alone. Nothing is ever removed by a lapse.
 *
 * @param list oldest first
 */
@Since(3)
public record Lapses(List<Lapse> list) {
  public static final Lapses NONE = new Lapses(List.of());
  public static final Setting<Lapses> SETTING = Setting.of("retention-lapses", Lapses.class, NONE);

  private static final int KEPT_MAX = 64;

  /**
   * The cutoffs by which files could drop points, up to one lengthening.
   *
   * @param number from 1, and never used again
   */
  public record Lapse(int number, List<Policy> policies, long clockMillis) {
    public Cutoffs cutoffs() {
      return new Cutoffs(policies, clockMillis);
    }
  }

  /** The number of the latest; 0 if there is none. */
  public int last() {
    return list.isEmpty() ? 0 : list.getLast().number;
  }

  /** Adds one, and forgets those that hide nothing besides. */
  Lapses with(Cutoffs dropped) {
    List<Lapse> kept = new ArrayList<>(list);
    kept.removeIf(
        old ->
            dropped.followFrom(old.cutoffs())
                || old.cutoffs().latestNanos() <= dropped.earliestNanos());
    kept.add(new Lapse(last() + 1, dropped.policies(), dropped.clockMillis()));
    return new Lapses(List.copyOf(kept.subList(Math.max(0, kept.size() - KEPT_MAX), kept.size())));
  }

  /**
   * Forgets the label values in the rules that a policy no longer has, at the price of hiding less.
   * Rules on metric names alone stay, as those names do in the audit.
   */
  public Lapses withoutRemovedRules(Policy current) {
    return new Lapses(
        list.stream()
            .map(
                old ->
                    new Lapse(
                        old.number,
                        old.policies.stream().map(each -> blurred(each, current)).toList(),
                        old.clockMillis))
            .toList());
  }

  private static Policy blurred(Policy old, Policy current) {
    Stream<Policy.Rule> onMetrics =
        old.rules().stream()
            .filter(
                rule ->
                    rule.selector().conditions().stream()
                        .allMatch(each -> each.label().equals(Labels.METRIC_NAME)));
    return old.withSelectorsOf(
        new Policy(0, Stream.concat(current.rules().stream(), onMetrics).toList()));
  }
}
