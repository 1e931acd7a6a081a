package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.lsm.migration.WriteContests;
import io.skerry.series.retention.Deletion;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A region's deletes whose points may still be in its files. A delete is recorded once every
 * earlier write is in a file, so it covers the {@linkplain FileInfo#serial serials} up to then, and
 * later writes to the same points are untouched.
 *
 * @param appliedThrough the id of the latest delete, kept after its tombstone is gone so that no
 *     delete is applied twice
 * @param rankedFrom one more than the first serial that holds writes of format level 6, or zero
 *     before there is any. Files of lower serials are <i>ordered</i>: a write to one key may have
 *     taken a point of another, as a delete does. See {@link WriteContests}
 */
public record Tombstones(
    long appliedThrough,
    List<Tombstone> list,
    @Since(feature = Feature.FIXED_RANK) int rankedFrom) {
  public static final Tombstones NONE = new Tombstones(0, List.of(), 0);

  /**
   * One delete, and the serials of the files that it applies to.
   *
   * @param first the files of lower serials have been purged
   * @param end files of this serial or a higher one hold later writes. A merge that put earlier
   *     writes among those has applied the delete.
   */
  public record Tombstone(long id, Deletion deletion, int first, int end) {
    /** Whether the file may hold points that were written before the delete. */
    public boolean covers(FileInfo file) {
      return first <= file.serial() && file.serial() < end && id > file.purgedThrough();
    }

    private Tombstone covering(int newFirst, int newEnd) {
      return new Tombstone(id, deletion, newFirst, newEnd);
    }
  }

  /** Adds a delete that covers the serials before {@code end}, which is all that there are. */
  public Tombstones with(long id, Deletion deletion, int end) {
    Invariant.check(id > appliedThrough, "deletes are applied once, in order");
    Stream<Tombstone> added =
        end == 0 ? Stream.of() : Stream.of(new Tombstone(id, deletion, 0, end));
    return new Tombstones(id, Stream.concat(list.stream(), added).toList(), rankedFrom);
  }

  public boolean isOrdered(FileInfo file) {
    return rankedFrom == 0 || file.serial() < rankedFrom - 1;
  }

  /** Whether all writes from now on are ranked. */
  public boolean hasRanked() {
    return rankedFrom > 0;
  }

  /** Notes that this serial holds ranked writes, unless an earlier one does. */
  public Tombstones rankingFrom(int serial) {
    return hasRanked() ? this : new Tombstones(appliedThrough, list, serial + 1);
  }

  /** Notes that no file is ordered any more. */
  public Tombstones allRanked() {
    return new Tombstones(appliedThrough, list, 1);
  }

  /** Without those that cover none of a region's files. */
  public Tombstones covering(List<FileInfo> files) {
    return new Tombstones(
        appliedThrough,
        list.stream().filter(stone -> files.stream().anyMatch(stone::covers)).toList(),
        rankedFrom);
  }

  /** For files in order of serial, each of which is about to get its position as its serial. */
  public Tombstones byPositionIn(List<FileInfo> files) {
    return map(
        stone -> stone.covering(countBefore(stone.first, files), countBefore(stone.end, files)));
  }

  private static int countBefore(int serial, List<FileInfo> files) {
    return (int) files.stream().takeWhile(file -> file.serial() < serial).count();
  }

  /** Notes that the files before a serial hold nothing of the deletes up to an id. */
  public Tombstones purgedBefore(int serial, long throughId) {
    return map(
        stone ->
            stone.id <= throughId
                ? stone.covering(Math.max(stone.first, serial), stone.end)
                : stone);
  }

  /** Those of the deletes up to an id. */
  public List<Tombstone> through(long id) {
    return list.stream().filter(stone -> stone.id <= id).toList();
  }

  private Tombstones map(UnaryOperator<Tombstone> change) {
    return new Tombstones(
        appliedThrough,
        list.stream().map(change).filter(stone -> stone.first < stone.end).toList(),
        rankedFrom);
  }
}
