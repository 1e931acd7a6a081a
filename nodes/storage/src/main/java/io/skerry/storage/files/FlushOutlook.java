package io.skerry.storage.files;

import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.Spiller;

/**
 * Says whether flushes can be expected to free memory. The store's failures count only once the
 * disk takes no more files: until then a region whose uploads fail is like any other.
 */
public record FlushOutlook(Flusher flusher, Spiller spiller, Uploader uploader) {
  /** Whether no memory is about to be freed on the node. */
  public boolean failing() {
    return spiller.isFull() && uploader.failing();
  }

  /** Whether none of a region's is. */
  public boolean fails(Checkpointer region) {
    return flusher.fails(region.data()) || (spiller.isFull() && uploader.fails(region));
  }

  /** Whether none of a region's is, while that of others is known to be. */
  public boolean failsAlone(Checkpointer region) {
    return (flusher.fails(region.data()) && !failing())
        || (spiller.isFull() && uploader.failsAlone(region));
  }

  /** Whether no upload has succeeded since a region last began to fail. */
  public boolean doubtsStore() {
    return uploader.doubtsStore();
  }

  /** Whether a region still holds the memory of an earlier flush, so that another must wait too. */
  public boolean isDraining(RegionData region) {
    return region.buffers().frozen().stream()
        .anyMatch(entries -> entries.buffer() != null || (entries.bytes() > 0 && spiller.isFull()));
  }
}
