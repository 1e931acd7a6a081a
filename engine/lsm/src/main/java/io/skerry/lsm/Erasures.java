package io.skerry.lsm;

import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.Selection;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Erasure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Works out the {@link Erasure} of each of a region's files. Thread-safe. It costs nothing to make,
 * and compiles a delete's selectors only once a file needs them.
 */
public final class Erasures {
  public static final Erasures NONE = new Erasures(Cutoffs.NONE, Tombstones.NONE);

  private final Cutoffs cutoffs;
  private final Tombstones tombstones;
  private final Ownership ownership;
  private final Map<Long, List<Selection>> compiled = new HashMap<>();

  public Erasures(Cutoffs cutoffs, Tombstones tombstones) {
    this(cutoffs, tombstones, Ownership.WHOLE);
  }

  public Erasures(Cutoffs cutoffs, Tombstones tombstones, Ownership ownership) {
    this.ownership = ownership;
    this.cutoffs = cutoffs;
    this.tombstones = tombstones;
  }

  Cutoffs cutoffs() {
    return cutoffs;
  }

  Erasures withoutRules() {
    return new Erasures(Cutoffs.NONE, tombstones, ownership);
  }

  /**
   * For a file at a position in the list, as far as a range of time goes. It may leave out the
   * earliest cutoff, which is cheaper to apply as a bound on that range.
   */
  Erasure of(FileInfo file, int position, long minNanos, long maxNanos) {
    List<Selection> deleted = new ArrayList<>();
    for (Tombstone stone : tombstones.list()) {
      long from = Math.max(minNanos, stone.deletion().minNanos());
      long to = Math.min(maxNanos, stone.deletion().maxNanos());
      if (stone.first() <= position
          && position < stone.end()
          && from <= to
          && file.overlaps(from, to)) {
        deleted.addAll(compile(stone));
      }
    }
    boolean ruled = rulesMatter(minNanos) && file.overlaps(minNanos, cutoffs.latestNanos() - 1);
    return new Erasure(ruled ? cutoffs : Cutoffs.NONE, deleted, ownership.foreignIn(file));
  }

  /** No tombstone covers a buffer. */
  Erasure of(BufferSnapshot buffer, long minNanos) {
    return rulesMatter(minNanos) && buffer.contents().overlaps(minNanos, cutoffs.latestNanos() - 1)
        ? new Erasure(cutoffs, List.of())
        : Erasure.NONE;
  }

  private boolean rulesMatter(long minNanos) {
    return Math.max(minNanos, cutoffs.earliestNanos()) < cutoffs.latestNanos();
  }

  private synchronized List<Selection> compile(Tombstone stone) {
    return compiled.computeIfAbsent(stone.id(), _ -> stone.deletion().compile());
  }
}
