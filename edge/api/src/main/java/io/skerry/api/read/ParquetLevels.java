package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.parquet.bytes.BytesInput;

/**
 * How a page's labels fall into rows: Parquet's repetition and definition levels of the map. A row
 * has an entry for each label, or one undefined entry if it has none.
 */
final class ParquetLevels {
  /** Levels of one bit, as runs. */
  static final class Runs {
    private final ByteWriter out = new ByteWriter();
    private boolean level;
    private int length;

    void add(boolean next, int count) {
      if (next != level && count > 0) {
        endRun();
        level = next;
      }
      length += count;
    }

    /** The levels as a page starts with them. They hold until the next change. */
    BytesInput finish() {
      endRun();
      return sized(ParquetColumn.bytesOf(out));
    }

    void reset() {
      out.reset();
      length = 0;
    }

    private void endRun() {
      if (length > 0) {
        out.writeVarInt(length << 1);
        out.writeByte(level ? 1 : 0);
        length = 0;
      }
    }
  }

  /** The entries that are not their row's first. */
  private final BitSet repeated = new BitSet();

  private final Runs defined = new Runs();
  private int entries;

  void addRows(int rows, int labels) {
    int end = entries + rows * Math.max(1, labels);
    if (labels > 1) {
      repeated.set(entries, end);
      for (int first = entries; first < end; first += labels) {
        repeated.clear(first);
      }
    }
    defined.add(labels > 0, end - entries);
    entries = end;
  }

  int entries() {
    return entries;
  }

  /** Both kinds of level, as a page starts with them. */
  BytesInput finish() {
    int groups = Math.ceilDiv(entries, Byte.SIZE);
    BytesInput packed =
        BytesInput.concat(
            BytesInput.fromUnsignedVarInt(groups << 1 | 1),
            BytesInput.from(Arrays.copyOf(repeated.toByteArray(), groups)));
    return BytesInput.concat(sized(packed), defined.finish());
  }

  void reset() {
    repeated.clear();
    defined.reset();
    entries = 0;
  }

  private static BytesInput sized(BytesInput levels) {
    return BytesInput.concat(BytesInput.fromInt(Math.toIntExact(levels.size())), levels);
  }
}
