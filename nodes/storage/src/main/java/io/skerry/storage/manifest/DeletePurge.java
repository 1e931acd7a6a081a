package io.skerry.storage.manifest;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones.Tombstone;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Purges the deletes up to an id, from the oldest file on. The tombstones record how far it is.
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
    List<List<FileInfo>> groups =
        CompactionPlanner.groupsOf(
            set.files().stream()
                .filter(file -> due.stream().anyMatch(stone -> stone.covers(file)))
                .sorted(Comparator.comparingInt(FileInfo::serial))
                .toList());
    int count = Math.min(groups.size(), GROUPS_PER_STEP);
    return Optional.of(
        new DeletePurge(
            groups.subList(0, count),
            due.getLast().id(),
            serialAt(count, groups, Integer.MAX_VALUE)));
  }

  private static int serialAt(int index, List<List<FileInfo>> groups, int pastEnd) {
    return index < groups.size() ? groups.get(index).getFirst().serial() : pastEnd;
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
