package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.rows.Spellings;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.services.Services;
import io.skerry.write.PartEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a region that are applied, and that its checkpoint does not cover.
 *
 * <p>They lie end to end: first the frozen ones, oldest first, and then the live ones. With a
 * checkpoint at 10, entries frozen at 14 and 19, and 23 applied, the live buffer has 20 to 23.
 */
public final class RegionBuffers {
  private final Services services;
  private final RegionTable table;
  private final List<FrozenEntries> frozen = new ArrayList<>();
  private @Nullable Buffer live;
  private long frozenThrough;
  private long frozenBytes;
  private long applied;
  private long liveSinceNanos;

  /**
   * Whether an entry so far was {@linkplain PartEntry#isRanked ranked}. No buffer has both kinds.
   */
  private boolean ranked;

  RegionBuffers(Services services, RegionTable table) {
    this.services = services;
    this.table = table;
  }

  long applied() {
    return applied;
  }

  /** The last entry that is in files or frozen. */
  public long frozenThrough() {
    return frozenThrough;
  }

  /** Oldest first. */
  public List<FrozenEntries> frozen() {
    return frozen;
  }

  /** The one that takes rows; null if none has come since the last freeze. */
  public @Nullable Buffer live() {
    return live;
  }

  public long liveBytes() {
    return table.definitionBytes() + (live == null ? 0 : live.bytes());
  }

  long bytes() {
    return liveBytes() + frozenBytes;
  }

  /** The part of the {@link #liveBytes} that further writes fill before they take more. */
  public long spareBytes() {
    return live == null ? 0 : live.spareBytes();
  }

  public boolean hasLiveEntries() {
    return applied > frozenThrough;
  }

  /** When the oldest live entry was applied. */
  public long liveSinceNanos() {
    return liveSinceNanos;
  }

  /** Every buffer, oldest first. */
  public List<Buffer> all() {
    List<Buffer> buffers = new ArrayList<>();
    for (FrozenEntries entries : frozen) {
      if (entries.buffer() != null) {
        buffers.add(entries.buffer());
      }
    }
    if (live != null) {
      buffers.add(live);
    }
    return buffers;
  }

  /** What {@link #all} have now. */
  List<BufferSnapshot> rows() {
    List<BufferSnapshot> rows = new ArrayList<>(frozen.size() + 1);
    for (FrozenEntries entries : frozen) {
      if (entries.buffer() != null) {
        rows.add(entries.rows());
      }
    }
    if (live != null) {
      rows.add(live.rows(ranked));
    }
    return rows;
  }

  boolean isRanked() {
    return ranked;
  }

  void rankLaterEntries() {
    ranked = true;
  }

  /** The live buffer, which it makes if there is none. */
  Buffer open(Spellings spellings) {
    if (live == null) {
      live =
          new Buffer(
              services.memory(),
              Objects.requireNonNull(table.current()),
              table.paidBytes(),
              spellings);
    }
    return live;
  }

  /** Counts the next entry as applied. */
  void advance() {
    if (!hasLiveEntries()) {
      liveSinceNanos = services.loop().nowNanos();
    }
    applied++;
  }

  void freeze(List<Mark> marks, Spellings spellings) {
    Invariant.check(hasLiveEntries(), "frozen entries end at ascending sequences");
    if (live != null) {
      live.freeze();
      frozenBytes += live.bytes();
    }
    // Only now have the spellings heard of all of its rows.
    KnownNumbers numbers = table.numbers();
    frozen.add(
        new FrozenEntries(
            live,
            applied,
            ranked,
            marks,
            numbers.save(),
            numbers.tableState(),
            table.stored(),
            spellings.save()));
    table.markPaid();
    frozenThrough = applied;
    live = null;
  }

  /** Drops the frozen entries that a checkpoint covers, and returns the last of them. */
  Optional<FrozenEntries> dropThrough(long sequence) {
    FrozenEntries last = null;
    while (!frozen.isEmpty() && frozen.getFirst().lastSequence() <= sequence) {
      last = frozen.removeFirst();
      frozenBytes -= last.bytes();
      if (last.buffer() != null) {
        last.buffer().drop(table.current());
      }
    }
    return Optional.ofNullable(last);
  }

  /** Drops everything, and goes on from a manifest. */
  void restartAt(long sequence, boolean rankedThere) {
    dropThrough(applied);
    Invariant.check(frozenBytes == 0, "frozen entries give back what they took");
    if (live != null) {
      live.drop(table.current());
      live = null;
    }
    applied = sequence;
    frozenThrough = sequence;
    ranked = rankedThere;
  }
}
