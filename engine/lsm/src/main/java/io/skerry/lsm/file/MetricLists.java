package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.cache.MemoryCache.Worth;
import io.skerry.lsm.scan.KeyChoice;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What wide scans share of one open file: for each metric an outline, and the list of all its
 * series only while readers need many of them. A rule's five minutes can lie in as many files,
 * whose lists together would not fit in the cache. See journal/lists-that-fit.md. Thread-safe.
 */
public final class MetricLists {
  /** Up to this fraction of a list is few, and a remnant shrinks once that much of it is. */
  private static final int FEW_DIVISOR = 4;

  /** A smaller remnant stays, since readers differ a little and would list the file in turns. */
  private static final int SMALL_DIVISOR = 8;

  private final MemoryCache memory;
  private final Map<Slice, Slot<MetricOutline>> outlines = new ConcurrentHashMap<>();
  private final WhileRead<MetricSeries> wholes;
  private final WhileRead<LastPoints> ends;

  public MetricLists(MemoryCache memory) {
    this.memory = memory;
    wholes = new WhileRead<>(memory);
    ends = new WhileRead<>(memory);
  }

  /** See {@link io.skerry.lsm.scan.Source#partsOf}. */
  public @Nullable List<PartOutline> partsOf(
      Slice metric,
      Selection range,
      KeyChoice keys,
      Supplier<FileScan.Opened> opener,
      ScanGuard guard) {
    if (!keys.isNarrow()) {
      wholes.releaseUnusedAt(range.maxNanos());
      ends.releaseUnusedAt(range.maxNanos());
    }
    KeyTable table = keys.table();
    Slot<MetricOutline> slot = outlines.get(metric);
    MetricOutline outline = slot == null ? null : slot.get();
    MetricSeries all = null;
    if (outline == null || !outline.table().equals(table.identity())) {
      if (keys.isNarrow()) {
        // A scan of a few keys would not repay the list.
        return null;
      }
      MetricSeries.Listing listing = MetricSeries.read(opener.get(), metric, table, guard);
      all = listing.all();
      guard.reserve(all.heapBytes());
      outline = keep(metric, listing.outline());
    }
    return !outline.isListedIn(table)
        ? null
        : outline.count() == 0
            ? List.of()
            : List.of(new Outlined(outline, all, metric, range, table, opener, guard));
  }

  public void releaseAll() {
    outlines.values().forEach(memory::release);
    wholes.releaseAll();
    ends.releaseAll();
  }

  private MetricOutline keep(Slice metric, MetricOutline outline) {
    memory.addTo(outlines, metric, outline, outline.heapBytes() + metric.length(), Worth.HIGH);
    return outline;
  }

  /** One reader's view. */
  private final class Outlined implements PartOutline {
    private final MetricOutline outline;

    /** The list that the reader has just made the outline of, if it has. */
    private final @Nullable MetricSeries fresh;

    private final Slice metric;
    private final Selection range;
    private final KeyTable table;
    private final Supplier<FileScan.Opened> opener;
    private final ScanGuard guard;

    Outlined(
        MetricOutline outline,
        @Nullable MetricSeries fresh,
        Slice metric,
        Selection range,
        KeyTable table,
        Supplier<FileScan.Opened> opener,
        ScanGuard guard) {
      this.outline = outline;
      this.fresh = fresh;
      this.metric = metric;
      this.range = range;
      this.table = table;
      this.opener = opener;
      this.guard = guard;
    }

    @Override
    public int count() {
      return outline.count();
    }

    @Override
    public int[] keys() {
      return outline.keys();
    }

    @Override
    public void addKeysTo(long[] set, long[] unwanted) {
      outline.addKeysTo(set, unwanted);
    }

    @Override
    public long maxNanos() {
      return outline.maxNanos();
    }

    @Override
    public MetricPart forOpenKeys(long[] closed, boolean isWide) {
      MetricSeries series = isWide ? forWideScan(closed) : forFewKeys(closed);
      return new FilePart(series, lastPointsOf(series, isWide), metric, range, opener, guard);
    }

    /**
     * A wide scan that has the whole list makes them, unless the cache is short of room for lists.
     */
    private @Nullable LastPoints lastPointsOf(MetricSeries series, boolean isWide) {
      if (series.count < outline.count() || !LastPoints.suits(range, series)) {
        return null;
      }
      LastPoints points = isWide ? ends.use(metric, range.maxNanos()) : ends.peek(metric);
      if (points != null && points.serves(series, range)) {
        return points;
      } else if (!isWide || !memory.hasRoomToSpare()) {
        return null;
      }
      try (var scope = new ScanScope(guard)) {
        var part = new FilePart(series, null, metric, LastPoints.rangeFor(range), opener, scope);
        points = LastPoints.read(part, series, range, scope);
      }
      ends.put(metric, points, points.heapBytes(), Worth.MIDDLE, range.maxNanos());
      return points;
    }

    /** It leaves the cache as it is, or small reads would keep every list there. */
    private MetricSeries forFewKeys(long[] closed) {
      if (outline.remnant().countOpen(closed) == outline.countOpen(closed)) {
        return outline.remnant();
      }
      MetricSeries all = ofTable(wholes.peek(metric));
      return all != null ? all : readOpen(closed);
    }

    private MetricSeries forWideScan(long[] closed) {
      MetricSeries remnant = outline.remnant();
      int open = outline.countOpen(closed);
      if (open <= remnant.count && remnant.countOpen(closed) == open) {
        boolean shrinks =
            remnant.count > outline.count() / SMALL_DIVISOR
                && open > 0
                && open < remnant.count / FEW_DIVISOR;
        return shrinks ? keepRemnant(remnant.only(key -> isOpen(closed, key))) : remnant;
      }
      boolean isFew = open <= outline.count() / FEW_DIVISOR;
      MetricSeries cached = ofTable(wholes.use(metric, range.maxNanos()));
      MetricSeries all =
          cached != null ? cached : fresh != null ? fresh : readOpen(new long[closed.length]);
      if (cached == null) {
        Worth worth = isFew && fresh != null ? Worth.LOW : Worth.MIDDLE;
        wholes.put(metric, all, all.heapBytes(), worth, range.maxNanos());
      }
      if (isFew) {
        int[] earlier = remnant.count <= outline.count() / FEW_DIVISOR ? remnant.keys : new int[0];
        long[] unwanted = Arrays.copyOf(closed, closed.length);
        for (int key : earlier) {
          unwanted[key >>> 6] &= ~(1L << key);
        }
        return keepRemnant(all.only(key -> isOpen(unwanted, key)));
      }
      return all;
    }

    private MetricSeries keepRemnant(MetricSeries remnant) {
      keep(metric, outline.with(remnant));
      return remnant;
    }

    private @Nullable MetricSeries ofTable(@Nullable MetricSeries series) {
      return series != null && series.isOf(table) ? series : null;
    }

    private MetricSeries readOpen(long[] closed) {
      return MetricSeries.readOpen(opener.get(), metric, outline, closed, guard);
    }
  }

  private static boolean isOpen(long[] closed, int key) {
    return (closed[key >>> 6] & 1L << key) == 0;
  }
}
