package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.Arrays;

/**
 * Codes each row of a chunk as varint differences from the row before. A stream's state is its last
 * row number, time and time step, and then each field's last number above its tag.
 */
final class DeltaRows {
  static final int STATE_HEAD = 3;

  private static final int TAG_BITS = 5;
  private static final long MILLI = 1_000_000;

  private DeltaRows() {}

  static void reset(long[] state, int at, int fields) {
    Arrays.fill(state, at, at + STATE_HEAD + fields, 0);
  }

  /** Writes a row at the start of {@code out} and returns its length. */
  static int encode(
      long[] state,
      int at,
      int number,
      long nanos,
      byte[] source,
      int values,
      int length,
      byte[] out) {
    long step = nanos - state[at + 1];
    long change = step - state[at + 2];
    boolean millis = change % MILLI == 0;
    int end = Bytes.putVarLong(out, 0, (number - state[at]) << 1 | (millis ? 1 : 0));
    end = Bytes.putVarLong(out, end, Bytes.zigzag(millis ? change / MILLI : change));
    state[at + 2] = state[at + 1] == 0 ? 0 : step;
    state[at] = number;
    state[at + 1] = nanos;
    ValueReader reader = new ValueReader();
    reader.reset(source, values);
    for (int field = at + STATE_HEAD; reader.position() < values + length; field++) {
      int start = reader.position();
      int tag = reader.next();
      long previous = state[field];
      if (tag <= Values.INTEGER && (previous & 31) == tag && reader.position() - start <= 8) {
        end =
            Bytes.putVarLong(out, end, Bytes.zigzag(reader.number() - (previous >> TAG_BITS)) + 1);
      } else {
        out[end++] = 0;
        System.arraycopy(source, start, out, end, reader.position() - start);
        end += reader.position() - start;
      }
      state[field] = remembered(reader.number(), tag);
    }
    return end;
  }

  private static long remembered(long number, int tag) {
    return number << TAG_BITS | tag;
  }

  /** Reads a row, leaving its number and time in the state and appending its plain values. */
  static void decode(ByteReader in, long[] state, int fields, ByteWriter out) {
    long head = in.readVarLong();
    long step = state[2] + in.readSignedVarLong() * ((head & 1) == 0 ? 1 : MILLI);
    state[0] += head >>> 1;
    state[2] = state[1] == 0 ? 0 : step;
    state[1] += step;
    ValueReader reader = new ValueReader();
    for (int field = STATE_HEAD; field < STATE_HEAD + fields; field++) {
      long code = in.readVarLong();
      if (code == 0) {
        reader.reset(in.array(), in.position());
        int tag = reader.next();
        int length = reader.position() - in.position();
        out.write(in.array(), in.skip(length), length);
        state[field] = remembered(reader.number(), tag);
      } else {
        int tag = (int) state[field] & 31;
        long number = (state[field] >> TAG_BITS) + Bytes.unzigzag(code - 1);
        out.setSize(Values.putDecimal(out.reserve(2 * Long.BYTES), out.size(), number, tag));
        state[field] = remembered(number, tag);
      }
    }
  }
}
