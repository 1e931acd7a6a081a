package io.skerry.lsm.migration;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Stores the outcome of all of a region's {@link WriteContests} as voids, once no more ordered
 * writes can come. No answer changes, and the files then read the same by the fixed rank alone. It
 * reads each file's index, and rewrites only those that have a loser.
 *
 * @param opener gives some files as reads see them
 */
public record ContestSettlement(
    List<FileInfo> files,
    Function<List<FileInfo>, List<Supplier<Source>>> opener,
    Erasures erasures) {
  /** Cuts runs of neighbours, so that no merge takes both ordered and ranked files. */
  public static List<List<FileInfo>> apart(List<List<FileInfo>> runs, Tombstones tombstones) {
    List<List<FileInfo>> cut = new ArrayList<>();
    for (List<FileInfo> run : runs) {
      int first = 0;
      for (int at = 1; at < run.size(); at++) {
        if (tombstones.isOrdered(run.get(at)) != tombstones.isOrdered(run.get(at - 1))) {
          cut.add(run.subList(first, at));
          first = at;
        }
      }
      cut.add(run.subList(first, run.size()));
    }
    return cut;
  }

  /** Blocks. */
  public List<Compaction> rewrites(long heapBytes) {
    List<FileInfo> ordered = files.stream().filter(erasures.tombstones()::isOrdered).toList();
    List<FileInfo> ofPairs = ordered.stream().filter(this::hasReplicas).toList();
    List<FileInfo> contesting =
        ordered.stream()
            .filter(
                file ->
                    ofPairs.stream()
                        .anyMatch(each -> file.overlaps(each.minNanos(), each.maxNanos())))
            .toList();
    List<Overwritten> found = Overwritten.inAll(opener.apply(contesting), heapBytes);
    Map<FileInfo, Overwritten> losers = new HashMap<>();
    for (int at = 0; at < found.size(); at++) {
      if (!found.get(at).isEmpty()) {
        losers.put(contesting.get(at), found.get(at));
      }
    }
    return CompactionPlanner.unitsOf(ordered)
        .filter(unit -> unit.stream().anyMatch(losers::containsKey))
        .map(
            unit ->
                new Compaction(unit, Long.MIN_VALUE, Compaction.Coding.THRIFTY)
                    .erasing(erasures)
                    .voiding(
                        unit.stream()
                            .map(file -> losers.getOrDefault(file, Overwritten.NONE))
                            .toList()))
        .toList();
  }

  private boolean hasReplicas(FileInfo file) {
    return SeriesCursors.hasMark(opener.apply(List.of(file)).getFirst().get(), Copies::isOfReplica);
  }
}
