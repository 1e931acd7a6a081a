package io.skerry.lsm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Says which files rules and panels are about to read, for all that fetch or copy files unasked:
 * readers, heirs, moves' targets and followers.
 */
final class RecentFiles {
  /** How far back some readers look, and how much of one region is worth having ready for them. */
  private record Reach(Duration range, long bytesMax) {}

  /**
   * PromQL's look-back or the usual range of a rule, from a time that is up to a minute ago. A
   * merge can put half an hour into one of those files.
   */
  private static final Reach RULES = new Reach(Duration.ofMinutes(6), 128 << 20);

  private static final Reach PANELS = new Reach(Duration.ofHours(1), 16 << 20);

  private final LongSupplier wallMillis;

  RecentFiles(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Whether readers will soon read all over it. */
  boolean isYoung(FileInfo file) {
    return file.provisional() && isIn(PANELS, file);
  }

  /** As many of a region's as there is {@code room} for together. */
  List<FileInfo> forRules(List<FileInfo> files, List<Volume> volumes, LongPredicate room) {
    return choose(List.of(RULES), files, volumes, _ -> true, room);
  }

  /** Of a region's {@code eligible} files, those for rules and then those for panels. */
  List<FileInfo> forRulesAndPanels(
      List<FileInfo> files, List<Volume> volumes, Predicate<FileInfo> eligible) {
    return choose(List.of(RULES, PANELS), files, volumes, eligible, _ -> true);
  }

  private List<FileInfo> choose(
      List<Reach> reaches,
      List<FileInfo> files,
      List<Volume> volumes,
      Predicate<FileInfo> eligible,
      LongPredicate room) {
    SequencedSet<FileInfo> chosen = new LinkedHashSet<>();
    long bytes = 0;
    for (Reach reach : reaches) {
      for (FileInfo file : neededBy(reach, files, volumes)) {
        long more = bytes + file.bytes();
        if (more <= reach.bytesMax && room.test(more) && eligible.test(file) && chosen.add(file)) {
          bytes = more;
        }
      }
    }
    return List.copyOf(chosen);
  }

  /**
   * The objects that such a read may need, those that it most surely does first. A settled file is
   * among them if it has a forecast, say, and its volume tells whether it is needed.
   */
  private List<FileInfo> neededBy(Reach reach, List<FileInfo> files, List<Volume> volumes) {
    List<FileInfo> recent = files.reversed().stream().filter(file -> isIn(reach, file)).toList();
    Set<String> names = recent.stream().map(FileInfo::name).collect(Collectors.toSet());
    List<FileInfo> found = new ArrayList<>();
    recent.stream().filter(FileInfo::provisional).forEach(found::add);
    volumes.stream()
        .filter(volume -> volume.files().stream().anyMatch(names::contains))
        .forEach(volume -> found.add(volume.object()));
    recent.stream().filter(file -> !file.provisional()).forEach(found::add);
    return found;
  }

  private boolean isIn(Reach reach, FileInfo file) {
    return TimeUnit.NANOSECONDS.toMillis(file.maxNanos())
        >= wallMillis.getAsLong() - reach.range.toMillis();
  }
}
