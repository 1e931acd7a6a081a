package io.skerry.lsm.scan;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.OldReplicaTags;
import io.skerry.lsm.migration.WriteContests;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One series' pieces in a scan, by the mark of their key.
 *
 * <p>Each key is a <i>copy</i> of its own, in which the last write wins. A write to one changes no
 * other. Between them a fixed rank decides: at one time a point with no mark shows before any
 * replica's, whichever was written later. So after 1 from replica a, 2 with no label, and 3 from a,
 * the series shows 2, and a's copy has 3.
 *
 * <p>A copy is a list of stretches, of which the later wins. {@linkplain RevisionMarks Revisions}
 * outrank a plain write and need no choice by timestamps, so a read puts them behind the unmarked
 * copy's stretches, lowest first. They are none of the {@link #pieces}, and take part in no
 * contest.
 */
public final class Copies {
  /** How many points are held at once where a series is only looked through. */
  public static final int WINDOW_POINTS = 1 << 12;

  /**
   * A piece of the source with this number. Later sources have later writes.
   *
   * @param ordered see {@link Source#isOrdered}
   */
  public record Piece(
      int source,
      boolean ordered,
      SourceScan scan,
      long handle,
      Slice mark,
      List<Stretch> stretches) {
    public boolean isMarked() {
      return mark.length() > 0;
    }

    public boolean isClaim() {
      return ReplicaMarks.isClaim(mark);
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final List<Piece> piecesAndRollups;
  private final Map<RollupMark, List<Stretch>> rollups = new LinkedHashMap<>();
  private final NavigableMap<Integer, List<Stretch>> revisions = new TreeMap<>();
  private final ScanGuard guard;

  /** The pieces come oldest write first. */
  Copies(List<Piece> all, ScanGuard guard) {
    piecesAndRollups = all;
    this.guard = guard;
    for (Piece piece : all) {
      RollupMark rollup =
          RollupMark.of(piece.mark.array(), piece.mark.offset(), piece.mark.length());
      int revision = RevisionMarks.of(piece.mark);
      if (rollup != null) {
        rollups.computeIfAbsent(rollup, _ -> new ArrayList<>()).addAll(piece.stretches);
      } else if (revision != RevisionMarks.PLAIN) {
        revisions.computeIfAbsent(revision, _ -> new ArrayList<>()).addAll(piece.stretches);
      } else {
        pieces.add(piece);
      }
    }
  }

  /** Whether a mark is that of a replica's samples, or of its claims. */
  public static boolean isOfReplica(Slice mark) {
    return mark.length() > 0
        && !RollupMark.ends(mark.array(), mark.offset(), mark.length())
        && RevisionMarks.of(mark) == RevisionMarks.PLAIN;
  }

  /** Those of every key, the revisions among them. */
  Stream<Piece> piecesAndRollups() {
    return piecesAndRollups.stream();
  }

  Map<RollupMark, List<Stretch>> rollups() {
    return rollups;
  }

  /** The columns of its buckets, or else those of their notes. */
  Map<RollupMark, List<Stretch>> rollups(boolean ofBuckets) {
    Map<RollupMark, List<Stretch>> some = new LinkedHashMap<>(rollups);
    some.keySet().removeIf(mark -> mark.column().isOfBucket() != ofBuckets);
    return some;
  }

  /** Only what its {@linkplain Source#isOrdered ordered} sources have. */
  public Copies ordered() {
    return new Copies(pieces.stream().filter(Piece::ordered).toList(), guard);
  }

  /** Those with raw points of no revision. */
  public List<Piece> pieces() {
    return pieces;
  }

  /** What is stored under each mark, in the order of rank. The empty one is always there. */
  public NavigableMap<Slice, List<Stretch>> stored() {
    return byMark(WriteContests.decided(pieces, true, guard));
  }

  /** The same for a delete, which must tell the samples that came late from those replaced. */
  public NavigableMap<Slice, List<Stretch>> storedWithLateSamples() {
    // An imported void may lie over a correction, and must not uncover a sample that came late to
    // it.
    boolean voidsLate = pieces.stream().anyMatch(piece -> !piece.ordered && !piece.isMarked());
    return byMark(WriteContests.decided(pieces, voidsLate, guard));
  }

  private static NavigableMap<Slice, List<Stretch>> byMark(List<Piece> pieces) {
    NavigableMap<Slice, List<Stretch>> byMark = new TreeMap<>(Slice::compare);
    byMark.put(Slice.EMPTY, new ArrayList<>());
    for (Piece piece : pieces) {
      byMark.computeIfAbsent(piece.mark, _ -> new ArrayList<>()).addAll(piece.stretches);
    }
    return byMark;
  }

  /** What is stored under each revision's mark, lowest first. */
  NavigableMap<Integer, List<Stretch>> revisions() {
    return revisions;
  }

  /**
   * What is {@link #stored}, with the points that each replica has claimed in place of its claims.
   */
  NavigableMap<Slice, List<Stretch>> unrevisedBySender() {
    return OldReplicaTags.bySender(stored(), pieces, guard);
  }

  /** The same, as a read shows it. */
  NavigableMap<Slice, List<Stretch>> bySender() {
    return revised(unrevisedBySender());
  }

  /** Lays the revisions over the unmarked one of some copies, and returns the map. */
  NavigableMap<Slice, List<Stretch>> revised(NavigableMap<Slice, List<Stretch>> copies) {
    if (!revisions.isEmpty()) {
      List<Stretch> ranked = new ArrayList<>(copies.firstEntry().getValue());
      revisions.values().forEach(ranked::addAll);
      copies.put(Slice.EMPTY, ranked);
    }
    return copies;
  }

  /**
   * One replica's copy.
   *
   * @param forImport whether its {@link Voids} must suit an import below format level 6
   */
  List<Stretch> ofReplica(Slice mark, boolean forImport) {
    NavigableMap<Slice, List<Stretch>> copies = stored();
    return forImport
        ? WriteContests.forImport(copies, mark, guard)
        : copies.getOrDefault(mark, List.of());
  }
}
