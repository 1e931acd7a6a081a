package io.skerry.storage.manifest;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Deletion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A region's files, with what is still to be purged from them. A region that takes over another's
 * files must take the whole set.
 *
 * @param files the settled ones by window and serial, and then the recent ones by serial. Of two
 *     values for one point, that of the later file wins
 * @param nextSerial the {@link FileInfo#serial} for the next flush. It is zero below format level
 *     4, where a file's serial is its position and so changes with the list.
 */
public record FileSet(
    List<FileInfo> files, Tombstones tombstones, RulePurge.Progress rules, int nextSerial) {
  /** Files with their positions as serials, and tombstones that go by those. */
  static FileSet byPosition(List<FileInfo> files, Tombstones tombstones, RulePurge.Progress rules) {
    return new FileSet(
        IntStream.range(0, files.size()).mapToObj(at -> files.get(at).withSerial(at)).toList(),
        tombstones,
        rules,
        0);
  }

  /** The same set, whose serials stay as they are from now on. */
  public FileSet withLastingSerials() {
    return new FileSet(files, tombstones, rules, serialsEnd());
  }

  /** Every file's serial is lower. */
  public int serialsEnd() {
    return nextSerial == 0 ? files.size() : nextSerial;
  }

  public FileSet withFlushed(FileInfo file) {
    List<FileInfo> more = new ArrayList<>(files);
    more.add(file.withSerial(serialsEnd()));
    return new FileSet(
        List.copyOf(more),
        tombstones,
        rules,
        nextSerial == 0 ? 0 : Math.incrementExact(nextSerial));
  }

  /** See {@link Tombstones#rankingFrom}. */
  public FileSet rankingLaterFiles() {
    return with(tombstones.rankingFrom(serialsEnd()));
  }

  /** See {@link Tombstones#allRanked}. */
  public FileSet allRanked() {
    return with(tombstones.allRanked());
  }

  /** Adds a delete that covers the files with serials before {@code end}. */
  public FileSet withDelete(long id, Deletion deletion, int end) {
    boolean coversAny = files.stream().anyMatch(file -> file.serial() < end);
    return with(tombstones.with(id, deletion, coversAny ? end : 0));
  }

  FileSet with(Tombstones others) {
    return new FileSet(files, others, rules, nextSerial);
  }

  FileSet with(RulePurge.Progress progress) {
    return new FileSet(files, tombstones, progress, nextSerial);
  }

  /** After compactions of different files, each of which has its list of outputs. */
  public FileSet replace(List<Compaction> compactions, List<List<FileInfo>> outputs) {
    List<FileInfo> merged = files;
    for (int at = 0; at < compactions.size(); at++) {
      merged = compactions.get(at).applyTo(merged, outputs.get(at));
    }
    return listing(merged);
  }

  public FileSet without(List<FileInfo> dropped) {
    Set<FileInfo> gone = Set.copyOf(dropped);
    return listing(files.stream().filter(file -> !gone.contains(file)).toList());
  }

  private FileSet listing(List<FileInfo> others) {
    return nextSerial == 0
        ? byPosition(others, tombstones.byPositionIn(others), rules)
        : new FileSet(others, tombstones.covering(others), rules, nextSerial);
  }
}
