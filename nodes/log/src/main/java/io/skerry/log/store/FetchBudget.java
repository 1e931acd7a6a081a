package io.skerry.log.store;

/**
 * Bounds the memory of what all of a node's replicas have fetched from peers and not yet written.
 * An answer has at least one entry, whose size is unknown until it comes, so each is expected to be
 * about as large as the largest of late.
 */
public final class FetchBudget {
  private final long budgetBytes;
  private final CopyWriter copies;
  private long expectedBytes;

  FetchBudget(long budgetBytes, CopyWriter copies) {
    this.budgetBytes = budgetBytes;
    this.copies = copies;
  }

  /** How many more fetches may be sent, while so many on this node have no answer yet. */
  public long allowance(int unanswered) {
    long answers = (budgetBytes - copies.fetchedBytes()) / Math.max(1, expectedBytes);
    return Math.max(answers, copies.fetchedBytes() == 0 ? 1 : 0) - unanswered;
  }

  /** A fetch has ended, with so many bytes or with none. */
  public void onAnswer(int bytes) {
    expectedBytes = Math.max(bytes, expectedBytes * 7 / 8);
  }

  /** Whether answers must be dropped, since they were larger than expected. */
  public boolean spent() {
    return copies.fetchedBytes() >= budgetBytes;
  }
}
