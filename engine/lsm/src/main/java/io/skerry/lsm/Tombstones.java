package io.skerry.lsm;

import io.skerry.base.Invariant;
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
 */
public record Tombstones(long appliedThrough, List<Tombstone> list) {
  public static final Tombstones NONE = new Tombstones(0, List.of());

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
    return new Tombstones(id, Stream.concat(list.stream(), added).toList());
  }

  /** Without those that cover none of a region's files. */
  public Tombstones covering(List<FileInfo> files) {
    return new Tombstones(
        appliedThrough,
        list.stream().filter(stone -> files.stream().anyMatch(stone::covers)).toList());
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
        list.stream().map(change).filter(stone -> stone.first < stone.end).toList());
  }
}
