package io.skerry.lsm;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.buffer.Inbox;
import io.skerry.lsm.migration.OrderedSource;
import io.skerry.lsm.migration.WriteContests;
import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.rows.Digests;
import io.skerry.rows.Spellings;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Consumer;

/**
 * The whole batches that a {@link WriteBuffer} had at one moment. Immutable, safe for any thread,
 * and freed by the collector once nothing refers to it.
 */
public final class BufferSnapshot {
  static final BufferSnapshot EMPTY =
      new BufferSnapshot(
          new Inbox(new SeriesTable(SeriesTable.UNSTORED, new Digests(0)).keys(), new Spellings())
              .mark(),
          0);

  private final Inbox.Mark mark;
  private final long memoryBytes;
  private final boolean ordered;

  BufferSnapshot(Inbox.Mark mark, long memoryBytes) {
    this(mark, memoryBytes, false);
  }

  private BufferSnapshot(Inbox.Mark mark, long memoryBytes, boolean ordered) {
    this.mark = mark;
    this.memoryBytes = memoryBytes;
    this.ordered = ordered;
  }

  /** The same rows, as writes from before format level 6. See {@link WriteContests}. */
  public BufferSnapshot asOrdered() {
    return new BufferSnapshot(mark, memoryBytes, true);
  }

  boolean isOrdered() {
    return ordered;
  }

  public boolean isEmpty() {
    return memoryBytes == 0;
  }

  /** The buffer's {@link WriteBuffer#memoryBytes} at that moment. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** Does the work that its first reader would have. */
  public BufferSnapshot load() {
    contents();
    return this;
  }

  /** How many of its table's keys and schemas it has. */
  public int textCount() {
    return contents().textCount();
  }

  /** For a reader outside a region. */
  public SeriesCursor scan(Selection selection) {
    return SeriesCursors.open(
        List.of(OrderedSource.of(named(), ordered)), selection, ScanGuard.NONE);
  }

  /** Gives each of its series with its spelling, maybe repeatedly. */
  public void spellings(Consumer<SeriesKey> found) {
    SpellingSearch.list(named(), Selection.of(), ScanGuard.NONE, found);
  }

  /** Whether {@link FileStore#decideNames} may have something to do for it. */
  public boolean hasNamesInDoubt() {
    return contents().hasNamesInDoubt();
  }

  /** Names that are still open are decided as if nothing had been stored before. */
  BufferContents named() {
    return contents().named(_ -> {}, ScanGuard.NONE);
  }

  BufferContents contents() {
    return mark.contents();
  }
}
