package io.skerry.lsm.buffer;

import io.skerry.series.ScanGuard;
import org.jspecify.annotations.Nullable;

/** Finds those of a key's streams that have a selected field. */
final class SelectedStreams {
  static final int NONE = -1;

  private static final int SEVERAL = -2;

  /** A record on a key's list costs a cache miss, and as much as this many slots of a group. */
  private static final int RECORDS_PER_MISS = 16;

  private final BufferContents contents;
  private final SelectedFields fields;

  /** Once all records are read: for each key, one more than its only selected stream. */
  private int @Nullable [] onlyOfKey;

  SelectedStreams(BufferContents contents, SelectedFields fields) {
    this.contents = contents;
    this.fields = fields;
  }

  /** Hears how many keys will be asked about. */
  void prepareFor(int keyCount, ScanGuard guard) {
    if ((long) RECORDS_PER_MISS * keyCount >= Math.max(contents.keyLimit, contents.groupCount)) {
      readAllRecords(null, guard);
    }
  }

  /**
   * Lists and counts the keys that have a selected stream. They come in the order of their slots,
   * so that later passes go one way through the blocks.
   */
  int readAllRecords(int @Nullable [] keys, ScanGuard guard) {
    guard.reserve((long) Integer.BYTES * contents.keyLimit);
    int[] only = new int[contents.keyLimit];
    boolean hasVariants = contents.hasVariants();
    int count = 0;
    for (int number = 0; number < contents.groupCount; number++) {
      if (!hasVariants && fields.count(contents.schemaOfGroup[number]) == 0) {
        continue;
      }
      StreamGroup group = contents.groups[number];
      int slots = group.slotsBefore(contents.streamCount);
      int[] keyOfSlot = group.keys();
      int[] streamOfSlot = group.streams();
      for (int slot = 0; slot < slots; slot++) {
        int stream = streamOfSlot[slot];
        if (!hasVariants || fields.count(contents.schemaOf(stream)) > 0) {
          int key = keyOfSlot[slot];
          if (keys != null && only[key] == 0) {
            keys[count++] = key;
          }
          only[key] = 1 + (only[key] == 0 ? stream : SEVERAL);
        }
      }
    }
    onlyOfKey = only;
    return count;
  }

  /** A key's first selected stream, or {@link #NONE}. */
  int first(int key) {
    int only = only(key);
    return only == SEVERAL ? selectedFrom(contents.firstStream(key)) : only;
  }

  int next(int key, int stream) {
    return only(key) == SEVERAL ? selectedFrom(contents.nextStream(stream)) : NONE;
  }

  private int only(int key) {
    return onlyOfKey == null ? SEVERAL : onlyOfKey[key] - 1;
  }

  private int selectedFrom(int first) {
    int stream = first;
    while (stream != NONE && fields.count(contents.schemaOf(stream)) == 0) {
      stream = contents.nextStream(stream);
    }
    return stream;
  }
}
