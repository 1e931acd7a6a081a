package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * What may have been rolled up under rules that have since changed. A bucket cannot tell whether it
 * holds a point already, so those times stay closed to writes. Queries of them keep their warnings,
 * and their resolutions still count among the cluster's.
 *
 * @param list oldest first
 */
@Since(4)
public record FormerRollups(List<Former> list) {
  public static final FormerRollups NONE = new FormerRollups(List.of());
  public static final Setting<FormerRollups> SETTING =
      Setting.of("former-rollups", FormerRollups.class, NONE);

  /** A change that would need more is refused. */
  public static final int KEPT_MAX = Policy.RULES_MAX;

  /** The cutoffs by which files were rolled up, until one change. */
  public record Former(List<Policy> policies, long clockMillis) {
    public RollupCutoffs cutoffs() {
      return new RollupCutoffs(new Cutoffs(policies, clockMillis));
    }
  }

  /** The cutoffs whose rolled-up times take no writes, whatever retention says now. */
  public List<RollupCutoffs> closed() {
    return list.stream().map(Former::cutoffs).toList();
  }

  /**
   * Notes that buckets may come from elsewhere, at all times that are now past their raw period.
   * Compaction waits for a grace, so a change within that would otherwise open their times again.
   */
  public static ClusterSettings expectingBuckets(ClusterSettings settings) {
    Cutoffs visible = settings.get(Retention.SETTING).visible();
    List<Former> kept = new ArrayList<>(settings.get(SETTING).list);
    kept.removeIf(each -> visible.followFrom(each.cutoffs().expiry()));
    if (new RollupCutoffs(visible).latestNanos() != Cutoffs.NEVER) {
      kept.add(new Former(visible.policies(), visible.clockMillis()));
    }
    return settings.with(SETTING, new FormerRollups(List.copyOf(kept)));
  }

  /** Follows a change of the cutoffs that compaction goes by. */
  FormerRollups after(Cutoffs old, Cutoffs next) {
    var ended = new RollupCutoffs(old);
    var inForce = new RollupCutoffs(next);
    List<Former> kept = new ArrayList<>(list);
    kept.removeIf(each -> ended.cover(each.cutoffs()));
    boolean isKnown =
        next.policies().equals(old.policies())
            && closed().stream().anyMatch(each -> each.expiry().followFrom(old));
    if (!isKnown && !inForce.cover(ended)) {
      kept.add(new Former(old.policies(), old.clockMillis()));
    }
    return new FormerRollups(List.copyOf(kept));
  }

  /**
   * Takes the label values out of the rules that are no longer in force. They close what they did.
   */
  public static ClusterSettings maskingRemovedRules(ClusterSettings settings, String salt) {
    Policy inForce = settings.get(Retention.SETTING).policy();
    List<Former> clear = settings.get(SETTING).list;
    List<Former> masked = new ArrayList<>();
    for (Former former : clear) {
      List<Policy> policies =
          former.policies.stream().map(each -> masking(each, inForce, salt)).toList();
      masked.add(new Former(policies, former.clockMillis));
    }
    return masked.equals(clear) ? settings : settings.with(SETTING, new FormerRollups(masked));
  }

  private static Policy masking(Policy former, Policy inForce, String salt) {
    List<Policy.Rule> rules = new ArrayList<>(former.rules());
    rules.replaceAll(
        rule ->
            inForce.ruleOf(rule.selector()).isPresent()
                ? rule
                : new Policy.Rule(
                    rule.selector().withValuesMasked(salt), rule.periodMillis(), rule.rollups()));
    return new Policy(former.periodMillis(), rules, former.rollups());
  }

  /** How many some settings will have once the grace of their changes has passed. */
  public static int countAfterGrace(ClusterSettings settings) {
    Retention retention = settings.get(Retention.SETTING);
    Cutoffs now = retention.purgeable();
    var then = new Cutoffs(List.of(retention.policy()), now.clockMillis());
    return settings.get(SETTING).after(now, then).list.size();
  }
}
