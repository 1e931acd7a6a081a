package io.skerry.storage.data;

import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.SeriesTable;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.query.protocol.Sought;
import io.skerry.query.protocol.SummaryUpdate;
import io.skerry.query.protocol.SummaryUpdate.Position;
import io.skerry.series.LabelSummary;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Tells whether a read can match anything in a region, without pinning it. Buffers and files that
 * no index describes always may. It has no memory of its own: the labels are the table's.
 *
 * <p>A read of every region would miss the processor's cache some twenty times for each, so a
 * leader {@linkplain #remember remembers} the little that such a read needs. That stays true until
 * the leader logs a new key or hands over to its children, or a new epoch begins.
 */
public final class RegionSummary {
  private static final LabelSummary NO_LABELS = new LabelSummary();
  private static final long FORGOTTEN = -1;

  /** Every gateway needs a new copy after a move. One this small is sent as it stands. */
  private static final int WHOLE_COPY_BYTES_MAX = 256 << 10;

  /** A shorter text counts as this long. */
  private static final int TEXT_BYTES_MIN = 128;

  private final RegionData data;
  private final FileStore files;
  private long epoch = FORGOTTEN;
  private LabelSummary labels = NO_LABELS;

  /** The labels describe every point after this time. */
  private long describedAfterNanos;

  RegionSummary(RegionData data, FileStore files) {
    this.files = files;
    this.data = data;
  }

  /** False only if no applied entry has a series that is sought. */
  public boolean mayHave(List<Sought> sought) {
    for (int i = 0; i < sought.size(); i++) {
      if (mayHave(sought.get(i))) {
        return true;
      }
    }
    return sought.isEmpty() || lacksKeys();
  }

  private boolean mayHave(Sought sought) {
    if (sought.labels().mayBeIn(labelsOfTable())) {
      return true;
    }
    for (FileInfo file : data.shown().files()) {
      if (file.overlaps(sought.minNanos(), sought.maxNanos())
          && !data.table().describes(file)
          && files.mayHold(file, data.volumes(), sought.labels())) {
        return true;
      }
    }
    return false;
  }

  /** For the leader of an open region, once it has applied every key that it has logged. */
  public void remember(long leaderEpoch) {
    if (epoch != leaderEpoch && !lacksKeys()) {
      epoch = leaderEpoch;
      labels = labelsOfTable();
      describedAfterNanos = Sought.ALL_DESCRIBED;
      for (FileInfo file : data.shown().files()) {
        if (!data.table().describes(file)) {
          long lastNanos = Math.max(file.maxNanos(), Sought.ALL_DESCRIBED + 1);
          describedAfterNanos = Math.max(describedAfterNanos, lastNanos);
        }
      }
    }
  }

  public void forget() {
    epoch = FORGOTTEN;
    labels = NO_LABELS;
  }

  /**
   * Whether what it remembers shows that no committed entry has a series that is sought.
   *
   * @param place the region's, in the index
   */
  public boolean rulesOut(List<Sought> sought, ReadIndex index, int place) {
    if (sought.isEmpty() || !index.confirms(place, epoch)) {
      return false;
    }
    for (int i = 0; i < sought.size(); i++) {
      Sought one = sought.get(i);
      if (Sought.reaches(one.minNanos(), describedAfterNanos) || one.labels().mayBeIn(labels)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Further texts for a copy, of which it hashes about so many bytes. Empty unless it remembers,
   * and its table lasts.
   */
  public Optional<SummaryUpdate> updateFor(Position copy, int bytesMax) {
    SeriesTable table = data.table().current();
    if (epoch == FORGOTTEN
        || (table != null && table.id() == SeriesTable.UNSTORED)
        || !labels.equals(labelsOfTable())) {
      return Optional.empty();
    }
    var end =
        new Position(
            copy.region(),
            epoch,
            table == null ? 0 : table.id(),
            table == null ? 0 : table.count());
    int from = copy.isInTableOf(end) ? Math.min(copy.count(), end.count()) : 0;
    boolean whole = from == 0 && labels.heapBytes() <= WHOLE_COPY_BYTES_MAX;
    int to = whole ? end.count() : from;
    for (long bytes = 0; to < end.count() && bytes < bytesMax; to++) {
      bytes += bytesOf(to);
    }
    return Optional.of(
        new SummaryUpdate(
            from,
            new Position(end.region(), epoch, end.table(), to),
            to == end.count() ? data.applied() : -1,
            describedAfterNanos,
            (whole || table == null ? labels : table.labelsOf(from, to)).toArray()));
  }

  /** What an update that it has just given counts for, up to about a limit. */
  public int bytesOf(SummaryUpdate update, int bytesMax) {
    int bytes = 0;
    for (int text = update.from(); text < update.to().count() && bytes < bytesMax; text++) {
      bytes += bytesOf(text);
    }
    return bytes;
  }

  private int bytesOf(int text) {
    return Math.max(
        TEXT_BYTES_MIN, Objects.requireNonNull(data.table().current()).texts().length(text));
  }

  private LabelSummary labelsOfTable() {
    SeriesTable table = data.table().current();
    return table == null ? NO_LABELS : table.labels();
  }

  private boolean lacksKeys() {
    for (Buffer buffer : data.buffers().all()) {
      if (!buffer.table().equals(data.table().current())) {
        return true;
      }
    }
    return data.table().isLacking();
  }
}
