package io.skerry.lsm;

import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One copy of each pending delete and one index of their selectors, for all of a node's regions.
 * Each region has its own choice of the deletes, so an index for each would take the backlog's size
 * many times over. Thread-safe.
 */
public final class SharedSelectors {
  /** Held while an edition is built, which the loop must not wait for. */
  private final Object building = new Object();

  private final Map<Long, Deletion> byId = new ConcurrentHashMap<>();

  /** How many regions have each delete. */
  private final Map<Long, Integer> holders = new HashMap<>();

  /** Editions share these, until a delete is purged. */
  private volatile Map<Condition, Matcher> compiled = new ConcurrentHashMap<>();

  private final Map<Deletion, LapseIndex> lapses = new ConcurrentHashMap<>();

  private volatile @Nullable Edition current;
  private long editions;

  /** Equal tombstones, with the node's copies of their deletes. */
  public Tombstones share(Tombstones tombstones) {
    return new Tombstones(
        tombstones.appliedThrough(),
        tombstones.list().stream().map(this::share).toList(),
        tombstones.rankedFrom());
  }

  private Tombstone share(Tombstone stone) {
    Deletion known = byId.computeIfAbsent(stone.id(), _ -> stone.deletion());
    return known.equals(stone.deletion())
        ? new Tombstone(stone.id(), known, stone.first(), stone.end())
        : stone;
  }

  /** Follows a change of one region's tombstones, and forgets the deletes that no region has. */
  public synchronized void replace(Tombstones before, Tombstones after) {
    for (Tombstone stone : after.list()) {
      byId.putIfAbsent(stone.id(), stone.deletion());
      holders.merge(stone.id(), 1, Integer::sum);
    }
    before.list().forEach(stone -> holders.merge(stone.id(), -1, Integer::sum));
    if (before.list().stream().anyMatch(stone -> holders.getOrDefault(stone.id(), 0) == 0)) {
      holders.values().removeIf(count -> count == 0);
      byId.keySet().retainAll(holders.keySet());
      compiled = new ConcurrentHashMap<>();
      lapses.clear();
      current = null;
    }
  }

  LapseIndex lapsesOf(Deletion deletion) {
    return lapses.computeIfAbsent(deletion, _ -> new LapseIndex(new Lapses(deletion.lapses())));
  }

  /** The latest edition, if no delete has been forgotten since. */
  @Nullable Edition current() {
    return current;
  }

  /** An edition that has these. It may have to be built, so this is not for the loop. */
  Edition having(List<Tombstone> needed) {
    Edition known = current;
    if (known != null && known.hasAll(needed)) {
      return known;
    }
    synchronized (building) {
      Edition latest = current;
      if (latest == null || !latest.hasAll(needed)) {
        latest = build(needed);
        current = latest;
      }
      return latest;
    }
  }

  private synchronized SortedMap<Long, Deletion> held() {
    SortedMap<Long, Deletion> held = new TreeMap<>();
    holders.keySet().forEach(id -> held.put(id, Objects.requireNonNull(byId.get(id))));
    return held;
  }

  /** An old snapshot may need deletes that no region has any more. */
  private Edition build(List<Tombstone> needed) {
    SortedMap<Long, Deletion> deletes = held();
    needed.forEach(stone -> deletes.put(stone.id(), stone.deletion()));
    return new Edition(++editions, deletes, compiled);
  }
}
