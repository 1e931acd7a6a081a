package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.Arrays;

/**
 * A reusable list of rows found in a buffer. Each has a time, a number that orders writes, and a
 * cursor, which starts at its first value and moves on as fields are read.
 */
final class StreamRows {
  private final BufferContents contents;
  private final IntList chunks = new IntList();
  private byte[][] pages;
  private long[] times = new long[8];
  private int[] numbers = new int[8];
  private int[] cursors = new int[8];
  private int count;
  private final ByteWriter plain = new ByteWriter();
  private final ByteReader in = new ByteReader(new byte[0]);
  private long[] state = new long[0];
  private int fields;

  StreamRows(BufferContents contents) {
    this.contents = contents;
    pages = contents.chunks.pages();
  }

  int count() {
    return count;
  }

  long[] times() {
    return times;
  }

  int number(int row) {
    return numbers[row];
  }

  /** Lists a stream's rows in an inclusive range, in the order they were written. */
  void findAll(int stream, long minNanos, long maxNanos) {
    start(stream);
    chunks.clear();
    long tail = Streams.tail(contents.records, stream);
    pages = contents.chunks.pages();
    int chunk = Streams.chunk(tail);
    int used = Streams.used(tail);
    while (chunk != RowChunks.NO_CHUNK) {
      chunks.add(chunk);
      chunks.add(used);
      byte[] page = pages[RowChunks.page(chunk)];
      int offset = RowChunks.offset(chunk);
      if (RowChunks.maxNanosBefore(page, offset) < minNanos) {
        break;
      }
      chunk = RowChunks.previousChunk(page, offset);
      used = RowChunks.previousUsed(page, offset);
    }
    for (int index = chunks.size() - 2; index >= 0; index -= 2) {
      addRows(chunks.get(index), chunks.get(index + 1), minNanos, maxNanos);
    }
  }

  /** Lists only the last write at the latest time in the range, if there is one. */
  void findLatest(int stream, long minNanos, long maxNanos) {
    start(stream);
    long tail = Streams.tail(contents.records, stream);
    pages = contents.chunks.pages();
    int chunk = Streams.chunk(tail);
    int used = Streams.used(tail);
    while (chunk != RowChunks.NO_CHUNK) {
      addRows(chunk, used, minNanos, maxNanos);
      keepLatest();
      byte[] page = pages[RowChunks.page(chunk)];
      int offset = RowChunks.offset(chunk);
      long before = RowChunks.maxNanosBefore(page, offset);
      if (before < minNanos || (count > 0 && before <= times[0])) {
        break;
      }
      chunk = RowChunks.previousChunk(page, offset);
      used = RowChunks.previousUsed(page, offset);
    }
  }

  private void keepLatest() {
    for (int row = 1; row < count; row++) {
      if (times[row] > times[0] || (times[row] == times[0] && numbers[row] > numbers[0])) {
        times[0] = times[row];
        numbers[0] = numbers[row];
        cursors[0] = cursors[row];
      }
    }
    count = Math.min(count, 1);
  }

  private void start(int stream) {
    count = 0;
    plain.reset();
    fields = contents.metricsOfSchema[Streams.schema(contents.records, stream)].length;
    if (state.length < DeltaRows.STATE_HEAD + fields) {
      state = new long[DeltaRows.STATE_HEAD + fields];
    }
  }

  private void addRows(int chunk, int used, long minNanos, long maxNanos) {
    int first = RowChunks.offset(chunk) + RowChunks.CHUNK_HEADER_BYTES;
    in.reset(pages[RowChunks.page(chunk)], first, used - RowChunks.CHUNK_HEADER_BYTES);
    DeltaRows.reset(state, 0, fields);
    while (in.hasRemaining()) {
      int cursor = plain.size();
      DeltaRows.decode(in, state, fields, plain);
      if (state[1] >= minNanos && state[1] <= maxNanos && state[0] < contents.rowCount) {
        reserve(count + 1);
        times[count] = state[1];
        numbers[count] = (int) state[0];
        cursors[count++] = cursor;
      } else {
        plain.setSize(cursor);
      }
    }
  }

  private void reserve(int rows) {
    if (rows > times.length) {
      times = Arrays.copyOf(times, rows + rows / 2);
      numbers = Arrays.copyOf(numbers, times.length);
      cursors = Arrays.copyOf(cursors, times.length);
    }
  }

  /** Sorts the rows by time and drops those written over. Their numbers are then meaningless. */
  void resolve(LastWrites lastWrites) {
    if (LastWrites.strictlyAscending(times, count)) {
      return;
    }
    long[] written = Arrays.copyOf(times, count);
    System.arraycopy(cursors, 0, numbers, 0, count);
    count = lastWrites.choose(written, count);
    int[] winners = lastWrites.winners();
    for (int row = 0; row < count; row++) {
      times[row] = written[winners[row]];
      cursors[row] = numbers[winners[row]];
    }
  }

  /**
   * Appends all rows' points to a column, taking the value {@code skip} fields past each cursor.
   */
  void readPoints(int skip, Column into) {
    int first = into.extend(count);
    System.arraycopy(times, 0, into.times(), first, count);
    readValues(0, count, skip, into, first);
  }

  /** Sets a column's values from {@code first} on to those of some of the rows. */
  void readValues(int from, int rows, int skip, Column into, int first) {
    long[] values = into.numbers();
    byte[] tags = into.tags();
    // A reader that is local to the loop stays in registers.
    ValueReader reader = new ValueReader();
    byte[] page = plain.reserve(Long.BYTES);
    for (int row = 0; row < rows; row++) {
      reader.reset(page, cursors[from + row]);
      for (int field = 0; field < skip; field++) {
        reader.next();
      }
      int tag = reader.next();
      long number = reader.number();
      if (tag == Values.STRING) {
        number = into.addText(page, reader.position() - (int) number, (int) number);
      }
      tags[first + row] = (byte) tag;
      values[first + row] = number;
      cursors[from + row] = reader.position();
    }
  }
}
