package io.skerry.control;

import io.skerry.base.env.Address;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells, by the clocks of the {@link SettingsLease}'s witnesses, whether this node's clock has
 * stood still, as on a suspended machine. Most of them must agree, since one may share the machine,
 * or restart with a wrong clock.
 */
public final class PeerClocks {
  /** A smaller gain fits in what a write's deadlines leave of its 30 s. */
  private static final long LEAP_NANOS = Duration.ofSeconds(3).toNanos();

  /** The clocks' rates may differ by one part in this many. */
  private static final int DRIFT_DIVISOR = 1000;

  /** A witness's clock showed at most this when the question was asked; 0 before any answer. */
  private record Reading(long askedNanos, long clockNanos) {
    long atMostAt(long nanos) {
      long passedNanos = nanos - askedNanos;
      return clockNanos + passedNanos + passedNanos / DRIFT_DIVISOR;
    }
  }

  private static final class Witness {
    Reading promptest;
    long askedNanos;
    boolean leapt;
    long leapHeardNanos;

    Witness(Reading first) {
      promptest = first;
    }

    boolean leaptSince(long nanos) {
      return leapt && leapHeardNanos - nanos >= 0;
    }
  }

  private final Map<Address, Witness> heard = new LinkedHashMap<>();
  private int witnesses;

  private Reading latest = new Reading(0, 0);

  /** The latest when the witnesses last changed, with which the new ones are compared. */
  private Reading beforeChange = latest;

  PeerClocks() {}

  void onWitnesses(List<Address> named) {
    witnesses = named.size();
    beforeChange = latest;
    heard.keySet().retainAll(named);
  }

  void onAnswer(Address from, long askedNanos, long clockNanos, long nowNanos) {
    Witness known = heard.get(from);
    if (known != null && askedNanos - known.askedNanos <= 0) {
      return;
    }
    Witness witness = heard.computeIfAbsent(from, _ -> new Witness(beforeChange));
    Reading before = witness.promptest;
    boolean comparable = before.clockNanos != 0;
    long gainNanos = clockNanos - before.atMostAt(nowNanos);
    if (comparable && gainNanos > LEAP_NANOS) {
      witness.leapt = true;
      witness.leapHeardNanos = nowNanos;
    }
    if (!comparable || gainNanos > 0 || clockNanos <= before.atMostAt(askedNanos)) {
      witness.promptest = new Reading(askedNanos, clockNanos);
    }
    witness.askedNanos = askedNanos;
    latest = witness.promptest;
  }

  /** Whether the clock is known to have run between two of its times, or there is nobody to ask. */
  public boolean ranBetween(long fromNanos, long toNanos) {
    return witnesses == 0 || most(it -> it.askedNanos - toNanos >= 0 && !it.leaptSince(fromNanos));
  }

  /** Whether the clock is known to have stood still since it showed this time. */
  public boolean stoodStillSince(long nanos) {
    return most(it -> it.leaptSince(nanos));
  }

  /** Whether no witness has said that the clock stood still since it showed this time. */
  public boolean undisputedSince(long nanos) {
    return heard.values().stream().noneMatch(it -> it.leaptSince(nanos));
  }

  private boolean most(Predicate<Witness> says) {
    int count = 0;
    for (Witness witness : heard.values()) {
      count += says.test(witness) ? 1 : 0;
    }
    return count > witnesses / 2;
  }
}
