package io.skerry.lsm.scan;

import static io.skerry.lsm.scan.ReplicaChoice.REACH_NANOS;

import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The {@linkplain ReplicaChoice choice} among a series' copies, within a range of time. Of copies
 * that come in parts it holds only what is within reach of the points that it is about to judge.
 */
final class ChosenParts implements Parts {
  /** The choice holds each point a few times over. */
  private static final int WEIGHT_PER_POINT = 2;

  private static final class Copy {
    final Parts parts;
    Points held = new Points();
    boolean ended;

    Copy(Parts parts) {
      this.parts = parts;
    }

    /** Up to this time it holds all that bears on a point, even if more is to come. */
    long judgedNanos() {
      int sample = countBack(held.size());
      return sample < 0
          ? Long.MIN_VALUE
          : Math.min(
              held.timestamps()[sample],
              ReplicaChoice.before(held.timestamps()[held.size() - 1], REACH_NANOS));
    }

    /** Drops what bears on no point from this time on. */
    void dropBefore(long nanos) {
      int first = 0;
      while (first < held.size()
          && held.timestamps()[first] < ReplicaChoice.before(nanos, REACH_NANOS)) {
        first++;
      }
      Points kept = new Points();
      for (int at = Math.max(0, countBack(first)); at < held.size(); at++) {
        kept.addFrom(held, at);
      }
      held = kept;
    }

    /** The first of as many samples before a place as bear on a slow poll, or -1. */
    private int countBack(int end) {
      int at = end;
      for (int samples = 0; samples < ReplicaChoice.REACH_SAMPLES && --at >= 0; ) {
        samples += ReplicaChoice.isSample(held, at) ? 1 : 0;
      }
      return at;
    }
  }

  private final List<Copy> copies;
  private final Function<List<Points>, Points> choice;
  private final long minNanos;
  private final long maxNanos;
  private final ScanGuard guard;
  private final Points part = new Points();

  /** Its points from {@link #nextChosen} on, up to {@link #throughNanos}, are still to be given. */
  private Points chosen = new Points();

  private int nextChosen;
  private long throughNanos;
  private boolean begun;

  ChosenParts(
      List<Parts> copies,
      Function<List<Points>, Points> choice,
      long minNanos,
      long maxNanos,
      ScanGuard guard) {
    this.copies = copies.stream().map(Copy::new).toList();
    this.choice = choice;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
    this.guard = guard;
  }

  @Override
  public boolean next(Points into) {
    into.clear();
    do {
      while (nextChosen < chosen.size()
          && chosen.timestamps()[nextChosen] <= throughNanos
          && into.size() < guard.partPoints()) {
        into.addFrom(chosen, nextChosen++);
      }
    } while (into.size() == 0 && chooseMore());
    return into.size() > 0;
  }

  private boolean chooseMore() {
    if (begun && throughNanos == maxNanos) {
      return false;
    }
    long fromNanos = begun ? throughNanos + 1 : minNanos;
    begun = true;
    copies.forEach(copy -> copy.dropBefore(fromNanos));
    // A reach ahead, so that a round judges at least a third of what it holds.
    long wantedNanos =
        guard.partPoints() == Integer.MAX_VALUE
            ? Long.MAX_VALUE
            : ReplicaChoice.after(fromNanos, REACH_NANOS);
    Optional<Copy> behind = furthestBehind();
    while (behind.isPresent() && behind.get().judgedNanos() <= wantedNanos) {
      readMore(behind.get());
      behind = furthestBehind();
    }
    throughNanos = behind.map(copy -> Math.min(maxNanos, copy.judgedNanos())).orElse(maxNanos);
    chosen = choice.apply(copies.stream().map(copy -> copy.held).toList());
    nextChosen = 0;
    while (nextChosen < chosen.size() && chosen.timestamps()[nextChosen] < fromNanos) {
      nextChosen++;
    }
    return true;
  }

  private Optional<Copy> furthestBehind() {
    return copies.stream()
        .filter(copy -> !copy.ended)
        .min(Comparator.comparingLong(Copy::judgedNanos));
  }

  private void readMore(Copy copy) {
    guard.check();
    copy.ended = !copy.parts.next(part);
    if (!copy.ended) {
      long count = part.size() + copies.stream().mapToLong(each -> each.held.size()).sum();
      guard.admitPoints(Math.clamp(WEIGHT_PER_POINT * count, 0, Integer.MAX_VALUE));
      for (int at = 0; at < part.size(); at++) {
        copy.held.addFrom(part, at);
      }
    }
  }

  @Override
  public void rewind() {
    for (Copy copy : copies) {
      copy.parts.rewind();
      copy.held = new Points();
      copy.ended = false;
    }
    chosen = new Points();
    begun = false;
  }
}
