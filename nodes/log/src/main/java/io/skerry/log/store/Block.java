package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries of a region as a page holds them: each a varint length and its bytes. */
record Block(Slice bytes, int count) {
  /** Cuts entries into blocks of at most a size, or of one entry. */
  static List<Block> cut(Slice entries, int maxBytes) {
    List<Block> blocks = new ArrayList<>();
    int start = entries.offset();
    int count = 0;
    for (ByteReader in = new ByteReader(entries); in.hasRemaining(); count++) {
      int before = in.position();
      in.skip(in.readVarInt());
      if (count > 0 && in.position() - start > maxBytes) {
        blocks.add(new Block(new Slice(entries.array(), start, before - start), count));
        start = before;
        count = 0;
      }
    }
    blocks.add(new Block(new Slice(entries.array(), start, entries.end() - start), count));
    return blocks;
  }
}
