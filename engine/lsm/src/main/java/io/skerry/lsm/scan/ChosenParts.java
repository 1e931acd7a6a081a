package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The {@linkplain ReplicaChoice choice} among a series' copies, within a range of time. Of copies
 * that come in parts it holds one part each, and the neighbours that bear on it.
 */
final class ChosenParts implements Parts {
  /** The choice holds each point up to this many times. */
  private static final int WEIGHT_PER_POINT = 2;

  private final class Copy {
    final Parts parts;
    Points held = new Points();
    boolean ended;

    Copy(Parts parts) {
      this.parts = parts;
    }

    /** Before this time it holds all that bears on a point, even if more is to come. */
    long knownBeforeNanos() {
      int sample = countBack(held.size());
      return sample < 0 ? Long.MIN_VALUE : held.timestamps()[sample];
    }

    /** Drops what bears on no point from this time on. */
    void dropBefore(long nanos) {
      int first = countBack(Timelines.firstFrom(held, nanos));
      held = Timelines.only(held, at -> at >= first);
    }

    /** The first of the neighbours before a place, or -1 if it has too few. */
    private int countBack(int end) {
      int at = end;
      for (int samples = 0; samples < choice.neighbours() && --at >= 0; ) {
        samples += held.isStaleMarker(at) || Voids.isAt(held, at) ? 0 : 1;
      }
      return at;
    }
  }

  private final List<Slice> marks;
  private final List<Copy> copies;
  private final ReplicaChoice choice;
  private final long minNanos;
  private final long maxNanos;
  private final ScanGuard guard;

  /** The ranks of the replicas of which a sample has shown that has no neighbour in reach. */
  private final BitSet rare = new BitSet();

  private long fromNanos;
  private boolean done;

  ChosenParts(
      List<Slice> marks,
      List<Parts> copies,
      ReplicaChoice choice,
      long minNanos,
      long maxNanos,
      ScanGuard guard) {
    this.marks = marks;
    this.copies = copies.stream().map(Copy::new).toList();
    this.choice = choice;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
    this.guard = guard;
    fromNanos = minNanos;
  }

  @Override
  public boolean next(Points into) {
    into.clear();
    while (into.size() == 0 && !done) {
      long toNanos = readAhead();
      List<Points> held = copies.stream().map(copy -> copy.held).toList();
      into.addAll(choice.join(marks, held, fromNanos, toNanos, guard));
      reportRarePolls(held.subList(0, marks.size()), into);
      done = toNanos == maxNanos;
      if (!done) {
        fromNanos = toNanos + 1;
        copies.forEach(copy -> copy.dropBefore(fromNanos));
      }
    }
    return into.size() > 0;
  }

  private void reportRarePolls(List<Points> held, Points shown) {
    for (int rank = 1; rank < held.size(); rank++) {
      Points copy = held.get(rank);
      for (int at = 0; at < copy.size() && !rare.get(rank); at++) {
        long nanos = copy.timestamps()[at];
        if (!choice.isInReach(copy, at + 1, nanos)
            && !choice.isInReach(copy, at - 1, nanos)
            && !copy.isStaleMarker(at)
            && Timelines.find(shown, nanos) >= 0
            && Corrected.firstWith(held, nanos) == rank) {
          rare.set(rank);
        }
      }
    }
    if (rare.cardinality() > 1) {
      guard.onRarePolls();
    }
  }

  /** Whether a part, which it has just given, has nothing but the first sender's samples. */
  boolean isFirstSendersAlone(Points part) {
    Points first =
        copies.stream()
            .map(copy -> copy.held)
            .filter(held -> held.size() > 0)
            .findFirst()
            .orElse(part);
    if (copies.getFirst().held.size() > 0 && isAnyCorrection(part)) {
      return false;
    }
    for (int at = 0, own = 0; at < part.size(); at++, own++) {
      while (own < first.size() && first.timestamps()[own] < part.timestamps()[at]) {
        own++;
      }
      if (own == first.size()
          || first.timestamps()[own] != part.timestamps()[at]
          || first.values()[own] != part.values()[at]) {
        return false;
      }
    }
    return true;
  }

  private boolean isAnyCorrection(Points part) {
    List<Points> held = copies.stream().map(copy -> copy.held).toList();
    return Arrays.stream(part.timestamps(), 0, part.size())
        .anyMatch(nanos -> Corrected.firstWith(held, nanos) >= 0);
  }

  /** Reads until some time can be judged, and returns the last such time. */
  private long readAhead() {
    boolean wantsAll = guard.partPoints() == Integer.MAX_VALUE;
    Queue<Copy> unread = new PriorityQueue<>(Comparator.comparingLong(Copy::knownBeforeNanos));
    long count = 0;
    for (Copy copy : copies) {
      count += copy.held.size();
      if (!copy.ended) {
        unread.add(copy);
      }
    }
    for (Copy behind; (behind = unread.poll()) != null; ) {
      if (!wantsAll && behind.knownBeforeNanos() > fromNanos) {
        return Math.min(maxNanos, behind.knownBeforeNanos() - 1);
      }
      guard.check();
      Points part = new Points();
      behind.ended = !behind.parts.next(part) || wantsAll;
      count += part.size();
      guard.admitPoints(Math.clamp(WEIGHT_PER_POINT * count, 0, Integer.MAX_VALUE));
      behind.held = Timelines.union(behind.held, part);
      if (!behind.ended) {
        unread.add(behind);
      }
    }
    return maxNanos;
  }

  @Override
  public void rewind() {
    for (Copy copy : copies) {
      copy.parts.rewind();
      copy.held = new Points();
      copy.ended = false;
    }
    fromNanos = minNanos;
    done = false;
  }
}
