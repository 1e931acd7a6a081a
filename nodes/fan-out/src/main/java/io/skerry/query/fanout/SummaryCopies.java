package io.skerry.query.fanout;

import static io.skerry.query.fanout.RegionFilters.REGIONS;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.Sought;
import io.skerry.query.protocol.SummaryUpdate;
import io.skerry.query.protocol.SummaryUpdate.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A gateway's copies of the regions' summaries, so that a read asks only nodes that may have a
 * match. Reads fetch them, as they ask a region whose copy is missing or behind.
 *
 * <p>A copy rules a region out only if the log has confirmed, since the read began, that the region
 * has committed no key beyond it. So it misses nothing that another gateway has acknowledged.
 */
final class SummaryCopies {
  /** Enough for some 20,000 keys. A filter with more has to ask its region more often. */
  private static final int BITS_PER_REGION_MAX = 1 << 18;

  /** The copies for a run of region ids. */
  private final class Block {
    final RegionFilters filters = new RegionFilters(bitsPerRegion);
    final long[] epochs = new long[REGIONS];
    final long[] tables = new long[REGIONS];
    final int[] counts = new int[REGIONS];
    final long[] sequences = new long[REGIONS];
    final long[] describedAfterNanos = new long[REGIONS];

    Position position(int region) {
      int place = region % REGIONS;
      return new Position(region, epochs[place], tables[place], counts[place]);
    }

    boolean isCurrent(int region, long round) {
      int place = region % REGIONS;
      return epochs[place] != 0
          && confirmations.showsOnlyRoutineAfter(round, region, epochs[place], sequences[place]);
    }

    /** Updates may come late, twice or out of order, and each is true as of its own sequence. */
    void apply(SummaryUpdate update) {
      Position to = update.to();
      Position held = position(to.region());
      int place = to.region() % REGIONS;
      int kept = held.isInTableOf(to) ? held.count() : 0;
      if (update.from() > kept || to.count() < kept) {
        return;
      } else if (kept < held.count()) {
        filters.clear(place);
      }
      filters.add(place, update.hashes());
      epochs[place] = to.epoch();
      tables[place] = to.table();
      counts[place] = to.count();
      sequences[place] = update.sequence();
      describedAfterNanos[place] = update.describedAfterNanos();
    }

    long mayHave(List<Sought> sought) {
      long places = 0;
      for (Sought one : sought) {
        places |= filters.mayHave(one.labels());
      }
      return places;
    }
  }

  private final ReadIndexRounds confirmations;

  private final Metrics.Gauge bytesGauge;
  private final int bitsPerRegion;
  private final long blocksMax;
  private final Map<Integer, Block> blocks = new HashMap<>();

  /** Half of {@code bytesMax} is left for regions that splits add. Further ones get no copy. */
  SummaryCopies(NodeContext context, ReadIndexRounds confirmations, long bytesMax) {
    this.confirmations = confirmations;

    long words = bytesMax / Long.BYTES;
    int firstBlocks = Math.ceilDiv(context.cluster().regions(), REGIONS);
    bitsPerRegion = Math.clamp(words / 2 / firstBlocks, 1, BITS_PER_REGION_MAX);
    blocksMax = words / bitsPerRegion;
    bytesGauge =
        context
            .metrics()
            .gauge("skerry_gateway_region_labels_bytes", "Copies of regions' summaries");
  }

  /** Those of the regions that a read of that round has to ask. */
  int[] mayMatch(int[] regions, List<Sought> sought, long round) {
    if (!serve(sought, round)) {
      return regions;
    }
    long minNanos = sought.stream().mapToLong(Sought::minNanos).min().orElseThrow();
    int[] kept = new int[regions.length];
    int count = 0;
    for (int i = 0; i < regions.length; ) {
      int number = regions[i] / REGIONS;
      Block block = blocks.get(number);
      long matching = block == null ? 0 : block.mayHave(sought);
      for (; i < regions.length && regions[i] / REGIONS == number; i++) {
        int place = regions[i] % REGIONS;
        if (block == null
            || (matching >>> place & 1) != 0
            || Sought.reaches(minNanos, block.describedAfterNanos[place])
            || !block.isCurrent(regions[i], round)) {
          kept[count++] = regions[i];
        }
      }
    }
    return Arrays.copyOf(kept, count);
  }

  /** How far the copies reach, for those of the regions that a node should bring up to date. */
  List<Position> behind(int[] regions, List<Sought> sought, long round) {
    if (!serve(sought, round)) {
      return List.of();
    }
    List<Position> behind = new ArrayList<>();
    for (int region : regions) {
      Block block =
          blocks.computeIfAbsent(
              region / REGIONS, _ -> blocks.size() < blocksMax ? new Block() : null);
      if (block != null && !block.isCurrent(region, round)) {
        behind.add(block.position(region));
      }
    }
    bytesGauge.set((double) blocks.size() * bitsPerRegion * Long.BYTES);
    return behind;
  }

  void apply(SummaryUpdate update) {
    Block block = blocks.get(update.to().region() / REGIONS);
    if (block != null) {
      block.apply(update);
    }
  }

  private boolean serve(List<Sought> sought, long round) {
    return round != ReadIndexRounds.NO_ROUND && !sought.isEmpty();
  }
}
