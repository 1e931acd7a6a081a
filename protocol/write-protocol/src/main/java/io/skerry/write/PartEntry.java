package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;

/**
 * A reusable view of a part as the log holds it: a version byte, then slot, generation and sequence
 * as varints, then the batch.
 */
public final class PartEntry {
  static final int VERSION = 1;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int slot;
  private long generation;
  private long sequence;

  public void reset(Slice entry) {
    in.reset(entry.array(), entry.offset(), entry.length());
    int version = in.readByte();
    if (version != VERSION) {
      throw new MalformedException(
          "found a log entry of version %d where this release reads %d"
              .formatted(version, VERSION));
    }
    slot = in.readVarInt();
    generation = in.readVarLong();
    sequence = in.readVarLong();
  }

  public int slot() {
    return slot;
  }

  public long generation() {
    return generation;
  }

  /** The part's number among those of its gateway generation and region. */
  public long sequence() {
    return sequence;
  }

  /** The rows, without a copy. */
  public Slice batch() {
    return new Slice(in.array(), in.position(), in.remaining());
  }
}
