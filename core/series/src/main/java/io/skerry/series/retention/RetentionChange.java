package io.skerry.series.retention;

import io.skerry.base.format.Since;
import java.util.Optional;

/**
 * What an operator asks of retention. Applying it twice does no more than once.
 *
 * @param selector the rule to change; empty for the default period
 * @param removeRule whether the selector's rule is to go
 * @param acceptClock whether the wall clocks are right, however far ahead they are
 * @param rollups what follows the period; if empty, the rule's rollups stay
 */
public record RetentionChange(
    Optional<Selector> selector,
    Optional<Long> periodMillis,
    boolean removeRule,
    Optional<Long> graceMillis,
    boolean acceptClock,
    @Since(4) Optional<RollupPeriods> rollups) {

  public static final RetentionChange NONE =
      new RetentionChange(Optional.empty(), Optional.empty(), false, Optional.empty(), false);

  public RetentionChange(
      Optional<Selector> selector,
      Optional<Long> periodMillis,
      boolean removeRule,
      Optional<Long> graceMillis,
      boolean acceptClock) {
    this(selector, periodMillis, removeRule, graceMillis, acceptClock, Optional.empty());
  }

  public static RetentionChange period(long millis) {
    return new RetentionChange(
        Optional.empty(), Optional.of(millis), false, Optional.empty(), false);
  }

  /** Whether its period alone would end some of a rule's rollups. It cannot then be applied. */
  public boolean outlastsRollupsOf(Retention old) {
    Optional<Policy.Rule> rule =
        selector.isPresent()
            ? old.policy().ruleOf(selector.get())
            : Optional.of(old.policy().byDefault());
    return rollups.isEmpty()
        && periodMillis.isPresent()
        && rule.isPresent()
        && !RollupPeriods.of(rule.get()).outlast(periodMillis.get());
  }

  public Retention applyTo(Retention old, long wallMillis) {
    Policy policy = old.policy();
    if (selector.isPresent() && removeRule) {
      policy = policy.withoutRule(selector.get());
    } else if (selector.isPresent() && periodMillis.isPresent()) {
      policy =
          rollups.isPresent()
              ? policy.withRule(selector.get(), periodMillis.get(), rollups.get())
              : policy.withRule(selector.get(), periodMillis.get());
    } else if (periodMillis.isPresent()) {
      policy =
          rollups.isPresent()
              ? policy.withPeriod(periodMillis.get(), rollups.get())
              : policy.withPeriod(periodMillis.get());
    }
    Retention next = old.withGrace(graceMillis.orElse(old.graceMillis())).withPolicy(policy);
    return acceptClock || !next.clock().started() ? next.withClockAt(wallMillis) : next;
  }

  /** Whether it can remove points sooner than they would have gone. */
  public boolean needsConfirming(Retention old, Retention next) {
    return next.policy().keepsLessThan(old.policy())
        || next.graceMillis() < old.graceMillis()
        || (acceptClock && old.clock().started());
  }
}
