package io.skerry.sim.history;

import java.util.function.Predicate;

/** An operator's leave to remove points: a delete, or a time of shorter retention. */
public final class Removal {
  private final String name;
  private final Predicate<Cell> covers;
  private final long sentNanos;
  private long doneNanos = Write.NEVER;
  private long undoneNanos = Write.NEVER;
  private boolean lost;

  public Removal(String name, Predicate<Cell> covers, long sentNanos) {
    this.name = name;
    this.covers = covers;
    this.sentNanos = sentNanos;
  }

  public long sentNanos() {
    return sentNanos;
  }

  /** From now on the earlier writes must not show, and later ones must. */
  public void done(long nowNanos) {
    doneNanos = nowNanos;
  }

  /** From now on all that it covered must show again. */
  public void undone(long nowNanos) {
    undoneNanos = Math.min(undoneNanos, nowNanos);
  }

  /** A restore may have undone it in any region, unless it was done by this moment. */
  public void loseUnlessDoneBy(long nanos) {
    lost |= doneNanos != Write.NEVER && doneNanos >= nanos;
  }

  public boolean mayHide(Batch batch, Read read) {
    return covers.test(batch.witness())
        && batch.write().sentNanos() <= doneNanos
        && read.answeredNanos() >= sentNanos
        && read.sentNanos() <= undoneNanos;
  }

  public boolean mustHide(Batch batch, Read read) {
    return !lost
        && covers.test(batch.witness())
        && batch.write().acknowledgedNanos() < sentNanos
        && read.sentNanos() > doneNanos
        && read.answeredNanos() < undoneNanos;
  }

  @Override
  public String toString() {
    return name + ", asked for at " + sentNanos / 1_000_000 + " ms";
  }
}
