package io.skerry.lsm;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The files that one flush or merge wrote into one window or none. They are merged again together
 * or not at all.
 *
 * @param indexBytes the largest index, since a merge has the files open in turn
 * @param medianNanos that of the file with the most points
 * @param day the number of the day that has that time
 */
record Group(
    List<FileInfo> files,
    long bytes,
    long indexBytes,
    long points,
    long series,
    long medianNanos,
    long day,
    boolean provisional,
    int lapsesBefore) {
  /** A merge takes up to this multiple of the heap limit, which bounds its time. */
  private static final int INPUT_FACTOR = 12;

  /** A decoded index takes about six times its stored size, and those open get half the heap. */
  private static final int INDEXES_DIVISOR = 12;

  static List<Group> allOf(List<FileInfo> files, LsmSettings settings) {
    return CompactionPlanner.groupsOf(files).stream().map(parts -> of(parts, settings)).toList();
  }

  private static Group of(List<FileInfo> parts, LsmSettings settings) {
    FileInfo largest = Collections.max(parts, Comparator.comparingLong(FileInfo::points));
    return new Group(
        parts,
        parts.stream().mapToLong(FileInfo::bytes).sum(),
        parts.stream().mapToLong(FileInfo::indexBytes).max().orElseThrow(),
        parts.stream().mapToLong(FileInfo::points).sum(),
        parts.stream().mapToLong(FileInfo::series).sum(),
        largest.medianNanos(),
        Math.floorDiv(largest.medianNanos(), settings.day().toNanos()),
        largest.provisional(),
        largest.lapsesBefore());
  }

  static List<FileInfo> filesOf(List<Group> groups) {
    return groups.stream().flatMap(group -> group.files.stream()).toList();
  }

  /** Whether one merge may take groups with these sums. */
  static boolean fit(long bytes, long indexBytes, long heapBytes) {
    return bytes / INPUT_FACTOR <= heapBytes && indexBytes <= heapBytes / INDEXES_DIVISOR;
  }
}
