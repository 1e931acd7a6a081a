package io.skerry.gateway.replicas;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Which replica of one pair is stored, for each stretch of one target's timestamps. It goes by the
 * samples' times and not by their arrival, so a backlog is judged as it would have been when fresh.
 * Gateways that have merged each other's copies, in any order, hold the same.
 *
 * @param terms in order of time, and never empty
 * @param storedNanos the time of the latest sample of the last term's replica
 * @param standbyNanos the time of another replica's first sample after that, or {@link #NEVER}
 */
public record Election(List<Term> terms, long storedNanos, long standbyNanos) {
  /** From this time until the next term's, only this replica is stored. */
  public record Term(long fromNanos, long replica) {}

  static final long NEVER = Long.MAX_VALUE;
  static final int TERMS_MAX = 8;

  /**
   * How far a standby must be ahead to take over. Prometheus holds a sample for up to 5 s before it
   * sends it, so a replica that scrapes every 5 s may seem to be 10 s behind while it is well.
   */
  private static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** With such a lead, a standby takes over with its first sample. */
  private static final long SURE_LEAD_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final Comparator<Term> ORDER =
      Comparator.comparingLong(Term::fromNanos).thenComparingLong(Term::replica);

  /** The first term begins early enough to cover the other replica's copy of the same scrape. */
  static Election first(long replica, long oldestNanos, long newestNanos) {
    long from = Math.max(oldestNanos, Long.MIN_VALUE + LEAD_NANOS) - LEAD_NANOS;
    return new Election(List.of(new Term(from, replica)), newestNanos, NEVER);
  }

  /** The election once a replica has sent samples of these times. */
  Election after(long replica, long oldestNanos, long newestNanos) {
    if (newestNanos <= storedNanos) {
      return this;
    } else if (replica == terms.getLast().replica) {
      return new Election(terms, newestNanos, standbyNanos > newestNanos ? standbyNanos : NEVER);
    }
    long standby = Math.min(standbyNanos, oldestNanos > storedNanos ? oldestNanos : newestNanos);
    // One sample ahead proves nothing, since replicas scrape at different moments of an interval.
    long needed = standby < newestNanos ? LEAD_NANOS : SURE_LEAD_NANOS;
    if (Long.compareUnsigned(newestNanos - storedNanos, needed) < 0) {
      return new Election(terms, storedNanos, standby);
    }
    Term next = new Term(Math.max(oldestNanos, storedNanos + 1), replica);
    return new Election(join(terms, List.of(next)), newestNanos, NEVER);
  }

  Election merge(Election other) {
    long stored = Math.max(storedNanos, other.storedNanos);
    long standby =
        Math.min(
            standbyNanos > stored ? standbyNanos : NEVER,
            other.standbyNanos > stored ? other.standbyNanos : NEVER);
    return new Election(
        terms.equals(other.terms) ? terms : join(terms, other.terms), stored, standby);
  }

  /** Nobody is known to have sent what lies before the first term, so anyone's copy is stored. */
  boolean stores(long replica, long nanos) {
    for (int index = terms.size() - 1; index >= 0; index--) {
      if (nanos >= terms.get(index).fromNanos) {
        return terms.get(index).replica == replica;
      }
    }
    return true;
  }

  private static List<Term> join(List<Term> some, List<Term> others) {
    List<Term> all =
        Stream.concat(some.stream(), others.stream()).distinct().sorted(ORDER).toList();
    return List.copyOf(all.subList(Math.max(0, all.size() - TERMS_MAX), all.size()));
  }
}
