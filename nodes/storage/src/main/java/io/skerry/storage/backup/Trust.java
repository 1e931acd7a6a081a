package io.skerry.storage.backup;

import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.FileInfo;
import java.util.Set;

/**
 * Which of the copies in a target a backup may keep without reading them.
 *
 * @param files those that the backup before lists
 * @param sinceMillis when that one finished, by the target's clock
 * @param number of the backup that is being made
 */
record Trust(Set<FileInfo> files, long sinceMillis, long number) {
  static final Trust NONE = new Trust(Set.of(), 0, 0);

  /** Damage that no listing shows is found within this many backups. */
  private static final int TURNS = 7;

  boolean covers(FileInfo file, ObjectStore.Listed copy) {
    return files.contains(file)
        && copy.modifiedMillis() <= sinceMillis
        && Math.floorMod(file.name().hashCode() + number, TURNS) != 0;
  }
}
