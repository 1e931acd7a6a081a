package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps topics within their budget. Files behind a horizon are overdue: the regions with entries in
 * them are asked to flush, and what stays in a mostly dead segment is moved to side files.
 */
final class Trimmer {
  /** How long regions have to flush before their entries are moved, unless garbage piles up. */
  private static final int GRACE_TICKS = 50;

  private static final int MAX_MOVES = 2;

  private final LogStore store;
  private final Catalog catalog;
  private final CopyWriter copies;
  private final LogSettings settings;
  private final FlushRota rota;
  private final Metrics.Counter movedBytes;
  private final Set<RegionIndex> moving = new LinkedHashSet<>();

  /** Regions whose move failed in this tick, which must not keep the others waiting. */
  private final Set<RegionIndex> failed = new LinkedHashSet<>();

  /** The overdue files whose entries are to be moved, as of the last trim. */
  private final Set<StoredFile> sparse = new LinkedHashSet<>();

  /** The newest overdue generation. */
  private long horizon;

  Trimmer(
      LogStore store, Catalog catalog, CopyWriter copies, LogSettings settings, Metrics metrics) {
    this.copies = copies;
    this.store = store;
    this.catalog = catalog;
    this.settings = settings;
    rota = new FlushRota(settings.topicBudgetBytes());
    movedBytes = metrics.counter("skerry_log_side_bytes_total", "Bytes moved to side files");
  }

  long horizon() {
    return horizon;
  }

  void makeOverdue(long generation) {
    horizon = Math.max(horizon, generation);
    countOverdueExtents();
  }

  void tick() {
    for (StoredFile file : catalog.files()) {
      file.overdueTicks += overdue(file) ? 1 : 0;
    }
    failed.clear();
    catalog.tick();
    trim();
  }

  FlushRota rota() {
    return rota;
  }

  void trim() {
    catalog.deleteGarbage(store.room());
    if (!store.room().plenty()) {
      horizon = catalog.generation() - 1;
    }
    if (measure() > settings.topicBudgetBytes()) {
      store.topics().forEach(log -> advanceHorizon(log.topic()));
      measure();
    }
    countOverdueExtents();
    findSparseFiles();
    movePinnedEntries();
  }

  private long measure() {
    return rota.measure(catalog.files().stream().filter(this::ahead).toList(), store.topics());
  }

  /**
   * Counts only what is ahead of the horizon, so that a region that cannot flush does not force its
   * neighbours to flush ever sooner.
   */
  private void advanceHorizon(int topic) {
    long bytes = 0;
    for (StoredFile file : catalog.files()) {
      bytes += ahead(file) ? file.bytesOf(topic) : 0;
    }
    if (bytes <= settings.topicBudgetBytes()) {
      return;
    }
    long reached = horizon;
    for (StoredFile file : catalog.files()) {
      if (bytes > settings.topicBudgetBytes() * 3 / 4 && ahead(file)) {
        bytes -= file.bytesOf(topic);
        reached = Math.min(file.generation, catalog.generation() - 1);
      }
    }
    horizon = reached;
  }

  /** Whether the file counts toward the budget. A dead one is about to be deleted anyway. */
  private boolean ahead(StoredFile file) {
    return !overdue(file) && !catalog.dead(file);
  }

  private boolean overdue(StoredFile file) {
    return file.generation <= horizon || file.kind == StoredFile.Kind.SIDE;
  }

  /** The topic's regions with overdue entries at the last trim, those with the most bytes first. */
  List<Integer> pinnedBy(TopicLog log) {
    return log.unsortedRegions().stream()
        .filter(region -> region.overdueExtents > 0)
        .sorted(
            Comparator.comparingLong((RegionIndex region) -> -region.overdueBytes)
                .thenComparingInt(RegionIndex::region))
        .map(RegionIndex::region)
        .toList();
  }

  /**
   * While the object store is away, extents pile up by the million. So each is counted once, and
   * then keeps its file's and its region's sums up to date.
   */
  private void countOverdueExtents() {
    for (StoredFile file : catalog.files()) {
      if (overdue(file) && file.kind != StoredFile.Kind.INDEX) {
        file.extents.makeOverdue();
      }
    }
  }

  private void findSparseFiles() {
    sparse.clear();
    long garbage = 0;
    for (StoredFile file : catalog.files()) {
      if (overdue(file)
          && file.shared()
          && !file.extents.isEmpty()
          && file.overdueBytes < file.size / 2) {
        sparse.add(file);
        garbage += file.size - file.overdueBytes;
      }
    }
    if (garbage <= settings.topicBudgetBytes() / 2 && store.room().plenty()) {
      sparse.removeIf(file -> file.overdueTicks < GRACE_TICKS);
    }
  }

  /** Each move leaves a side file, so it must not cost a look at all files. */
  private void movePinnedEntries() {
    if (moving.size() >= MAX_MOVES || bytesPerMove() <= 0) {
      return;
    }
    for (StoredFile file : List.copyOf(sparse)) {
      for (Extent extent : List.copyOf(file.extents)) {
        if (moving.size() >= MAX_MOVES) {
          return;
        }
        // What is held in memory leaves its segment with the next image anyway.
        if (!(extent instanceof MemoryExtent)
            && !failed.contains(extent.region)
            && moving.add(extent.region)) {
          move(extent);
        }
      }
    }
  }

  /** Moves the extent's entries, and those that follow in other sparse segments, to one file. */
  private void move(Extent extent) {
    RegionIndex region = extent.region;
    long from = region.firstUnmoved(extent);
    long until = extent.last();
    if (from > until) {
      region.dropMovedExtents();
      moving.remove(region);
      return;
    }
    for (Extent next = region.find(until + 1);
        next != null && sparse.contains(next.data);
        next = region.find(until + 1)) {
      until = next.last();
    }
    Consumer<Slice> onEntries =
        entries -> {
          if (entries.length() == 0) {
            finish(region, false);
          } else {
            movedBytes.add(entries.length());
            copies.keepAside(
                new CopyWriter.Part(region, from, entries, kept -> finish(region, kept)));
          }
        };
    if (!store.read(ReadPriority.UPKEEP, region, from, until, bytesPerMove(), onEntries)) {
      finish(region, false);
    }
  }

  private int bytesPerMove() {
    return Math.clamp(store.room().forSideFiles() / MAX_MOVES, 0, settings.segmentBytes() / 2);
  }

  private void finish(RegionIndex region, boolean moved) {
    moving.remove(region);
    if (moved) {
      movePinnedEntries();
    } else {
      failed.add(region);
    }
  }
}
