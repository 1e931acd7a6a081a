package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/** Collects entries, each as a varint length and its bytes: up to a size, but at least one. */
final class PageBuilder {
  private final ByteWriter out = new ByteWriter();
  private final int maxBytes;
  private final int maxFirstBytes;
  private boolean firstTooLarge;

  /** It stays empty if the first entry is larger than {@code maxFirstBytes}. */
  PageBuilder(int maxBytes, int maxFirstBytes) {
    this.maxBytes = maxBytes;
    this.maxFirstBytes = maxFirstBytes;
  }

  boolean fits(int length) {
    if (out.size() > 0) {
      return hasRoomFor(length);
    }
    firstTooLarge = length > maxFirstBytes;
    return !firstTooLarge;
  }

  boolean firstTooLarge() {
    return firstTooLarge;
  }

  void clear() {
    out.reset();
  }

  void expect(int bytes) {
    out.reserve(bytes);
  }

  void add(byte[] array, int offset, int length) {
    out.writeVarInt(length);
    out.write(array, offset, length);
  }

  /** Whether so many more bytes stay within the size, even if they are the first. */
  boolean hasRoomFor(int bytes) {
    return (long) out.size() + bytes <= maxBytes;
  }

  /** Adds a block's entries after the first few, up to a number, while they fit. Says how many. */
  int add(Block block, int skipped, long most) {
    ByteReader in = new ByteReader(block.bytes());
    for (int i = 0; i < skipped; i++) {
      in.skip(in.readVarInt());
    }
    int rest = block.count() - skipped;
    if (rest <= most && hasRoomFor(in.remaining())) {
      out.write(in.array(), in.position(), in.remaining());
      return rest;
    }
    int added = 0;
    for (; added < Math.min(rest, most); added++) {
      int length = in.readVarInt();
      if (!fits(length)) {
        break;
      }
      add(in.array(), in.skip(length), length);
    }
    return added;
  }

  Slice entries() {
    return out.slice();
  }
}
