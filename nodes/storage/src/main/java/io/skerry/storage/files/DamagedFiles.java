package io.skerry.storage.files;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A region's files that a rewrite has found damaged or missing, which merges go around. */
final class DamagedFiles {
  /** After this a file is tried again, since an operator may have put a good copy in its place. */
  private static final Duration MEMORY = Duration.ofHours(1);

  private final Map<String, Long> foundNanos = new HashMap<>();

  /** Takes in the failure of a read, which names its file. One that may pass counts for nothing. */
  void onFailure(List<FileInfo> files, Exception failure, long nowNanos) {
    if (FileCheck.isDamage(failure)) {
      files.stream()
          .map(FileInfo::name)
          .filter(String.valueOf(failure.getMessage())::contains)
          .forEach(name -> foundNanos.put(name, nowNanos));
    }
  }

  /** The runs of neighbours between them, oldest first. */
  List<List<FileInfo>> soundRuns(List<FileInfo> files, long nowNanos) {
    foundNanos.values().removeIf(found -> nowNanos - found > MEMORY.toNanos());
    List<List<FileInfo>> runs = new ArrayList<>();
    int first = 0;
    int end = 0;
    for (List<FileInfo> group : CompactionPlanner.groupsOf(files)) {
      if (group.stream().anyMatch(file -> foundNanos.containsKey(file.name()))) {
        runs.add(files.subList(first, end));
        first = end + group.size();
      }
      end += group.size();
    }
    runs.add(files.subList(first, end));
    return runs;
  }

  String hindrance(List<FileInfo> files) {
    return files.stream()
        .map(FileInfo::name)
        .filter(foundNanos::containsKey)
        .findFirst()
        .map(name -> " (" + name + " is damaged or missing)")
        .orElse("");
  }
}
