package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.Spellings;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import io.skerry.write.PartEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a region that are applied, and that its checkpoint does not cover.
 *
 * <p>They lie end to end: first those in local files, then those in frozen buffers, and then the
 * live ones. With a checkpoint at 10, a file may have 11 to 14, a frozen buffer 15 to 19, and the
 * live buffer 20 to 23. Buffers are flushed in order, so a read sees every file before any buffer.
 */
public final class RegionBuffers {
  private final Services services;
  private final RegionTable table;
  private final LongPredicate hasLaterDelete;
  private final List<FrozenEntries> frozen = new ArrayList<>();
  private @Nullable Buffer live;
  private long frozenThrough;
  private long frozenBytes;

  /** The parts of those that its files in the heap take, and its flushed entries' endings. */
  private long fileBytes;

  private long endingBytes;

  /** Frozen buffers are flushed up to this entry. */
  private long flushWantedThrough;

  private long applied;

  /** The id of a delete that came before all of its entries. */
  private long deletedThrough;

  private long liveSinceNanos;

  /**
   * Whether an entry so far was {@linkplain PartEntry#isRanked ranked}. No buffer has both kinds.
   */
  private boolean ranked;

  /** {@code hasLaterDelete} says whether a delete after some id may have reached the region. */
  RegionBuffers(Services services, RegionTable table, LongPredicate hasLaterDelete) {
    this.hasLaterDelete = hasLaterDelete;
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
    KeyDictionaryReader numbers = table.numbers();
    var ending = new FrozenEntries.Ending(marks, numbers.save(), table.stored(), spellings.save());
    frozen.add(new FrozenEntries(live, null, applied, ranked, numbers.tableState(), ending));
    table.markPaid();
    frozenThrough = applied;
    live = null;
  }

  /** Oldest first. */
  public List<LocalFile> files() {
    List<LocalFile> files = new ArrayList<>(0);
    for (FrozenEntries entries : frozen) {
      if (entries.file() != null) {
        files.add(entries.file());
      }
    }
    return files;
  }

  /** What the frozen entries after a sequence take or took as buffers. */
  public long frozenBufferBytesAfter(long sequence) {
    return frozen.stream()
        .filter(entries -> entries.lastSequence() > sequence)
        .mapToLong(FrozenEntries::bufferBytes)
        .sum();
  }

  /** Wants all that is frozen now flushed. */
  public void wantFlushed() {
    flushWantedThrough = frozenThrough;
  }

  /** The oldest frozen buffer, if its flush is wanted. */
  public Optional<FrozenEntries> nextToFlush() {
    return frozen.stream()
        .filter(entries -> entries.buffer() != null)
        .findFirst()
        .filter(entries -> entries.lastSequence() <= flushWantedThrough);
  }

  /** Puts a file in place of its buffer. Returns false if that was dropped meanwhile. */
  boolean onFlushed(Buffer buffer, LocalFile file) {
    if (buffer.dropped()) {
      return false;
    }
    FrozenEntries flushed = nextToFlush().orElseThrow();
    Invariant.check(buffer.equals(flushed.buffer()), "buffers are flushed in order");
    replace(frozen.indexOf(flushed), frozen.indexOf(flushed), file);
    return true;
  }

  /** Puts a file in place of some neighbours. Returns false if one was dropped meanwhile. */
  boolean onMerged(List<LocalFile> inputs, LocalFile merged) {
    if (inputs.stream().anyMatch(LocalFile::isDropped)) {
      return false;
    }
    Invariant.check(Collections.indexOfSubList(files(), inputs) >= 0, "only neighbours are merged");
    replace(placeOf(inputs.getFirst()), placeOf(inputs.getLast()), merged);
    return true;
  }

  private int placeOf(LocalFile file) {
    return IntStream.range(0, frozen.size())
        .filter(at -> file.equals(frozen.get(at).file()))
        .findFirst()
        .orElseThrow();
  }

  private void replace(int first, int last, LocalFile file) {
    FrozenEntries replacement = frozen.get(last).in(file);
    drop(frozen.subList(first, last + 1));
    frozen.add(first, replacement);
    file.onMoved(this::measure);
    measure();
  }

  /** The memory that {@link #shedEndings} could free, or more. */
  public long endingBytes() {
    return endingBytes;
  }

  /**
   * Gives up the places among its waiting files where a manifest could end, but for the last. Each
   * holds the marks and spellings of its time, and maybe a whole table that has since ended.
   */
  public void shedEndings() {
    List<LocalFile> files = files();
    List<LocalFile> waiting =
        files.reversed().stream().takeWhile(file -> !file.isClaimedForUpload()).toList().reversed();
    if (waiting.size() > 1) {
      frozen
          .subList(placeOf(waiting.getFirst()), placeOf(waiting.getLast()))
          .replaceAll(FrozenEntries::withoutEnding);
      measure();
    }
  }

  /** Drops the frozen entries that a checkpoint covers, and returns the last of them. */
  Optional<FrozenEntries> dropThrough(long sequence) {
    List<FrozenEntries> covered =
        frozen.stream().takeWhile(entries -> entries.lastSequence() <= sequence).toList();
    drop(frozen.subList(0, covered.size()));
    measure();
    return covered.isEmpty() ? Optional.empty() : Optional.of(covered.getLast());
  }

  private void drop(List<FrozenEntries> some) {
    for (FrozenEntries entries : some) {
      if (entries.buffer() != null) {
        entries.buffer().drop(table.current());
      } else if (entries.file() != null) {
        long known = deletedThrough;
        LongPredicate later = hasLaterDelete;
        entries.file().drop(id -> known < id && later.test(known));
      }
    }
    some.clear();
  }

  /** Buffers tell the budget of themselves. This tells it of what is left after their flushes. */
  private void measure() {
    long before = fileBytes + endingBytes;
    long bufferBytes = 0;
    fileBytes = 0;
    endingBytes = 0;
    SeriesTable counted = table.stored();
    for (FrozenEntries entries : frozen.reversed()) {
      if (entries.buffer() != null) {
        bufferBytes += entries.bytes();
        continue;
      }
      fileBytes += entries.bytes();
      FrozenEntries.Ending ending = entries.ending();
      endingBytes += ending == null ? 0 : ending.heapBytes();
      if (ending != null && ending.table() != null && !ending.table().equals(counted)) {
        counted = ending.table();
        endingBytes += counted.heapBytes();
      }
    }
    frozenBytes = bufferBytes + fileBytes + endingBytes;
    services.memory().addBuffered(fileBytes + endingBytes - before);
  }

  /** All entries that it still has follow a manifest with this delete. */
  void onDeletedThrough(long id) {
    deletedThrough = id;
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
    flushWantedThrough = sequence;
    ranked = rankedThere;
  }
}
