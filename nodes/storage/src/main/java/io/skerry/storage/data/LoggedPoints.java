package io.skerry.storage.data;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.SeriesTable;
import io.skerry.lsm.WriteBuffer;
import io.skerry.rows.Digests;
import io.skerry.rows.Spellings;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.write.PartEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a region's log entries into points outside a storage node, for an export. */
public final class LoggedPoints {
  private static final long BUFFER_BYTES = 64 << 20;

  private final Digests hasher = new Digests(0);
  private final KnownNumbers numbers = new KnownNumbers(hasher);
  private final PartEntry part = new PartEntry();
  private final Marks marks;
  private final Consumer<BufferSnapshot> sink;
  private final Spellings spellings;
  private final Optional<SeriesTable> newestTable;
  private final List<StoredTable.State> newestStates;
  private @Nullable WriteBuffer buffer;
  private long last;
  private boolean whole = true;

  /**
   * Blocks.
   *
   * @param checkpoint the one that the entries follow
   * @param sink gets the points in batches, of which a later one wins
   */
  public LoggedPoints(
      ObjectStore store,
      ClusterSpec cluster,
      int region,
      Checkpoint checkpoint,
      Consumer<BufferSnapshot> sink)
      throws IOException {
    this.sink = sink;
    // The names must be those of the region as it goes on, whatever the log knew of them.
    Checkpoint newest =
        StoredRegion.of(cluster, region)
            .newest(store)
            .map(ManifestKey::checkpoint)
            .orElse(checkpoint);
    Manifest latest = loadIfStored(store, region, newest);
    spellings = new Spellings(latest.spellings(), _ -> {});
    Manifest manifest = loadIfStored(store, region, checkpoint);
    marks = new Marks(manifest.marks());
    Optional<SeriesTable> own = tableIfStored(store, manifest);
    own.ifPresent(table -> numbers.loadTable(table, manifest.table().orElseThrow().state()));
    newestTable = own.isPresent() ? Optional.empty() : tableIfStored(store, latest);
    newestStates = latest.table().map(StoredTable::states).orElse(List.of());
    numbers.load(manifest.definitions());
    last = checkpoint.sequence();
  }

  private Optional<SeriesTable> tableIfStored(ObjectStore store, Manifest manifest)
      throws IOException {
    try {
      return manifest.table().isEmpty()
          ? Optional.empty()
          : Optional.of(manifest.table().get().load(store, hasher, null));
    } catch (NoSuchFileException | MalformedException _) {
      return Optional.empty();
    }
  }

  /**
   * Without its own table, an entry may still be of a leader whose numbers the newest begins with.
   */
  private void borrowFrom(SeriesTable newest) {
    for (StoredTable.State state : newestStates) {
      if (state.numbering() == part.numbering()
          || part.continues(state.count(), state.checksum())) {
        numbers.loadTable(
            new StoredTable.Prefix(newest, newest.count()).copy(state.count(), hasher), state);
      }
    }
  }

  /** Entries that need what is missing show it. */
  private static Manifest loadIfStored(ObjectStore store, int region, Checkpoint checkpoint)
      throws IOException {
    try {
      return checkpoint.version() == 0
          ? Manifest.empty(region)
          : Manifest.load(store, region, checkpoint);
    } catch (NoSuchFileException | MalformedException _) {
      return Manifest.empty(region);
    }
  }

  /** Takes the next entry that is left. */
  public void add(Slice entry, long sequence) {
    if (sequence > last + 1) {
      numbers.onEntryLost();
      whole = false;
    }
    last = sequence;
    part.reset(entry);
    if (numbers.table() == null) {
      newestTable.ifPresent(this::borrowFrom);
    }
    numbers.learn(part, sequence);
    whole &= numbers.whole();
    if (numbers.adrift() || !marks.advance(part.slot(), part.generation(), part.cut())) {
      return;
    }
    Slice rows =
        part.numbered() ? numbers.readable(part.rows()) : new BatchUnpacker().unpack(part.rows());
    SeriesTable table = Objects.requireNonNull(numbers.table());
    if (buffer == null || !buffer.table().equals(table)) {
      flush();
      buffer = new WriteBuffer(table, table.heapBytes(), spellings::stored);
    }
    buffer.onTableGrown();
    if (rows.length() > 0 && part.numbered()) {
      buffer.append(numbers.tableNumbers(), rows);
    } else if (rows.length() > 0) {
      buffer.append(rows);
    }
    if (buffer.memoryBytes() >= BUFFER_BYTES) {
      flush();
    }
  }

  /** Gives the last batch, and says whether every write up to a sequence could be read. */
  public boolean finish(long lastSequence) {
    flush();
    return whole && last >= lastSequence;
  }

  private void flush() {
    if (buffer != null) {
      sink.accept(buffer.freeze());
      buffer = null;
    }
  }
}
