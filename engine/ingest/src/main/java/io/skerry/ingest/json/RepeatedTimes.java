package io.skerry.ingest.json;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.rows.ValueReader;
import java.time.Instant;
import java.util.Arrays;

/**
 * Refuses a JSON line that has two values for one timestamp, since only one could be kept. A plain
 * export gives such a line for points within one millisecond. An equal value may come twice.
 */
public final class RepeatedTimes {
  private RepeatedTimes() {}

  /** Why such a line is left out. */
  public static String refusal(String time) {
    return "it has two values for %s; remove one, or if the file is an export, make it again with"
            .formatted(time)
        + " exact=true, which keeps the times of points within one millisecond";
  }

  /** Takes a line's times as longs, and as many values. Rising times cost one pass. */
  static void check(ByteWriter timestamps, ByteWriter values) throws Flaw {
    int count = timestamps.size() / Long.BYTES;
    for (int index = 1; index < count; index++) {
      if (timeAt(timestamps, index) <= timeAt(timestamps, index - 1)) {
        checkUnordered(timestamps, count, values.reserve(Long.BYTES));
        return;
      }
    }
  }

  private static void checkUnordered(ByteWriter timestamps, int count, byte[] values) throws Flaw {
    long[] sorted = new long[count];
    Arrays.setAll(sorted, index -> timeAt(timestamps, index));
    Arrays.sort(sorted);
    // By a time's place in that order, where a value of it starts and ends.
    int[] starts = new int[count];
    int[] ends = new int[count];
    ValueReader reader = new ValueReader();
    reader.reset(values, 0);
    for (int index = 0; index < count; index++) {
      int start = reader.position();
      reader.next();
      int place = Arrays.binarySearch(sorted, timeAt(timestamps, index));
      if (ends[place] > 0
          && !Arrays.equals(values, starts[place], ends[place], values, start, reader.position())) {
        throw new Flaw(refusal(Instant.EPOCH.plusNanos(sorted[place]).toString()));
      }
      starts[place] = start;
      ends[place] = reader.position();
    }
  }

  private static long timeAt(ByteWriter timestamps, int index) {
    return Bytes.getLong(timestamps.array(), index * Long.BYTES);
  }
}
