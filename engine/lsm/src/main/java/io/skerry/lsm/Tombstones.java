package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.series.retention.Deletion;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A region's deletes whose points may still be in its files. They go with one list of files, oldest
 * first. A delete is recorded once every earlier write is in a file, so it covers a prefix of the
 * list, and later writes to the same points are untouched.
 *
 * @param appliedThrough the id of the latest delete, kept after its tombstone is gone so that no
 *     delete is applied twice
 */
public record Tombstones(long appliedThrough, List<Tombstone> list) {
  public static final Tombstones NONE = new Tombstones(0, List.of());

  /**
   * One delete, and the positions of the files that it applies to.
   *
   * @param first the files before this one have been purged
   * @param end the files from this one on hold later writes
   */
  public record Tombstone(long id, Deletion deletion, int first, int end) {
    boolean covers(int position) {
      return first <= position && position < end;
    }

    private Tombstone covering(int newFirst, int newEnd) {
      return new Tombstone(id, deletion, newFirst, newEnd);
    }
  }

  /** Adds a delete that covers this many files, which is all that there are. */
  public Tombstones with(long id, Deletion deletion, int files) {
    Invariant.check(id > appliedThrough, "deletes are applied once, in order");
    Stream<Tombstone> added =
        files == 0 ? Stream.of() : Stream.of(new Tombstone(id, deletion, 0, files));
    return new Tombstones(id, Stream.concat(list.stream(), added).toList());
  }

  /**
   * Follows a change of the list, in which the files from {@code first} up to {@code end} gave way
   * to {@code count} others. A tombstone that covered only some of the old files is older than
   * their merge, which has applied it, and must not cover the newer points in its outputs.
   */
  public Tombstones afterReplacing(int first, int end, int count) {
    int growth = count - (end - first);
    return map(
        stone ->
            stone.covering(
                stone.first <= first ? stone.first : Math.max(stone.first, end) + growth,
                stone.end >= end ? stone.end + growth : Math.min(stone.end, first)));
  }

  /** Notes that the files before a position hold nothing of the deletes up to an id. */
  public Tombstones purgedBefore(int position, long throughId) {
    return map(
        stone ->
            stone.id <= throughId
                ? stone.covering(Math.max(stone.first, position), stone.end)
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
