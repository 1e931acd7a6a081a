package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What may have been rolled up under rules that have since changed. A bucket cannot tell whether it
 * holds a point already, so those times stay closed to writes, and queries of them keep their
 * warnings.
 *
 * @param list oldest first
 */
@Since(4)
public record FormerRollups(List<Former> list) {
  public static final FormerRollups NONE = new FormerRollups(List.of());
  public static final Setting<FormerRollups> SETTING =
      Setting.of("former-rollups", FormerRollups.class, NONE);

  private static final int KEPT_MAX = 32;

  /** The cutoffs by which files were rolled up, until one change. */
  public record Former(List<Policy> policies, long clockMillis) {
    public RollupCutoffs cutoffs() {
      return new RollupCutoffs(new Cutoffs(policies, clockMillis));
    }
  }

  /** The cutoffs before which writes are refused, whatever retention says now. */
  public List<RollupCutoffs> closed() {
    return list.stream().map(Former::cutoffs).toList();
  }

  /** Follows a change of the cutoffs that compaction goes by. */
  FormerRollups after(Cutoffs old, Cutoffs next) {
    var ended = new RollupCutoffs(old);
    var inForce = new RollupCutoffs(next);
    List<Former> kept = new ArrayList<>(list);
    kept.removeIf(each -> ended.cover(each.cutoffs()));
    if (!inForce.cover(ended)
        && closed().stream().noneMatch(each -> each.expiry().followFrom(old))) {
      kept.add(new Former(old.policies(), old.clockMillis()));
    }
    if (kept.size() > KEPT_MAX) {
      kept.addFirst(forEverySeries(kept.removeFirst().cutoffs(), kept.removeFirst().cutoffs()));
    }
    return new FormerRollups(List.copyOf(kept));
  }

  /** One that closes all that these do, and more. */
  private static Former forEverySeries(RollupCutoffs first, RollupCutoffs second) {
    long coarsest =
        Math.max(
            first.levels().getLast().resolutionMillis(),
            second.levels().getLast().resolutionMillis());
    long untilNanos = Math.max(first.latestNanos(), second.latestNanos());
    var policy = new Policy(Policy.FOREVER, List.of(), List.of(new Rollup(coarsest, 0)));
    return new Former(List.of(policy), Duration.ofNanos(untilNanos).toMillis());
  }
}
