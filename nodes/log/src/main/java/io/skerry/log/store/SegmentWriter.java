package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes and syncs batches, one job at a time, off the loop. */
final class SegmentWriter {
  private final Disk disk;
  private @Nullable DiskFile file;
  private long generation;

  SegmentWriter(Disk disk) {
    this.disk = disk;
  }

  /** If this throws it may be called again: the whole batch is then written and synced anew. */
  void write(StoredFile segment, long position, Slice batch) throws IOException {
    DiskFile target = open(segment);
    target.write(position, batch.array(), batch.offset(), batch.length());
    target.sync();
    if (position == 0) {
      disk.syncDirectory();
    }
  }

  private DiskFile open(StoredFile segment) throws IOException {
    DiskFile current = file;
    if (current != null && generation == segment.generation) {
      return current;
    }
    file = null;
    if (current != null) {
      current.close();
    }
    if (segment.reuses != null && disk.list().contains(segment.reuses)) {
      disk.rename(segment.reuses, segment.name());
    }
    current = disk.open(segment.name());
    file = current;
    generation = segment.generation;
    return current;
  }
}
