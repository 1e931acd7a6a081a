package io.skerry.gateway.replicas;

import java.util.ArrayList;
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
 * @param unknownThroughNanos up to here, an election that has been lost may have left out any
 *     replica, so every replica is stored
 */
public record Election(
    List<Term> terms, long storedNanos, long standbyNanos, long unknownThroughNanos) {
  /**
   * From this time until the next term's, other replicas are left out in favour of this one.
   *
   * @param throughNanos the latest sample that was judged under it. Its replica is stored up to
   *     there, even if another term turns out to begin sooner, as the other copies may be gone
   */
  public record Term(long fromNanos, long replica, long throughNanos) {
    private Term reaching(long nanos) {
      return nanos > throughNanos ? new Term(fromNanos, replica, nanos) : this;
    }
  }

  static final long NEVER = Long.MAX_VALUE;
  static final int TERMS_MAX = 8;

  /** The replica of a term in which every replica is stored. */
  private static final long ANYONE = 0;

  /**
   * How far a standby must be ahead to take over. Prometheus holds a sample for up to 5 s before it
   * sends it, so a replica that scrapes every 5 s may seem to be 10 s behind while it is well.
   */
  private static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** With such a lead, a standby takes over with its first sample. */
  private static final long SURE_LEAD_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final Comparator<Term> ORDER =
      Comparator.comparingLong(Term::fromNanos).thenComparingLong(Term::replica);

  static Election first(
      long replica, long oldestNanos, long newestNanos, long unknownThroughNanos) {
    return new Election(
        List.of(new Term(oldestNanos, replica, newestNanos)),
        newestNanos,
        NEVER,
        unknownThroughNanos);
  }

  /** The replica that is stored now. */
  long elected() {
    return terms.getLast().replica;
  }

  /** No sample after this time has been judged. */
  long judgedThroughNanos() {
    return terms.stream().mapToLong(Term::throughNanos).max().orElseThrow();
  }

  /** The election once a replica has sent samples of these times. */
  Election after(long replica, long oldestNanos, long newestNanos) {
    return contested(replica, oldestNanos, newestNanos).judging(oldestNanos, newestNanos);
  }

  private Election contested(long replica, long oldestNanos, long newestNanos) {
    if (newestNanos <= storedNanos) {
      return this;
    } else if (oldestNanos > storedNanos && isAhead(oldestNanos, SURE_LEAD_NANOS)) {
      // A sender that restarted never sends what it missed, so another's backlog must fill that in.
      Term hole = new Term(storedNanos + 1, ANYONE, storedNanos + 1);
      Term next = new Term(oldestNanos, replica, newestNanos);
      return with(join(terms, List.of(hole, next)), newestNanos, NEVER);
    } else if (replica == elected()) {
      return with(terms, newestNanos, standbyNanos > newestNanos ? standbyNanos : NEVER);
    }
    long standby = Math.min(standbyNanos, oldestNanos > storedNanos ? oldestNanos : newestNanos);
    // One sample ahead proves nothing, since replicas scrape at different moments of an interval.
    if (!isAhead(newestNanos, standby < newestNanos ? LEAD_NANOS : SURE_LEAD_NANOS)) {
      return with(terms, storedNanos, standby);
    }
    Term next = new Term(Math.max(oldestNanos, storedNanos + 1), replica, newestNanos);
    return with(join(terms, List.of(next)), newestNanos, NEVER);
  }

  private Election with(List<Term> newTerms, long stored, long standby) {
    return new Election(newTerms, stored, standby, unknownThroughNanos);
  }

  private boolean isAhead(long nanos, long leadNanos) {
    return Long.compareUnsigned(nanos - storedNanos, leadNanos) >= 0;
  }

  /** Has the terms into which these times fall reach over them. */
  private Election judging(long oldestNanos, long newestNanos) {
    List<Term> reached = new ArrayList<>(terms);
    long newest = newestNanos;
    for (int index = terms.size() - 1; index >= 0 && newest >= oldestNanos; index--) {
      Term term = terms.get(index);
      if (term.fromNanos <= newest) {
        reached.set(index, term.reaching(newest));
        newest = term.fromNanos - 1;
      }
    }
    return reached.equals(terms) ? this : with(List.copyOf(reached), storedNanos, standbyNanos);
  }

  Election merge(Election other) {
    long stored = Math.max(storedNanos, other.storedNanos);
    long standby =
        Math.min(
            standbyNanos > stored ? standbyNanos : NEVER,
            other.standbyNanos > stored ? other.standbyNanos : NEVER);
    return new Election(
        terms.equals(other.terms) ? terms : join(terms, other.terms),
        stored,
        standby,
        Math.min(unknownThroughNanos, other.unknownThroughNanos));
  }

  /** Nobody is known to have sent what lies before the first term, so anyone's copy is stored. */
  boolean stores(long replica, long nanos) {
    if (nanos <= unknownThroughNanos) {
      return true;
    }
    boolean begun = false;
    for (int index = terms.size() - 1; index >= 0; index--) {
      Term term = terms.get(index);
      if (nanos >= term.fromNanos) {
        boolean favours = term.replica == replica || term.replica == ANYONE;
        if (favours && (!begun || nanos <= term.throughNanos)) {
          return true;
        }
        begun = true;
      }
    }
    return !begun;
  }

  private static List<Term> join(List<Term> some, List<Term> others) {
    List<Term> all = new ArrayList<>();
    for (Term term : Stream.concat(some.stream(), others.stream()).sorted(ORDER).toList()) {
      boolean repeats = !all.isEmpty() && ORDER.compare(all.getLast(), term) == 0;
      all.add(repeats ? all.removeLast().reaching(term.throughNanos) : term);
    }
    return List.copyOf(all.subList(Math.max(0, all.size() - TERMS_MAX), all.size()));
  }
}
