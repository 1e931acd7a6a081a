package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A region that is being scanned, maybe by several workers. Thread-safe.
 *
 * <p>Each worker goes over all its series with cursors of its own, and reads only its share. Label
 * keys are hashed into lots, and a lot belongs to the first worker that comes to it. So workers can
 * join at any time, need not see the series in one order, and end together. A key's metrics all go
 * to one worker.
 */
final class BegunRegion {
  private static final int LOTS = 1 << 13;

  /** With so many lots taken, another worker would find too little to pay for its cursors. */
  private static final int TAKEN_LOTS_MAX = LOTS / 2;

  final Pinned pinned;
  final List<Selection> selections;

  /** Null unless the scan uses the result cache. */
  final @Nullable RegionResult result;

  private byte[] owners = {};
  private int takenLots;
  private byte shares;
  private int workers = 1;
  private boolean ending;

  /** Counts in the worker that begins it. */
  BegunRegion(Pinned pinned, List<Selection> selections, @Nullable RegionResult result) {
    this.pinned = pinned;
    this.selections = selections;
    this.result = result;
  }

  /** The share of the worker that began it, which must ask before any other joins. */
  synchronized Predicate<SeriesKey> firstShare() {
    Invariant.check(shares == 0, "a region has one first share");
    return newShare();
  }

  /** Counts in another worker and returns its share, or null if it comes too late. */
  synchronized @Nullable Predicate<SeriesKey> join() {
    Invariant.check(shares > 0, "no worker joins one that reads everything");
    if (ending || takenLots > TAKEN_LOTS_MAX || shares == Byte.MAX_VALUE) {
      return null;
    }
    workers++;
    return newShare();
  }

  /** Counts out a worker that has been over all the series, and says whether it was the last. */
  synchronized boolean leave() {
    Invariant.check(workers > 0, "only a worker of the region leaves it");
    ending = true;
    return --workers == 0;
  }

  private Predicate<SeriesKey> newShare() {
    byte share = ++shares;
    return key -> take(Bytes.crc32c(key.bytes(), key.offset(), key.length()) & (LOTS - 1), share);
  }

  private synchronized boolean take(int lot, byte share) {
    if (owners.length == 0) {
      owners = new byte[LOTS];
    }
    if (owners[lot] == 0) {
      owners[lot] = share;
      takenLots++;
    }
    return owners[lot] == share;
  }
}
