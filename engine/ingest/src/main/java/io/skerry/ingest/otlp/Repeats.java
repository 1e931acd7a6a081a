package io.skerry.ingest.otlp;

/** Which of a sender's deltas may have the time of another, and yet be no correction of it. */
enum Repeats {
  NONE,

  /** An SDK's intervals never overlap, but two exports in one tick of its clock leave one empty. */
  INSTANTS,

  /** On closing, Micrometer sends the unfinished step with the times of the step before. */
  ANY;

  boolean mayShare(long startNanos, long endNanos) {
    return this == ANY || (this == INSTANTS && startNanos == endNanos);
  }
}
