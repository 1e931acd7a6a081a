package io.skerry.base.cluster;

import io.skerry.base.format.Since;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every split that a cluster has begun. None is ever taken back. {@link RegionLayout} interprets
 * them.
 *
 * @param parents the regions that were split, in order; the n-th has the n-th pair of new ids
 * @param unfinished those of them whose children may not have their data yet
 * @param founders for each topic that was added for new regions, its first three log nodes
 * @param calls the latest operators' requests, by which a repeat to the next controller is known
 * @param spread over how many of the first partitions rows without partition labels go. A new
 *     cluster has all. An upgraded one has 0, which gives them partition 0, until their region is
 *     split. It then has that region's partitions, so no row changes its region
 */
public record Splits(
    List<Integer> parents,
    List<Integer> unfinished,
    List<List<String>> founders,
    List<Long> calls,
    @Since(4) long spread) {
  public static final Splits NONE = new Splits(List.of(), List.of(), List.of(), List.of(), 0);

  public static final Setting<Splits> SETTING = Setting.of("splits", Splits.class, NONE);

  public static final long ALL_PARTITIONS = 1L << 32;

  private static final int CALLS_KEPT = 64;

  /** Begins to split regions. */
  public Splits beginning(List<Integer> regions, List<List<String>> newTopics) {
    return new Splits(
        concat(parents, regions),
        concat(unfinished, regions),
        concat(founders, newTopics),
        calls,
        spread);
  }

  public Splits withSpread(long partitions) {
    return new Splits(parents, unfinished, founders, calls, spread == 0 ? partitions : spread);
  }

  public Splits withCall(long call) {
    List<Long> kept = calls.subList(Math.max(0, calls.size() + 1 - CALLS_KEPT), calls.size());
    return calls.contains(call)
        ? this
        : new Splits(parents, unfinished, founders, concat(kept, List.of(call)), spread);
  }

  public Splits finishing(Collection<Integer> regions) {
    return new Splits(
        parents,
        unfinished.stream().filter(id -> !regions.contains(id)).toList(),
        founders,
        calls,
        spread);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
