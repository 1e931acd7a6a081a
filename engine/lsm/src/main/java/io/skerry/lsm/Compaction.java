package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.lsm.migration.MergeVoids;
import io.skerry.lsm.migration.Overwritten;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.TakenPoints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A plan to replace files with their merge.
 *
 * @param inputs neighbours in a region's list of files, oldest first. Merging across a file that is
 *     left out could lift an old value over that file's correction of it.
 * @param retainFromNanos earlier points are dropped
 * @param erasures what else is dropped, for each input
 * @param purgedThrough the id of the latest delete that those apply
 * @param settlesInto if present, the inputs are the oldest recent files, and their points go to
 *     these windows
 * @param voids for what earlier format levels stored of HA pairs
 */
public record Compaction(
    List<FileInfo> inputs,
    long retainFromNanos,
    Coding coding,
    List<Erasure> erasures,
    long purgedThrough,
    Optional<Months> settlesInto,
    MergeVoids voids) {
  private static final int TOGETHER_MAX = 64;

  /** How much CPU the output's size is worth. */
  public enum Coding {
    /** For files that a later merge will replace. */
    QUICK,
    /** For files that stay because they are large. All points of a busy region come this way. */
    THRIFTY,
    /** For the end of a day or month, which comes once however fast a region is written. */
    DENSE
  }

  public Compaction {
    inputs = List.copyOf(inputs);
    Invariant.check(erasures.size() == inputs.size(), "each input has an erasure");
    Optional<FileInfo.Span> window =
        settlesInto.isPresent() ? Optional.empty() : inputs.getFirst().window();
    Invariant.check(
        inputs.stream().allMatch(input -> input.window().equals(window)),
        "the inputs are recent, or of one window");
  }

  public Compaction(List<FileInfo> inputs, long retainFromNanos, Coding coding) {
    this(
        inputs,
        retainFromNanos,
        coding,
        Collections.nCopies(inputs.size(), Erasure.NONE),
        0,
        Optional.empty(),
        MergeVoids.AmongInputs.RANKED);
  }

  Compaction settlingInto(Months months) {
    return new Compaction(
        inputs, retainFromNanos, coding, erasures, purgedThrough, Optional.of(months), voids);
  }

  /** The same merge, which also keeps the expired points from a time on. */
  Compaction retainingFrom(long nanos) {
    return new Compaction(
        inputs,
        Math.min(retainFromNanos, nanos),
        coding,
        erasures,
        purgedThrough,
        settlesInto,
        voids);
  }

  /** The same merge, of some of a region's files, without the points that are gone from them. */
  public Compaction erasing(Erasures ofRegion) {
    List<Erasure> each =
        inputs.stream().map(input -> ofRegion.of(input, Long.MIN_VALUE, Long.MAX_VALUE)).toList();
    return new Compaction(
        inputs,
        retainFromNanos,
        coding,
        each,
        ofRegion.lastDelete(),
        settlesInto,
        MergeVoids.AmongInputs.of(inputs, ofRegion.tombstones()));
  }

  /** The same merge, without some more points. */
  Compaction without(TakenPoints taken) {
    List<Erasure> each = erasures.stream().map(erasure -> erasure.and(taken)).toList();
    return new Compaction(inputs, retainFromNanos, coding, each, purgedThrough, settlesInto, voids);
  }

  /** The same merge, with voids in place of these points of each input. */
  public Compaction voiding(List<Overwritten> losers) {
    return new Compaction(
        inputs, retainFromNanos, coding, erasures, purgedThrough, settlesInto, (_, _) -> losers);
  }

  /** Gives one of its outputs what that takes over from the inputs. */
  FileInfo place(FileInfo output, Optional<FileInfo.Span> window) {
    int serial = inputs.stream().mapToInt(FileInfo::serial).max().orElseThrow();
    long table = inputs.getFirst().table();
    return output
        .placed(serial, purgedThrough, window)
        .withTable(inputs.stream().allMatch(input -> input.table() == table) ? table : 0);
  }

  /**
   * Whether one more may share a manifest with these. A move loses them all, and other regions wait
   * meanwhile.
   */
  public static boolean leaveRoom(List<Compaction> compactions, LsmSettings settings) {
    return compactions.size() < TOGETHER_MAX
        && inputsOf(compactions).stream().mapToLong(FileInfo::bytes).sum()
            < settings.mergeHeapBytes();
  }

  public static List<FileInfo> inputsOf(List<Compaction> compactions) {
    return compactions.stream().flatMap(each -> each.inputs().stream()).toList();
  }

  /** The {@link FileInfo#lapsesBefore} of its outputs. */
  public int lapsesBefore() {
    return inputs.stream().mapToInt(FileInfo::lapsesBefore).max().orElseThrow();
  }

  /**
   * The region's files with the outputs in the inputs' place, or on top of their windows. Flushes
   * may have added to the end.
   */
  public List<FileInfo> applyTo(List<FileInfo> files, List<FileInfo> outputs) {
    int first = Collections.indexOfSubList(files, inputs);
    Invariant.check(first >= 0, "a compaction's inputs are neighbours in the manifest");
    List<FileInfo> result = new ArrayList<>(files.subList(0, first));
    result.addAll(outputs);
    result.addAll(files.subList(first + inputs.size(), files.size()));
    if (settlesInto.isPresent()) {
      Invariant.check(
          first == 0 || files.get(first - 1).isSettled(), "the oldest recent files settle first");
      result
          .subList(0, first + outputs.size())
          .sort(Comparator.comparingLong(file -> file.window().orElseThrow().minNanos()));
    }
    return List.copyOf(result);
  }
}
