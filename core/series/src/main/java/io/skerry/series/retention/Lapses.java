package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.series.Labels;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.ArrayList;
import java.util.List;

/**
 * What had expired past its grace each time that files came to keep more, as when retention was
 * lengthened or its clock went back. Compaction may have dropped any part of it, so reads go on
 * hiding the rest. They do so only in files from before the lapse, which leaves later writes of the
 * same times alone. Nothing is ever removed by a lapse.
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
   * @param masked more rules of those policies, of which a purge has taken the label values
   */
  public record Lapse(
      int number, List<Policy> policies, long clockMillis, List<MaskedRule> masked) {
    public Lapse(int number, List<Policy> policies, long clockMillis) {
      this(number, policies, clockMillis, List.of());
    }

    public Cutoffs cutoffs() {
      return new Cutoffs(policies, masked, clockMillis);
    }

    private Lapse withoutRemovedRules(Policy current, String salt) {
      List<Policy> clear = new ArrayList<>();
      List<MaskedRule> more = new ArrayList<>(masked);
      for (Policy policy : policies) {
        List<Policy.Rule> kept = new ArrayList<>();
        for (Policy.Rule rule : policy.rules()) {
          if (current.periodOf(rule.selector()).isPresent() || isOnMetricsAlone(rule)) {
            kept.add(rule);
          } else {
            MaskedSelector selector = MaskedSelector.of(rule.selector(), salt, true);
            more.add(new MaskedRule(clear.size(), salt, selector, rule.periodMillis()));
          }
        }
        clear.add(new Policy(policy.periodMillis(), List.copyOf(kept)));
      }
      return new Lapse(number, List.copyOf(clear), clockMillis, List.copyOf(more));
    }
  }

  /**
   * A rule with the audit's digests in place of its label values.
   *
   * @param policy the position of the policy that it belongs to
   */
  public record MaskedRule(int policy, String salt, MaskedSelector selector, long periodMillis) {}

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
   * Forgets the label values in the rules that a policy no longer has, and hides just what it did.
   * Rules on metric names alone stay, as those names do in the audit.
   */
  Lapses withoutRemovedRules(Policy current, String salt) {
    return new Lapses(list.stream().map(old -> old.withoutRemovedRules(current, salt)).toList());
  }

  private static boolean isOnMetricsAlone(Policy.Rule rule) {
    return rule.selector().conditions().stream()
        .allMatch(each -> each.label().equals(Labels.METRIC_NAME));
  }
}
