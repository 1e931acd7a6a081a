package io.skerry.storage.data;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.WriteBuffer;
import io.skerry.rows.Spellings;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.write.PartEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Consumer;

/** Turns a region's log entries into points outside a storage node, for an export. */
public final class LoggedPoints {
  private static final long BUFFER_BYTES = 64 << 20;

  private final KnownNumbers numbers = new KnownNumbers();
  private final PartEntry part = new PartEntry();
  private final Marks marks;
  private final Consumer<BufferSnapshot> sink;
  private final Spellings spellings;
  private WriteBuffer buffer;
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
    spellings = new Spellings(loadIfStored(store, region, newest).spellings(), _ -> {});
    buffer = new WriteBuffer(spellings::stored);
    Manifest manifest = loadIfStored(store, region, checkpoint);
    marks = new Marks(manifest.marks());
    numbers.load(manifest.definitions());
    last = checkpoint.sequence();
  }

  /** Entries need their manifest only if it was written in mid-replay, and then they show it. */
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
    numbers.learn(part);
    whole &= numbers.whole();
    if (numbers.adrift() || !marks.advance(part.slot(), part.generation(), part.cut())) {
      return;
    }
    Slice rows =
        part.numbered() ? numbers.readable(part.rows()) : new BatchUnpacker().unpack(part.rows());
    if (rows.length() > 0 && part.numbered()) {
      buffer.append(numbers.definitions(), rows);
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
    sink.accept(buffer.freeze());
    buffer = new WriteBuffer(spellings::stored);
  }
}
