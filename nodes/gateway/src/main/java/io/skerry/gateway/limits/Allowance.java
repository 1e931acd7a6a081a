package io.skerry.gateway.limits;

import java.time.Duration;

/** One limit of one token, as a leaky bucket. What is charged beyond the limit is a debt. */
final class Allowance {
  private final long periodNanos;
  private long limit = Limit.NONE;
  private double used;
  private long asOfNanos;

  /** The latest moment at which nothing was used. */
  private long emptyNanos;

  Allowance(Limit kind, long nowNanos) {
    periodNanos = kind.periodNanos;
    emptyNanos = nowNanos;
    asOfNanos = nowNanos;
  }

  boolean isSet() {
    return limit != Limit.NONE;
  }

  long limit() {
    return limit;
  }

  /** What was used under a higher limit is owed for one period at most. */
  void setLimit(long next, long nowNanos) {
    if (next != limit) {
      double usedNow = used(nowNanos);
      used = isSet() ? Math.min(usedNow, (double) Math.max(0, next)) : usedNow;
      limit = next;
    }
  }

  double used(long nowNanos) {
    if (isSet()) {
      used = Math.max(0, used - (double) (nowNanos - asOfNanos) / periodNanos * limit);
    }
    asOfNanos = nowNanos;
    emptyNanos = used == 0 ? nowNanos : emptyNanos;
    return used;
  }

  /** A negative amount gives back. */
  void charge(long amount, long nowNanos) {
    if (isSet()) {
      used = Math.max(0, used(nowNanos) + amount);
    }
  }

  /**
   * Charges what was used some time ago, less what would have leaked of it by the time that the
   * bucket was last empty. The first half period of age earns nothing, since ordinary delays and
   * differences between clocks would otherwise raise the limit.
   */
  void chargeLate(long amount, Duration age, long nowNanos) {
    used(nowNanos);
    double periods = (age.toMillis() * 1e6 - (nowNanos - emptyNanos)) / periodNanos - 0.5;
    long leaked = (long) (Math.max(0, periods) * limit);
    charge(amount - Math.clamp(leaked, 0, Math.max(0, amount)), nowNanos);
  }

  /** Takes another gateway's word for what is used, unless more is known here. */
  void raiseTo(double theirs, long nowNanos) {
    used = Math.max(used(nowNanos), theirs);
  }

  /** How much fits now. */
  double room(long nowNanos) {
    return isSet() ? limit - used(nowNanos) : Double.POSITIVE_INFINITY;
  }

  /** How long until an amount fits; 0 if it does now. */
  long nanosUntilRoom(long amount, long nowNanos) {
    double excess = used(nowNanos) + amount - limit;
    return !isSet() || excess <= 0 ? 0 : (long) Math.ceil(excess / limit * periodNanos);
  }
}
