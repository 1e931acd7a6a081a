package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/** Collects entries, each as a varint length and its bytes: up to a size, but at least one. */
final class PageBuilder {
  private final ByteWriter out = new ByteWriter();
  private final int maxBytes;

  PageBuilder(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean fits(int length) {
    return out.size() == 0 || (long) out.size() + length <= maxBytes;
  }

  void expect(int bytes) {
    out.reserve(bytes);
  }

  void add(byte[] array, int offset, int length) {
    out.writeVarInt(length);
    out.write(array, offset, length);
  }

  Slice entries() {
    return out.slice();
  }
}
