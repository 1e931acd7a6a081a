package io.skerry.storage.manifest;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones.Tombstone;
import java.util.List;
import java.util.Optional;

/** Purges the deletes up to an id, from the oldest file on. The tombstones record how far it is. */
public record DeletePurge(List<List<FileInfo>> candidates, long throughId) implements Purge {
  /** A region carries this many tombstones, or one for each file, before it purges unasked. */
  private static final int TOMBSTONES_CARRIED = 256;

  public static Optional<Purge> plan(FileSet set, long purgeThrough) {
    List<Tombstone> due = set.tombstones().through(Math.max(purgeThrough, dueUnasked(set)));
    if (due.isEmpty()) {
      return Optional.empty();
    }
    int first = due.stream().mapToInt(Tombstone::first).min().orElseThrow();
    int end = due.stream().mapToInt(Tombstone::end).max().orElseThrow();
    List<List<FileInfo>> groups = CompactionPlanner.groupsOf(set.files().subList(first, end));
    return Optional.of(
        new DeletePurge(groups.stream().limit(GROUPS_PER_STEP).toList(), due.getLast().id()));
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
    int position = set.files().indexOf(candidates.get(searched - 1).getLast()) + 1;
    return new FileSet(
        set.files(), set.tombstones().purgedBefore(position, throughId), set.rules());
  }
}
