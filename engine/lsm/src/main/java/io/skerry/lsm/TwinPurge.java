package io.skerry.lsm;

import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.lsm.scan.BuriedTwins;
import io.skerry.lsm.scan.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Where to look for {@link BuriedTwins}. That must be done before a delete's tombstone goes, since
 * nothing else says where they are.
 *
 * @param files a region's, from the oldest on
 */
public record TwinPurge(List<FileInfo> files, List<Tombstone> deletes) {
  public static final TwinPurge NONE = new TwinPurge(List.of(), List.of());

  /**
   * The oldest group that has twins. If that is all that a tombstone covers, its rewrite may leave
   * no file, which ends the tombstone. So the next group, where the voids then are, goes with it.
   */
  List<FileInfo> nextInputs(OpenFiles opener) {
    Set<String> names = find(opener).keySet();
    List<FileInfo> inputs = new ArrayList<>();
    for (List<FileInfo> group : CompactionPlanner.groupsOf(files)) {
      boolean hasTwins = group.stream().map(FileInfo::name).anyMatch(names::contains);
      if (hasTwins && (inputs.isEmpty() || isAllThatATombstoneCovers(inputs))) {
        inputs.addAll(group);
      } else if (!inputs.isEmpty()) {
        break;
      }
    }
    return inputs;
  }

  private boolean isAllThatATombstoneCovers(List<FileInfo> inputs) {
    return deletes.stream().anyMatch(stone -> files.subList(0, stone.end()).equals(inputs));
  }

  /** Blocks. */
  Map<String, BuriedTwins> find(OpenFiles opener) {
    return BuriedTwins.beside(
        deletes.stream()
            // A purge begins with the twins.
            .filter(stone -> stone.first() == 0)
            .flatMap(stone -> stone.deletion().compile().stream())
            .toList(),
        selection -> {
          SequencedMap<String, Source> sources = new LinkedHashMap<>();
          files.stream()
              .filter(file -> file.overlaps(selection.minNanos(), selection.maxNanos()))
              .forEach(file -> sources.put(file.name(), opener.source(file)));
          return sources;
        });
  }
}
