package io.skerry.sim.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Every write in the order sent, and every read in the order answered. */
public final class History {
  private final List<Write> writes = new ArrayList<>();
  private final List<List<Batch>> batches = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<FailedRead> failedReads = new ArrayList<>();
  private long flushedByNanos;

  public History(int regions) {
    for (int region = 0; region < regions; region++) {
      batches.add(new ArrayList<>());
    }
  }

  public Write begin(String gateway, long nowNanos) {
    Write write = new Write(writes.size(), gateway, nowNanos);
    writes.add(write);
    return write;
  }

  public void add(Batch batch) {
    batch.write().batches().add(batch);
    batches.get(batch.region()).add(batch);
  }

  public void add(Read read) {
    reads.add(read);
  }

  public void add(FailedRead read) {
    failedReads.add(read);
  }

  /**
   * Notes that the log is lost, so that only what was acknowledged before a moment must survive.
   * Later writes become ones that may or may not be stored, and the reads so far prove nothing.
   */
  public void loseTheLog(long flushedNanos) {
    flushedByNanos = flushedNanos;
    reads.clear();
    writes.stream()
        .filter(write -> write.outcome() == Write.Outcome.ACKNOWLEDGED)
        .filter(write -> write.answeredNanos() >= flushedNanos)
        .forEach(Write::forgetAnswer);
  }

  /** The moment given to {@link #loseTheLog}, or 0. */
  public long flushedByNanos() {
    return flushedByNanos;
  }

  public int regions() {
    return batches.size();
  }

  /** Indexed by id. */
  public List<Write> writes() {
    return writes;
  }

  public List<Batch> batches(int region) {
    return batches.get(region);
  }

  public List<Read> reads() {
    return reads;
  }

  public List<FailedRead> failedReads() {
    return failedReads;
  }

  /** The successful reads, and what the others had shown when they failed. */
  public List<Read> readsAndParts() {
    return Stream.concat(reads.stream(), failedReads.stream().flatMap(it -> it.parts().stream()))
        .toList();
  }

  public long count(Write.Outcome outcome) {
    return writes.stream().filter(write -> write.outcome() == outcome).count();
  }
}
