package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.SeriesTable;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.services.LocalFile;
import io.skerry.write.PartEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring entries that no further one joins. Their rows are in a buffer until its flush, and
 * then in a local file. They have neither if all were repeats.
 *
 * @param ranked whether they are {@linkplain PartEntry#isRanked ranked}
 * @param tableState empty if they need no table
 * @param ending null if it was given up for its memory, so that a manifest must take in later
 *     entries with these
 */
public record FrozenEntries(
    @Nullable Buffer buffer,
    @Nullable LocalFile file,
    long lastSequence,
    boolean ranked,
    Optional<StoredTable.State> tableState,
    @Nullable Ending ending) {
  /**
   * What a manifest that ends with the last of them records.
   *
   * @param definitions the provisional numbers that later entries may still use
   * @param table the one of the {@link FrozenEntries#tableState}
   */
  public record Ending(
      List<Mark> marks, Slice definitions, @Nullable SeriesTable table, Slice spellings) {
    private static final int BYTES_PER_MARK = 40;

    /** Without the table. */
    long heapBytes() {
      return (long) BYTES_PER_MARK * marks.size() + definitions.length() + spellings.length();
    }
  }

  /** Only if it has a buffer. */
  public BufferSnapshot rows() {
    return Objects.requireNonNull(buffer).rows(ranked);
  }

  /** Only if a manifest can end with them. */
  public Ending end() {
    return Objects.requireNonNull(ending);
  }

  /** The memory that their rows take. */
  public long bytes() {
    return buffer != null ? buffer.bytes() : file != null ? file.heapBytes() : 0;
  }

  /** What their rows take or took as buffers. */
  long bufferBytes() {
    return file != null ? file.source().bufferBytes() : bytes();
  }

  FrozenEntries in(LocalFile written) {
    return new FrozenEntries(null, written, lastSequence, ranked, tableState, ending);
  }

  FrozenEntries withoutEnding() {
    return new FrozenEntries(buffer, file, lastSequence, ranked, tableState, null);
  }
}
