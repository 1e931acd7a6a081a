package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.SeriesTable;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.write.PartEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring entries that no further one joins, and what a manifest that ends with them records.
 *
 * @param buffer null if all were repeats
 * @param ranked whether they are {@linkplain PartEntry#isRanked ranked}
 * @param marks as of the last of them
 * @param definitions the provisional numbers that later entries may still use
 * @param tableState empty if they need no table
 * @param table the one of that state
 * @param spellings as of the last of them
 */
public record FrozenEntries(
    @Nullable Buffer buffer,
    long lastSequence,
    boolean ranked,
    List<Mark> marks,
    Slice definitions,
    Optional<StoredTable.State> tableState,
    @Nullable SeriesTable table,
    Slice spellings) {
  /** Only if it has a buffer. */
  public BufferSnapshot rows() {
    return Objects.requireNonNull(buffer).rows(ranked);
  }

  public long bytes() {
    return buffer == null ? 0 : buffer.bytes();
  }
}
