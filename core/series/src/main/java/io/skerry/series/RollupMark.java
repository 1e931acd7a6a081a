package io.skerry.series;

import org.jspecify.annotations.Nullable;

/**
 * The end of a key under which one column of a series' rollups is stored. It has the form of a
 * replica's mark, so partitions, selectors, merges and indexes take it for a part of that series.
 *
 * <pre>
 * mark = 0x00 0x07 0xFE seconds:u24 readers:u8 column:u8 0xFF
 * </pre>
 */
public record RollupMark(long resolutionMillis, Readers readers, Column column) {
  public static final int BYTES = 9;

  /** No UTF-8 text has this byte, so it begins no replica's name. */
  private static final byte FIRST = (byte) 0xFE;

  private static final byte LAST = (byte) 0xFF;

  /** A read of counters may see other samples of an HA pair than other reads do. */
  public enum Readers {
    ALL(0),
    OF_COUNTERS(1),
    OTHERS(2);

    private static final Readers[] BY_CODE = values();
    private final byte code;

    Readers(int code) {
      this.code = (byte) code;
    }

    public boolean include(Selection.Use use) {
      return this == ALL
          || use == Selection.Use.RESTORE
          || (this == OF_COUNTERS) == use.isOfCounters();
    }
  }

  /** Each field of a {@link Bucket} is at the time of its last point, but for {@link #FIRST}. */
  public enum Column {
    /** Points that are kept as they are, since they are too few or too large to sum up. */
    POINTS(0),
    COUNT(1),
    FIRST(2),
    LAST(3),
    SUM(4),
    MIN(5),
    MAX(6),
    FALLS(7),
    /**
     * How many nanoseconds later an HA pair has a sample that must not show. A read could tell that
     * only from the samples before it, which are rolled up.
     */
    HIDES(8),
    /** Likewise, from format level 5, how much later a stale marker ends the pair's series. */
    ENDS(9),
    /**
     * From format level 7, the pair's last samples as its replicas sent them, if a later sample
     * would be hidden or have another value without them.
     */
    NEIGHBOURS(10),
    /**
     * From format level 7, a 1 within each bucket that was made of {@linkplain
     * ScanGuard#onRarePolls rare polls}, and so may count some twice.
     */
    DOUBTED(11);

    private static final Column[] BY_CODE = values();
    private final byte code;

    Column(int code) {
      this.code = (byte) code;
    }

    /** Whether its points stand for their bucket's, and not for later ones. */
    public boolean isOfBucket() {
      return this != HIDES && this != ENDS && !isOfLevel7();
    }

    public boolean isOfLevel7() {
      return this == NEIGHBOURS || this == DOUBTED;
    }
  }

  /**
   * Whether a key, or a mark alone, ends with one. Up to 0.9.0 a sender could forge a mark. One
   * that no rollup can have is read as a replica's, so that its series can be found and deleted.
   */
  public static boolean ends(byte[] key, int offset, int length) {
    int end = offset + length;
    return length >= BYTES
        && key[end - 1] == LAST
        && key[end - BYTES + 2] == FIRST
        && key[end - BYTES + 1] == BYTES - 2
        && key[end - BYTES] == 0
        && Byte.toUnsignedInt(key[end - 3]) < Readers.BY_CODE.length
        && Byte.toUnsignedInt(key[end - 2]) < Column.BY_CODE.length;
  }

  /** The one that a key ends with, if any. */
  public static @Nullable RollupMark of(byte[] key, int offset, int length) {
    if (!ends(key, offset, length)) {
      return null;
    }
    int end = offset + length;
    return new RollupMark(
        resolutionOf(key, offset, length),
        Readers.BY_CODE[key[end - 3]],
        Column.BY_CODE[key[end - 2]]);
  }

  /** That of the mark that a key ends with, or zero. */
  public static long resolutionOf(byte[] key, int offset, int length) {
    int at = offset + length - BYTES + 3;
    return ends(key, offset, length)
        ? 1000L * ((key[at] & 0xFF) | (key[at + 1] & 0xFF) << 8 | (key[at + 2] & 0xFF) << 16)
        : 0;
  }

  /** A series' key with this mark. */
  public byte[] after(SeriesKey series) {
    long seconds = resolutionMillis / 1000;
    byte[] mark = {
      0,
      BYTES - 2,
      FIRST,
      (byte) seconds,
      (byte) (seconds >> 8),
      (byte) (seconds >> 16),
      readers.code,
      column.code,
      LAST
    };
    byte[] key = new byte[series.length() + BYTES];
    System.arraycopy(series.bytes(), series.offset(), key, 0, series.length());
    System.arraycopy(mark, 0, key, series.length(), BYTES);
    return key;
  }
}
