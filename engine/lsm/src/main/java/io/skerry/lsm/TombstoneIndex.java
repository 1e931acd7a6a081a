package io.skerry.lsm;

import io.skerry.lsm.SharedSelectors.Edition;
import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.SelectorIndex;
import io.skerry.series.retention.SparedKeys;
import io.skerry.series.retention.TimeRanges;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A region's tombstones, made ready for all the reads that come while they stay the same. It costs
 * nothing to make: the first read that meets a covered file does the work. Thread-safe.
 */
public final class TombstoneIndex {
  private record Place(String file, int position) {}

  /** Which keys an index singles out differs between its editions. */
  private record Spared(long edition, SparedKeys keys) {}

  private final Tombstones tombstones;
  private final SharedSelectors shared;
  private final Map<Place, InFile> byFile = new ConcurrentHashMap<>();
  private volatile @Nullable Map<Long, Tombstone> byId;

  /** The number of an edition that is known to have all of these deletes. */
  private volatile long servedBy;

  /** One that shares nothing with other regions. */
  public TombstoneIndex(Tombstones tombstones) {
    this(tombstones, new SharedSelectors());
  }

  public TombstoneIndex(Tombstones tombstones, SharedSelectors shared) {
    this.tombstones = tombstones;
    this.shared = shared;
  }

  /** This index, if it is of these tombstones, and otherwise a new one. */
  public TombstoneIndex updatedTo(Tombstones next) {
    return next.list().equals(tombstones.list()) ? this : new TombstoneIndex(next, shared);
  }

  /** Null if nothing in the range of time can have been deleted from the file. */
  @Nullable DeletedPoints in(FileInfo file, int position, long minNanos, long maxNanos) {
    if (tombstones.list().isEmpty()) {
      return null;
    }
    InFile deleted =
        byFile.computeIfAbsent(new Place(file.name(), position), _ -> new InFile(file, position));
    long from = Math.max(minNanos, deleted.minNanos);
    long to = Math.min(maxNanos, deleted.maxNanos);
    return from <= to && file.overlaps(from, to) ? new InScan(deleted) : null;
  }

  private Edition latestEdition() {
    Edition edition = shared.current();
    if (edition == null || edition.number() != servedBy) {
      edition = shared.having(tombstones.list());
      servedBy = edition.number();
    }
    return edition;
  }

  /** What the scans of one file share. */
  private final class InFile {
    private final FileInfo file;
    private final int position;
    private final Map<String, ByteKeyTable> vanished = new ConcurrentHashMap<>();
    private volatile @Nullable Spared spared;

    /** The bounds of all that was deleted. */
    private long minNanos = Long.MAX_VALUE;

    private long maxNanos = Long.MIN_VALUE;

    InFile(FileInfo file, int position) {
      this.file = file;
      this.position = position;
      for (Tombstone stone : tombstones.list()) {
        if (isCoveredBy(stone)) {
          minNanos = Math.min(minNanos, stone.deletion().minNanos());
          maxNanos = Math.max(maxNanos, stone.deletion().maxNanos());
        }
      }
    }

    private boolean isCoveredBy(Tombstone stone) {
      return stone.first() <= position
          && position < stone.end()
          && file.overlaps(stone.deletion().minNanos(), stone.deletion().maxNanos());
    }
  }

  /** Null for another region's delete. */
  private @Nullable Tombstone withId(Long id) {
    Map<Long, Tombstone> known = byId;
    if (known == null) {
      known = tombstones.list().stream().collect(Collectors.toMap(Tombstone::id, stone -> stone));
      byId = known;
    }
    return known.get(id);
  }

  /** One scan of a file, which keeps to the edition that it first uses. */
  private final class InScan implements DeletedPoints {
    private final InFile inFile;
    private final AtomicReference<@Nullable Edition> used = new AtomicReference<>();

    InScan(InFile inFile) {
      this.inFile = inFile;
    }

    private Edition edition() {
      if (used.get() == null) {
        used.compareAndSet(null, latestEdition());
      }
      return Objects.requireNonNull(used.get());
    }

    @Override
    public SelectorIndex index() {
      return edition().index();
    }

    @Override
    public TimeRanges addTo(TimeRanges gone, SeriesKey key) {
      Edition edition = edition();
      TimeRanges more = gone;
      for (int number : edition.index().matching(key)) {
        Tombstone stone = withId(edition.deleteOf().get(number));
        if (stone != null && inFile.isCoveredBy(stone)) {
          more = more.with(stone.deletion().minNanos(), stone.deletion().maxNanos());
        }
      }
      return more;
    }

    @Override
    public Stream<Selection> selections() {
      return tombstones.list().stream()
          .filter(inFile::isCoveredBy)
          .flatMap(stone -> stone.deletion().compile().stream());
    }

    @Override
    public Map<String, ByteKeyTable> vanished() {
      return inFile.vanished;
    }

    @Override
    public SparedKeys spared(int keyCount) {
      Spared known = inFile.spared;
      if (known == null || known.edition != edition().number()) {
        known = new Spared(edition().number(), new SparedKeys(keyCount));
        inFile.spared = known;
      }
      return known.keys;
    }
  }
}
