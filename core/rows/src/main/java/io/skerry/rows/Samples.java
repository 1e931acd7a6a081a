package io.skerry.rows;

/**
 * Rows of one float in columns, for {@link RowsBuilder#addSamples}. Each has a key of its own,
 * which is left in the request's body and was found by the search with the sample's index.
 */
public final class Samples {
  public final Searches keys = new Searches();

  // Where the key is, in the form in which it was sent.
  public final int[] keyStarts = new int[Searches.COUNT_MAX];
  public final int[] keyEnds = new int[Searches.COUNT_MAX];

  /** From {@link RowsBuilder#indexOf}. */
  public final int[] schemas = new int[Searches.COUNT_MAX];

  public final long[] nanos = new long[Searches.COUNT_MAX];
  public final long[] valueBits = new long[Searches.COUNT_MAX];
}
