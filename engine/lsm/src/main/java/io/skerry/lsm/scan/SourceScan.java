package io.skerry.lsm.scan;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.migration.WriteOrder;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One source's share of a scan. Its selected keys are numbered from 0, and are read in batches. A
 * <em>piece</em> is some of one series' points, named by a handle that only this scan understands.
 */
public interface SourceScan {
  /** Stands for the spelling of a series whose name is not decided yet. Lower than all others. */
  int UNNAMED = -1;

  int keyCount();

  /** Points {@code into} at a selected key. The bytes are valid until the next call. */
  void key(int number, String metric, SeriesKey into);

  /** How many keys the source has, if it numbers them alike for all scans, and otherwise 0. */
  default int storedKeyCount() {
    return 0;
  }

  /** The source's own number for a selected key, if it has a {@link #storedKeyCount}. */
  default int storedNumber(int number) {
    throw new UnsupportedOperationException();
  }

  /** The table that holds its keys, if it has none of its own. */
  default @Nullable KeyTable table() {
    return null;
  }

  /**
   * A table's number for each selected key, which {@link #sortKeys} keeps in step. Null unless all
   * are known.
   */
  default int @Nullable [] numbersIn(KeyTable table) {
    return null;
  }

  /** False if the source knows at once that no key has {@linkplain ReplicaMarks a mark}. */
  default boolean mayHaveCopies() {
    return true;
  }

  /**
   * The ascending numbers of the selected keys that have one. It may leave out those that have no
   * selected metric.
   */
  default int[] marked() {
    SeriesKey key = new SeriesKey();
    return IntList.filtered(
        mayHaveCopies() ? keyCount() : 0,
        number -> number,
        number -> {
          key(number, "", key);
          return ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length()) < key.length();
        });
  }

  /** Whether there are any. */
  default boolean hasCopies() {
    return marked().length > 0;
  }

  /** Gives each of those keys. */
  default void forEachMarked(Consumer<Slice> sink) {
    SeriesKey key = new SeriesKey();
    for (int number : marked()) {
      key(number, "", key);
      sink.accept(new Slice(key.bytes(), key.offset(), key.length()));
    }
  }

  /** Whether it can {@link #handOver}, which only a stand-in for files cannot. */
  default boolean handsOver() {
    return true;
  }

  /**
   * Gives the keys with some ascending numbers to a new scan, before any is read. Both scans then
   * number their keys anew, in the same order.
   */
  default SourceScan handOver(int[] numbers) {
    throw new UnsupportedOperationException();
  }

  /** Narrows the selected keys to the members of a set, or to the others, before any is read. */
  default void keep(ByteKeyTable keys, boolean members) {
    throw new UnsupportedOperationException();
  }

  /** Renumbers the keys in ascending order of their bytes, before the first batch. */
  void sortKeys();

  /**
   * Moves on to the keys numbered from {@code from} up to {@code to}, before their first metric.
   */
  void startBatch(int from, int to);

  /**
   * Moves to the next selected metric that the batch may have, in ascending order of bytes. Returns
   * its name, which is valid until the next call, or null at the end.
   */
  @Nullable Slice nextMetric();

  /**
   * Reports the batch's every piece of the current metric that may overlap the time range. The
   * pieces of one series come in the order in which they were written, if they can share a
   * timestamp. Their handles are valid until the next call.
   */
  void listPieces(PieceSink sink);

  /** The {@link Spelling} of a series of the current metric. A buffer knows it as it lists that. */
  default int spelling(int keyNumber) {
    return Spelling.UNRECORDED;
  }

  /**
   * Like {@link #listPieces}, but it may add pieces of series that the source lacks, if that saves
   * a look.
   */
  default void listLikelyPieces(PieceSink sink) {
    listPieces(sink);
  }

  /**
   * Offers the latest point in the time range of each of the batch's series of the current metric
   * that the sink wants. It may offer earlier points too.
   */
  default void offerLatest(LatestSink sink) {
    throw new UnsupportedOperationException();
  }

  /**
   * Appends a piece's points in the time range, so that of equal times the last write is last.
   * Returns false if it left some out, which it does to keep the column near this {@link
   * Column#weight}.
   */
  boolean read(long handle, int weightMax, Column into);

  /** Like {@link #read}, but of the points up to an instant it may leave out all but the latest. */
  default void readFrom(long handle, long instantNanos, Column into) {
    read(handle, Integer.MAX_VALUE, into);
  }

  /**
   * Cuts a piece into stretches of about this many points. They come in the order in which they
   * were written, if they can share a timestamp.
   */
  List<Stretch> split(long handle, int points);

  /** Whether it knows which of two pieces' points was written later, as a buffer does. */
  default boolean ordersWrites() {
    return false;
  }

  /** Only if it {@link #ordersWrites}. It costs a look at all of the piece's points. */
  default WriteOrder writeOrder(long handle) {
    throw new UnsupportedOperationException();
  }

  /** Gathers each series' latest point, from the newest source to the oldest. */
  interface LatestSink {
    /** False if no point up to this time can be the series' latest. */
    boolean wants(int keyNumber, long maxNanos);

    /**
     * Takes a value as a {@link Column} has it. If it is a string, the series is read again whole.
     *
     * @param order of one source's points with the same time, the last write has the highest
     */
    void offer(int keyNumber, long nanos, int order, int tag, long number);
  }

  /** Receives pieces. */
  @FunctionalInterface
  interface PieceSink {
    /** No point of the piece is later than {@code maxNanos}. */
    void accept(int keyNumber, long handle, long maxNanos);
  }
}
