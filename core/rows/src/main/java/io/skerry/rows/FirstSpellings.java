package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps hashes to spellings, and is searched in the form that a manifest has: in order of hash,
 * {@code (hash:i64 spelling:i32)*}. Nothing is changed or taken out.
 */
final class FirstSpellings {
  static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** New entries are sorted in so many at a time. */
  private static final int ADDED_MAX = 1024;

  private Slice sorted;
  private Map<Long, Integer> added = new HashMap<>();

  FirstSpellings(Slice saved) {
    sorted = saved;
  }

  int size() {
    return sorted.length() / ENTRY_BYTES + added.size();
  }

  @Nullable Integer get(long hash) {
    int at = sorted.offset() + bytesBefore(hash);
    return at < sorted.end() && Bytes.getLong(sorted.array(), at) == hash
        ? Integer.valueOf(Bytes.getInt(sorted.array(), at + Long.BYTES))
        : added.get(hash);
  }

  /** The hash must be new. */
  void add(long hash, int spelling) {
    added.put(hash, spelling);
    if (added.size() == ADDED_MAX) {
      save();
    }
  }

  Slice save() {
    if (added.isEmpty()) {
      return sorted;
    }
    ByteWriter out = new ByteWriter(size() * ENTRY_BYTES);
    int copied = 0;
    for (Map.Entry<Long, Integer> entry : new TreeMap<>(added).entrySet()) {
      int before = bytesBefore(entry.getKey());
      out.write(sorted.slice(copied, before - copied));
      out.writeLong(entry.getKey());
      out.writeInt(entry.getValue());
      copied = before;
    }
    out.write(sorted.slice(copied, sorted.length() - copied));
    added = new HashMap<>();
    sorted = out.slice();
    return sorted;
  }

  /** The size of the sorted entries with lower hashes. */
  private int bytesBefore(long hash) {
    int low = 0;
    for (int high = sorted.length() / ENTRY_BYTES; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Bytes.getLong(sorted.array(), sorted.offset() + middle * ENTRY_BYTES) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * ENTRY_BYTES;
  }
}
