package io.skerry.lsm;

import io.skerry.lsm.Edition.Part;
import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.SelectorIndex;
import io.skerry.series.retention.SparedKeys;
import io.skerry.series.retention.TimeRanges;
import java.util.BitSet;
import java.util.List;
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
  private record Place(String file, int serial) {}

  /**
   * A spared key fails a condition of each selector but those {@link Part#onMetrics}, so it is
   * spared under any edition in which those are the same.
   */
  private record Spared(BitSet onMetrics, SparedKeys keys) {}

  /** The numbers of an edition and of a part of it. */
  private record Served(long edition, int part) {}

  private final Tombstones tombstones;
  private final SharedSelectors shared;
  private final Map<Place, InFile> byFile = new ConcurrentHashMap<>();
  private volatile @Nullable Map<Long, Tombstone> byId;
  private volatile @Nullable List<Tombstone> ofLapses;

  /** Where these deletes were last found. */
  private volatile Served served = new Served(0, 0);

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
    return next.list().equals(tombstones.list()) && next.rankedFrom() == tombstones.rankedFrom()
        ? this
        : new TombstoneIndex(next, shared);
  }

  Tombstones tombstones() {
    return tombstones;
  }

  long lastId() {
    return tombstones.list().isEmpty() ? 0 : tombstones.list().getLast().id();
  }

  /** Null if nothing in the range of time can have been deleted from the file. */
  @Nullable DeletedPoints in(FileInfo file, long minNanos, long maxNanos) {
    if (tombstones.list().isEmpty()) {
      return null;
    }
    InFile deleted =
        byFile.computeIfAbsent(new Place(file.name(), file.serial()), _ -> new InFile(file));
    long from = Math.max(minNanos, deleted.minNanos);
    long to = Math.min(maxNanos, deleted.maxNanos);
    return from <= to && file.overlaps(from, to) ? new InScan(deleted) : null;
  }

  /** The cutoffs of the deleted lapses that may hide a file's points from a time on. */
  List<Cutoffs> lapsedIn(FileInfo file, long minNanos) {
    List<Tombstone> known = ofLapses;
    if (known == null) {
      known =
          tombstones.list().stream().filter(each -> !each.deletion().lapses().isEmpty()).toList();
      ofLapses = known;
    }
    return known.isEmpty()
        ? List.of()
        : known.stream()
            .filter(stone -> stone.covers(file))
            .flatMap(stone -> shared.lapsesOf(stone.deletion()).in(file, minNanos).stream())
            .toList();
  }

  private Part latestPart() {
    Served known = served;
    Edition edition = shared.current();
    if (edition == null || edition.number() != known.edition) {
      edition = shared.having(tombstones.list());
      known = new Served(edition.number(), edition.partFor(tombstones.list()));
      served = known;
    }
    return edition.part(known.part);
  }

  /** What the scans of one file share. */
  private final class InFile {
    private final FileInfo file;

    private final Map<String, ByteKeyTable> vanished = new ConcurrentHashMap<>();
    private volatile @Nullable Spared spared;

    /** The bounds of all that was deleted, with any buckets that they cut. */
    private long minNanos = Long.MAX_VALUE;

    private long maxNanos = Long.MIN_VALUE;

    InFile(FileInfo file) {
      this.file = file;

      for (Tombstone stone : tombstones.list()) {
        if (isCoveredBy(stone)) {
          minNanos = Math.min(minNanos, Rollup.fromAnyBucket(stone.deletion().minNanos()));
          maxNanos = Math.max(maxNanos, Rollup.throughAnyBucket(stone.deletion().maxNanos()));
        }
      }
    }

    private boolean isCoveredBy(Tombstone stone) {
      return stone.covers(file)
          && !stone.deletion().selectors().isEmpty()
          && file.overlaps(
              Rollup.fromAnyBucket(stone.deletion().minNanos()),
              Rollup.throughAnyBucket(stone.deletion().maxNanos()));
    }
  }

  private Tombstone withId(Long id) {
    Map<Long, Tombstone> known = byId;
    if (known == null) {
      known = tombstones.list().stream().collect(Collectors.toMap(Tombstone::id, stone -> stone));
      byId = known;
    }
    return Objects.requireNonNull(known.get(id));
  }

  /** One scan of a file, which keeps to the edition that it first uses. */
  private final class InScan implements DeletedPoints {
    private final InFile inFile;
    private final AtomicReference<@Nullable Part> used = new AtomicReference<>();

    InScan(InFile inFile) {
      this.inFile = inFile;
    }

    private Part part() {
      if (used.get() == null) {
        used.compareAndSet(null, latestPart());
      }
      return Objects.requireNonNull(used.get());
    }

    @Override
    public SelectorIndex index() {
      return part().index();
    }

    @Override
    public TimeRanges addTo(TimeRanges gone, SeriesKey key) {
      Part part = part();
      TimeRanges more = gone;
      for (int number : part.index().matching(key)) {
        Tombstone stone = withId(part.deleteOf().get(number));
        if (inFile.isCoveredBy(stone)) {
          more = stone.deletion().addTo(more, key);
        }
      }
      return more;
    }

    @Override
    public Stream<Selection> selections() {
      return tombstones.list().stream()
          .filter(inFile::isCoveredBy)
          .flatMap(stone -> stone.deletion().compile().stream())
          .map(each -> each.from(Rollup.fromAnyBucket(each.minNanos())));
    }

    @Override
    public Map<String, ByteKeyTable> vanished() {
      return inFile.vanished;
    }

    @Override
    public SparedKeys spared(int keyCount) {
      Spared known = inFile.spared;
      if (known == null || !known.onMetrics.equals(part().onMetrics())) {
        known = new Spared(part().onMetrics(), new SparedKeys(keyCount));
        inFile.spared = known;
      }
      return known.keys;
    }
  }
}
