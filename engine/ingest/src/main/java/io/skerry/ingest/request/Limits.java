package io.skerry.ingest.request;

/** The sizes past which input is refused. */
public final class Limits {
  /** A body, both as sent and after decompression. */
  public static final int BODY_BYTES = 32 << 20;

  /** An OTLP body after decompression, in which a point can take as little as two bytes. */
  public static final int OTLP_BODY_BYTES = 8 << 20;

  /**
   * A request's rows, with labels and names spelled out in each, but for a key that neighbours
   * share. Of remote write and JSON lines it is the rows for one region, which become one log
   * entry.
   */
  public static final int ROWS_BYTES = 48 << 20;

  /** A body or its rows past this size make a request large. */
  public static final int LARGE_BYTES = 4 << 20;

  /** More than fit in {@link #ROWS_BYTES}. Each takes memory besides its bytes. */
  public static final int ROWS = 1 << 21;

  /** The labels and names that a request has spelled out, whether or not they make a row. */
  public static final int SPELLED_BYTES = 512 << 20;

  /** Each takes as long to start as kilobytes take to decompress. */
  public static final int GZIP_MEMBERS = 1 << 16;

  /**
   * A measurement, field, label or metric name, and the value of a label that a parameter gives.
   */
  public static final int NAME_BYTES = 1024;

  /** The longest metric name that can be stored: a line's that is kept apart, as {@code m_f::m}. */
  public static final int JOINED_NAME_BYTES = 3 * NAME_BYTES + 3;

  public static final int LABELS = 256;

  /** The labels that a request's parameters give, which come on top of a series' own. */
  public static final int REQUEST_LABELS = 32;

  /** An answer names this many bad JSON lines, so a request of no more has each named. */
  public static final int NAMED_JSON_LINES = 10_000;

  public static final int FIELDS = 10_000;

  /** A request's different sets of fields. Outside line protocol, that is about its metrics. */
  public static final int FIELD_SETS = 100_000;

  /** The names in all those sets together. Both limits at once fit in a default write buffer. */
  public static final int FIELD_SET_NAMES = 500_000;

  /** The bounds of one OTLP histogram, or the quantiles of one summary. */
  public static final int BUCKETS = 1000;

  /** Entries in the symbol table of a remote write 2.0 request. */
  public static final int SYMBOLS = 1 << 21;

  /** Timestamps are strictly between this and its negative, in nanoseconds. */
  public static final long TIMESTAMP = Long.MAX_VALUE;

  private Limits() {}

  /**
   * All rows of a request whose protocol gives labels once for many rows, at a gateway with this
   * much memory for writes. Of OTLP it is their memory, in which alike keys take little.
   */
  public static int repeatingRowsBytes(long bufferBytes) {
    return Math.clamp(bufferBytes / 3, ROWS_BYTES, 256 << 20);
  }
}
