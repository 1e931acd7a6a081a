package io.skerry.lsm;

import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.SelectorIndex;
import io.skerry.series.retention.SparedKeys;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A region's tombstones, made ready for all the reads that come while they stay the same. It costs
 * nothing to make: the first read that meets a covered file does the work. Thread-safe.
 */
public final class TombstoneIndex {
  /** Each region has an index, so each must stay small. */
  private static final int VALUES_REMEMBERED_MAX = 1024;

  /** All selectors, and the tombstone of each. */
  private record Selectors(SelectorIndex index, List<Tombstone> stones) {}

  private record Place(String file, int position) {}

  private final Tombstones tombstones;
  private final Map<Place, InFile> byFile = new ConcurrentHashMap<>();
  private volatile @Nullable Selectors selectors;

  public TombstoneIndex(Tombstones tombstones) {
    this.tombstones = tombstones;
  }

  /** This index, if it is of these tombstones, and otherwise a new one. */
  public TombstoneIndex updatedTo(Tombstones next) {
    return next.list().equals(tombstones.list()) ? this : new TombstoneIndex(next);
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
    return from <= to && file.overlaps(from, to) ? deleted : null;
  }

  private Selectors selectors() {
    Selectors known = selectors;
    return known != null ? known : build();
  }

  private synchronized Selectors build() {
    if (selectors == null) {
      List<Selector> all = new ArrayList<>();
      List<Tombstone> stones = new ArrayList<>();
      for (Tombstone stone : tombstones.list()) {
        for (Selector selector : stone.deletion().selectors()) {
          all.add(selector);
          stones.add(stone);
        }
      }
      selectors = new Selectors(new SelectorIndex(all, VALUES_REMEMBERED_MAX), stones);
    }
    return selectors;
  }

  private final class InFile implements DeletedPoints {
    private final FileInfo file;
    private final int position;
    private final Map<String, ByteKeyTable> vanished = new ConcurrentHashMap<>();
    private volatile @Nullable SparedKeys spared;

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

    @Override
    public SelectorIndex index() {
      return selectors().index;
    }

    @Override
    public TimeRanges addTo(TimeRanges gone, SeriesKey key) {
      Selectors all = selectors();
      TimeRanges more = gone;
      for (int number : all.index.matching(key)) {
        Tombstone stone = all.stones.get(number);
        if (isCoveredBy(stone)) {
          more = more.with(stone.deletion().minNanos(), stone.deletion().maxNanos());
        }
      }
      return more;
    }

    @Override
    public Stream<Selection> selections() {
      return tombstones.list().stream()
          .filter(this::isCoveredBy)
          .flatMap(stone -> stone.deletion().compile().stream());
    }

    @Override
    public Map<String, ByteKeyTable> vanished() {
      return vanished;
    }

    @Override
    public SparedKeys spared(int keyCount) {
      SparedKeys known = spared;
      if (known == null) {
        known = new SparedKeys(keyCount);
        spared = known;
      }
      return known;
    }
  }
}
