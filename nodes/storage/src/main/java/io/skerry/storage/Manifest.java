package io.skerry.storage;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A region as of one entry of its log. It counts only once a committed checkpoint names it.
 *
 * @param files oldest first: of two values for one point, that of the later file wins
 */
record Manifest(int region, long sequence, List<FileInfo> files, List<Mark> marks) {
  private static final StoredFormat<Manifest> FORMAT =
      StoredFormat.of("skerry-manifest", 2, Manifest.class);

  private static final StoredFormat<Version1> FORMAT_1 =
      StoredFormat.of("skerry-manifest", 1, Version1.class);

  record Version1(int region, long sequence, List<FileInfo.Version1> files, List<Mark> marks) {
    Manifest upgrade() {
      return new Manifest(
          region, sequence, files.stream().map(FileInfo.Version1::upgrade).toList(), marks);
    }
  }

  static Manifest empty(int region) {
    return new Manifest(region, 0, List.of(), List.of());
  }

  /** Blocks. */
  static Manifest load(ObjectStore store, int region, Checkpoint checkpoint) throws IOException {
    String key = checkpoint.manifest();
    Slice bytes = Slice.of(store.get(key).orElseThrow(() -> new NoSuchFileException(key)));
    Manifest manifest =
        FORMAT_1.isNamedBy(bytes) ? FORMAT_1.decode(bytes).upgrade() : FORMAT.decode(bytes);
    if (manifest.region != region || manifest.sequence != checkpoint.sequence()) {
      throw new MalformedException(key + " is not the manifest that its checkpoint describes");
    }
    return manifest;
  }

  /** Blocks. */
  Manifest save(ObjectStore store, String key) throws IOException {
    store.put(key, FORMAT.encode(this));
    return this;
  }
}
