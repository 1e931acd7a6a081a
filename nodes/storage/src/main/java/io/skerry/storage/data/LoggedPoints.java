package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.WriteBuffer;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.storage.manifest.Manifest;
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
  private WriteBuffer buffer = new WriteBuffer();
  private long last;
  private boolean whole = true;

  /**
   * Blocks.
   *
   * @param checkpoint the one that the entries follow
   * @param sink gets the points in batches, of which a later one wins
   */
  public LoggedPoints(
      ObjectStore store, int region, Checkpoint checkpoint, Consumer<BufferSnapshot> sink)
      throws IOException {
    this.sink = sink;
    Manifest manifest = Manifest.empty(region);
    try {
      manifest = checkpoint.version() == 0 ? manifest : Manifest.load(store, region, checkpoint);
    } catch (NoSuchFileException _) {
      // Entries need their manifest only if it was written in mid-replay, and then they show it.
    }
    marks = new Marks(manifest.marks());
    numbers.load(manifest.definitions());
    last = checkpoint.sequence();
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
    buffer = new WriteBuffer();
  }
}
