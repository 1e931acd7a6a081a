package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster's retention. It has two cutoffs: reads and writes stop at {@link #visible}, and files
 * keep their points until {@link #purgeable}, which follows a grace period behind. So a longer
 * policy brings back whatever expired within that period.
 *
 * @param graceMillis counted in the time that the cluster runs
 * @param replaced the longer policies that were in force within the grace period
 */
public record Retention(
    Policy policy, long graceMillis, RetentionClock clock, List<Replaced> replaced) {
  public static final Retention KEEP_ALL =
      new Retention(
          Policy.KEEP_ALL, Duration.ofDays(1).toMillis(), RetentionClock.UNSTARTED, List.of());

  public static final Setting<Retention> SETTING =
      Setting.of("retention", Retention.class, KEEP_ALL);

  private static final int REPLACED_MAX = 8;
  private static final long SECOND_MILLIS = 1_000;
  private static final long STEP_MILLIS_MAX = 60_000;
  private static final long TOLERANCE_MILLIS_MAX = Duration.ofDays(1).toMillis();

  /**
   * A policy that was shortened.
   *
   * @param untilRanMillis when, by {@link RetentionClock#ranMillis}
   */
  public record Replaced(Policy policy, long untilRanMillis) {}

  /** What reads hide and writes refuse. */
  public Cutoffs visible() {
    return clock.started() ? new Cutoffs(List.of(policy), clock.timeMillis()) : Cutoffs.NONE;
  }

  /** What has been hidden for the whole grace period, and may be dropped for good. */
  public Cutoffs purgeable() {
    if (!clock.started()) {
      return Cutoffs.NONE;
    }
    List<Policy> policies = new ArrayList<>(List.of(policy));
    replaced.forEach(old -> policies.add(old.policy));
    return new Cutoffs(policies, clock.earliestMillis());
  }

  /** How often the clock should advance: a thousandth of the shortest period, within limits. */
  public long stepMillis() {
    long wanted = Math.min(policy.shortestRawMillis() / 1_000, graceMillis / 4);
    return Math.clamp(wanted, SECOND_MILLIS, STEP_MILLIS_MAX);
  }

  /** The largest lag behind the wall clocks that is made up without an operator. */
  public long toleranceMillis() {
    return Math.clamp(policy.shortestRawMillis() / 10, 10 * SECOND_MILLIS, TOLERANCE_MILLIS_MAX);
  }

  /** Under a policy that keeps all, the clock has no use and stops. */
  public Retention withPolicy(Policy next) {
    if (next.keepsAll()) {
      return new Retention(next, graceMillis, RetentionClock.UNSTARTED, List.of());
    }
    List<Replaced> all = new ArrayList<>(replaced);
    if (next.keepsLessThan(policy)) {
      // The stored clock is up to a step old.
      long until = clock.ranMillis() + stepMillis();
      all.add(new Replaced(policy, clock.started() ? until : 0));
      if (all.size() > REPLACED_MAX) {
        all = List.of(new Replaced(Policy.KEEP_ALL, until));
      }
    }
    return new Retention(next, graceMillis, clock, List.copyOf(all));
  }

  /** Forgets the selectors of removed rules. Files then keep more until the grace has passed. */
  Retention withoutRemovedRules() {
    List<Replaced> blurred =
        replaced.stream()
            .map(old -> new Replaced(old.policy.withSelectorsOf(policy), old.untilRanMillis))
            .toList();
    return new Retention(policy, graceMillis, clock, blurred);
  }

  public Retention withGrace(long millis) {
    return new Retention(policy, millis, clock, replaced);
  }

  /** Jumps to the wall clocks' time, on an operator's word. */
  public Retention withClockAt(long wallMillis) {
    return policy.keepsAll()
        ? this
        : new Retention(policy, graceMillis, clock.setTo(wallMillis, graceMillis), replaced);
  }

  /** The state after the cluster has run for {@code elapsedMillis} more. */
  public Retention advance(long elapsedMillis, long wallMillis) {
    if (policy.keepsAll()) {
      return this;
    }
    RetentionClock next = clock.advance(elapsedMillis, wallMillis, toleranceMillis(), graceMillis);
    List<Replaced> recent =
        replaced.stream()
            .filter(old -> next.ranMillis() - old.untilRanMillis < graceMillis)
            .toList();
    return new Retention(policy, graceMillis, next, recent);
  }
}
