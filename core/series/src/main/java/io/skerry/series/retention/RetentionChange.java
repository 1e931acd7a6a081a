package io.skerry.series.retention;

import java.util.Optional;

/**
 * What an operator asks of retention. Applying it twice does no more than once.
 *
 * @param selector the rule to change; empty for the default period
 * @param removeRule whether the selector's rule is to go
 * @param acceptClock whether the wall clocks are right, however far ahead they are
 */
public record RetentionChange(
    Optional<Selector> selector,
    Optional<Long> periodMillis,
    boolean removeRule,
    Optional<Long> graceMillis,
    boolean acceptClock) {

  public static final RetentionChange NONE =
      new RetentionChange(Optional.empty(), Optional.empty(), false, Optional.empty(), false);

  public static RetentionChange period(long millis) {
    return new RetentionChange(
        Optional.empty(), Optional.of(millis), false, Optional.empty(), false);
  }

  public Retention applyTo(Retention old, long wallMillis) {
    Policy policy = old.policy();
    if (selector.isPresent() && removeRule) {
      policy = policy.withoutRule(selector.get());
    } else if (selector.isPresent() && periodMillis.isPresent()) {
      policy = policy.withRule(selector.get(), periodMillis.get());
    } else if (periodMillis.isPresent()) {
      policy = policy.withPeriod(periodMillis.get());
    }
    Retention next = old.withGrace(graceMillis.orElse(old.graceMillis())).withPolicy(policy);
    return acceptClock || !next.clock().started() ? next.withClockAt(wallMillis) : next;
  }

  /** Whether it can remove points sooner than they would have gone. */
  public boolean needsConfirming(Retention old, Retention next) {
    return next.policy().shortens(old.policy())
        || next.graceMillis() < old.graceMillis()
        || (acceptClock && old.clock().started());
  }
}
