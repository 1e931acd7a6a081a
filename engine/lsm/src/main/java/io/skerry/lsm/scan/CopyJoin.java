package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.OldReplicaTags;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Makes one series of its {@link Copies}: the raw ones by their {@link ReplicaChoice rank}, and
 * then those with its rollups. It serves one series at a time.
 */
final class CopyJoin {
  private final long reachNanos;
  private final ScanGuard guard;
  private final PointDecoder decoder;
  private final Margins margins;

  /** The reach is that of the {@link ReplicaChoice}. */
  CopyJoin(long reachNanos, ScanGuard guard) {
    this.reachNanos = reachNanos;
    this.guard = guard;
    decoder = new PointDecoder(guard);
    margins = new Margins(guard);
  }

  /** One copy as it is stored. */
  Parts alone(List<Stretch> copy, Selection wanted, boolean keepsVoids) {
    return decoder.partsOf(Stretch.within(copy, wanted.minNanos(), wanted.maxNanos()), keepsVoids);
  }

  /** What shows of some raw copies. */
  Parts joined(NavigableMap<Slice, List<Stretch>> copies, Selection wanted) {
    return joined(copies, wanted, false);
  }

  /** See {@link ReplicaChoice#onlyUnmarked}. */
  Parts joined(NavigableMap<Slice, List<Stretch>> copies, Selection wanted, boolean onlyUnmarked) {
    return copies.size() == 1
        ? alone(copies.firstEntry().getValue(), wanted, false)
        : chosen(copies, wanted, onlyUnmarked);
  }

  ChosenParts chosen(
      NavigableMap<Slice, List<Stretch>> copies, Selection wanted, boolean onlyUnmarked) {
    var by = new ReplicaChoice(reachNanos, wanted.use(), onlyUnmarked);
    List<List<Stretch>> bearing = new ArrayList<>(copies.values());
    if (copies.keySet().stream().anyMatch(ReplicaMarks::isClaim)) {
      // They are few among the unclaimed samples, so they need neighbours of their own.
      bearing.add(OldReplicaTags.corrections(copies, guard));
    }
    List<Parts> each = new ArrayList<>();
    for (List<Stretch> copy : bearing) {
      each.add(
          decoder.partsOf(margins.narrow(copy, by, wanted.minNanos(), wanted.maxNanos()), true));
    }
    return new ChosenParts(
        List.copyOf(copies.keySet()), each, by, wanted.minNanos(), wanted.maxNanos(), guard);
  }

  /** The ascending times of the raw samples that the buckets in a range hide. */
  long[] hiddenByBuckets(Copies copies, Selection wanted) {
    return new StoredRollups(
            copies.rollups(false), wanted.use(), Set.of(), each -> alone(each, wanted, false))
        .laterNanos(RollupMark.Column.HIDES);
  }

  /** A time within each bucket of a range that was made of rare polls. */
  LongStream doubtedBuckets(Copies copies, Selection wanted) {
    return new StoredRollups(
            copies.rollups(), wanted.use(), Set.of(), each -> decoder.partsOf(each, false))
        .doubtedNanos(wanted.minNanos(), wanted.maxNanos());
  }

  /** What shows of some raw copies, beside any neighbours that their buckets have kept. */
  Parts joinedAsNoted(Copies copies, NavigableMap<Slice, List<Stretch>> raw, Selection wanted) {
    Neighbours kept = neighbours(copies, wanted);
    return kept.leftOutOf(joined(kept.beneath(raw), wanted));
  }

  Neighbours neighbours(Copies copies, Selection wanted) {
    return Neighbours.ofWords(
        new StoredRollups(
                copies.rollups(false), wanted.use(), Set.of(), each -> decoder.partsOf(each, false))
            .wordsOfNeighbours());
  }

  /** Raw points, which a function gives for a range, and those columns of a series' rollups. */
  RolledUpParts withRollups(
      Map<RollupMark, List<Stretch>> rollups,
      Function<Selection, Parts> raw,
      Selection wanted,
      Set<RollupMark.Column> columns) {
    var stored =
        new StoredRollups(rollups, wanted.use(), columns, each -> decoder.partsOf(each, false));
    return new RolledUpParts(stored, raw, wanted, guard);
  }
}
