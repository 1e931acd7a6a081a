package io.skerry.lsm;

import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.SelectorIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The index of a node's pending deletes at one time. Only {@link SharedSelectors} and running scans
 * hold one, so that idle regions do not keep old editions alive. Thread-safe.
 */
final class Edition {
  /** About 5 MB at most. */
  private static final int VALUES_REMEMBERED_MAX = 1 << 16;

  /**
   * What a region sees of the index: its own deletes, and no others.
   *
   * @param deleteOf for each of the edition's selectors, the id of its delete
   * @param onMetrics which of the region's selectors are anchored on the metric, by their order
   *     among its own, which is the same in every edition
   */
  record Part(SelectorIndex index, List<Long> deleteOf, BitSet onMetrics) {}

  private final long number;
  private final Map<Long, Deletion> byId;
  private final SelectorIndex index;
  private final List<Long> deleteOf = new ArrayList<>();
  private final Map<Long, Integer> firstSelectorOf = new HashMap<>();
  private final List<Part> parts = new CopyOnWriteArrayList<>();
  private final Map<BitSet, Integer> partBySelectors = new HashMap<>();

  Edition(long number, SortedMap<Long, Deletion> byId, Map<Condition, Matcher> compiled) {
    this.number = number;
    this.byId = byId;
    List<Selector> selectors = new ArrayList<>();
    byId.forEach(
        (id, deletion) -> {
          firstSelectorOf.put(id, selectors.size());
          selectors.addAll(deletion.selectors());
          deleteOf.addAll(Collections.nCopies(deletion.selectors().size(), id));
        });
    index = new SelectorIndex(selectors, VALUES_REMEMBERED_MAX, compiled);
  }

  long number() {
    return number;
  }

  boolean hasAll(List<Tombstone> stones) {
    return stones.stream().allMatch(stone -> stone.deletion().equals(byId.get(stone.id())));
  }

  /** The number of the part that has just these deletes. Regions with the same ones share it. */
  synchronized int partFor(List<Tombstone> stones) {
    var chosen = new BitSet();
    for (Tombstone stone : stones) {
      int first = Objects.requireNonNull(firstSelectorOf.get(stone.id()));
      chosen.set(first, first + stone.deletion().selectors().size());
    }
    return partBySelectors.computeIfAbsent(chosen, this::addPart);
  }

  private int addPart(BitSet chosen) {
    var onMetrics = new BitSet();
    int order = 0;
    for (int at = chosen.nextSetBit(0); at >= 0; at = chosen.nextSetBit(at + 1)) {
      onMetrics.set(order++, index.isAnchoredOnMetric(at));
    }
    parts.add(new Part(index.only(chosen), deleteOf, onMetrics));
    return parts.size() - 1;
  }

  Part part(int partNumber) {
    return parts.get(partNumber);
  }
}
