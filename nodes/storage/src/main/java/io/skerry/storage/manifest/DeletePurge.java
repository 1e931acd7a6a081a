package io.skerry.storage.manifest;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones.Tombstone;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Purges the deletes up to an id, from the oldest file on. The tombstones record how far it has
 * searched, and each rewritten file that it is clean.
 *
 * @param laterSerial the lowest of the files that are left for later steps
 */
public record DeletePurge(List<List<FileInfo>> candidates, long throughId, int laterSerial)
    implements Purge {
  /** A region carries this many tombstones, or one for each file, before it purges unasked. */
  private static final int TOMBSTONES_CARRIED = 256;

  public static Optional<Purge> plan(FileSet set, long purgeThrough) {
    List<Tombstone> due = set.tombstones().through(Math.max(purgeThrough, dueUnasked(set)));
    if (due.isEmpty()) {
      return Optional.empty();
    }
    List<List<FileInfo>> units =
        CompactionPlanner.unitsOf(set.files())
            .filter(
                unit ->
                    unit.stream()
                        .anyMatch(file -> due.stream().anyMatch(stone -> stone.covers(file))))
            .sorted(Comparator.comparingInt(unit -> unit.getFirst().serial()))
            .toList();
    int count = Math.min(units.size(), CANDIDATES_PER_STEP);
    // Only a whole serial can be noted as searched.
    while (serialAt(count, units, -1) == units.get(count - 1).getFirst().serial()) {
      count++;
    }
    return Optional.of(
        new DeletePurge(
            units.subList(0, count),
            due.getLast().id(),
            serialAt(count, units, Integer.MAX_VALUE)));
  }

  private static int serialAt(int index, List<List<FileInfo>> units, int pastEnd) {
    return index < units.size() ? units.get(index).getFirst().serial() : pastEnd;
  }

  /**
   * Every manifest repeats the tombstones, so they must not outgrow its list of files. A purge that
   * is under way keeps its id, since a later tombstone would send it back to the first file.
   */
  private static long dueUnasked(FileSet set) {
    List<Tombstone> all = set.tombstones().list();
    return all.reversed().stream()
        .filter(stone -> stone.first() > 0)
        .mapToLong(Tombstone::id)
        .findFirst()
        .orElse(
            all.size() > Math.max(TOMBSTONES_CARRIED, set.files().size()) ? all.getLast().id() : 0);
  }

  @Override
  public FileSet finish(FileSet set, int searched, List<FileInfo> outputs) {
    int serial = serialAt(searched, candidates, laterSerial);
    return set.with(set.tombstones().purgedBefore(serial, throughId).covering(set.files()));
  }
}
