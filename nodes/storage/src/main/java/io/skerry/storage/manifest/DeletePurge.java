package io.skerry.storage.manifest;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones.Tombstone;
import java.util.List;
import java.util.Optional;

/** Purges the deletes up to an id, from the oldest file on. The tombstones record how far it is. */
public record DeletePurge(List<List<FileInfo>> candidates, long throughId) implements Purge {
  public static Optional<Purge> plan(FileSet set, long purgeThrough) {
    List<Tombstone> due = set.tombstones().through(purgeThrough);
    if (due.isEmpty()) {
      return Optional.empty();
    }
    int first = due.stream().mapToInt(Tombstone::first).min().orElseThrow();
    int end = due.stream().mapToInt(Tombstone::end).max().orElseThrow();
    List<List<FileInfo>> groups = CompactionPlanner.groupsOf(set.files().subList(first, end));
    return Optional.of(
        new DeletePurge(groups.stream().limit(GROUPS_PER_STEP).toList(), due.getLast().id()));
  }

  @Override
  public FileSet finish(FileSet set, int searched, List<FileInfo> outputs) {
    int position = set.files().indexOf(candidates.get(searched - 1).getLast()) + 1;
    return new FileSet(
        set.files(), set.tombstones().purgedBefore(position, throughId), set.rules());
  }
}
