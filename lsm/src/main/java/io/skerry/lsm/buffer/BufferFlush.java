package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.Arrays;

/** Turns a buffer's rows into a file's columns, a key at a time. */
final class BufferFlush {
  private final BufferContents contents;
  private final byte[][] pages;
  private final FileWriter file;
  private final int[] addresses;
  private final int[] starts;

  /** For each schema, the file's number for each of its metrics. */
  private final int[][] metricsOfSchema;

  /** For each metric, the last key that was seen to have it, plus one. */
  private final int[] lastKeyOfMetric;

  private final Column column = new Column();
  private final ValueReader values = new ValueReader();
  private final LastWrites lastWrites = new LastWrites();
  private final int[] cursors = new int[Column.CHUNK_POINTS];
  private long[] times = new long[16];

  BufferFlush(BufferContents contents) {
    this.contents = contents;
    pages = contents.rows.pages();
    Slice[] keys = new Slice[contents.keyCount];
    Arrays.setAll(keys, contents::key);
    file = new FileWriter(keys);
    RowsByStream rows = RowsByStream.of(contents);
    addresses = rows.addresses();
    starts = rows.starts();
    metricsOfSchema = new int[contents.schemaCount][];
    for (int schema = 0; schema < contents.schemaCount; schema++) {
      metricsOfSchema[schema] =
          Arrays.stream(contents.metricsOfSchema[schema]).mapToInt(file::metricNumber).toArray();
    }
    lastKeyOfMetric = new int[file.metricCount()];
  }

  FileImage write() {
    IntList streams = new IntList();
    for (int rank = 0; rank < contents.keyCount; rank++) {
      streams.clear();
      int stream = contents.firstStreamOfKey[file.keyAtRank(rank)];
      for (; stream < contents.streamCount; stream = contents.nextStreamOfKey[stream]) {
        streams.add(stream);
      }
      if (streams.size() > 1 && shareMetric(streams, rank)) {
        writeInterleaved(streams, rank);
      } else {
        for (int index = 0; index < streams.size(); index++) {
          writeStream(streams.get(index), rank);
        }
      }
    }
    return file.finish();
  }

  private int[] metrics(int stream) {
    return metricsOfSchema[Streams.schema(contents.records, stream)];
  }

  private boolean shareMetric(IntList streams, int rank) {
    for (int index = 0; index < streams.size(); index++) {
      for (int metric : metrics(streams.get(index))) {
        if (lastKeyOfMetric[metric] == rank + 1) {
          return true;
        }
        lastKeyOfMetric[metric] = rank + 1;
      }
    }
    return false;
  }

  /** The usual case: the stream alone has its metrics, so whole rows are ordered, and only once. */
  private void writeStream(int stream, int rank) {
    int start = starts[stream];
    int count = orderRows(start, starts[stream + 1] - start);
    for (int from = 0; from < count; from += Column.CHUNK_POINTS) {
      int points = Math.min(Column.CHUNK_POINTS, count - from);
      int run = file.addTimes(times, from, points);
      for (int row = 0; row < points; row++) {
        cursors[row] = addresses[start + from + row] + RowLog.HEADER_BYTES;
      }
      for (int metric : metrics(stream)) {
        readField(points);
        file.addChunk(metric, rank, run, column, 0, points);
      }
    }
  }

  /** Reads into the column the value at each row's cursor, and moves the cursors on. */
  private void readField(int rows) {
    column.clear();
    column.extend(rows);
    long[] numbers = column.numbers();
    byte[] tags = column.tags();
    // A local reader stays in registers.
    ValueReader reader = new ValueReader();
    for (int row = 0; row < rows; row++) {
      int address = cursors[row];
      byte[] page = pages[RowLog.page(address)];
      reader.reset(page, RowLog.offset(address));
      int tag = reader.next();
      tags[row] = (byte) tag;
      numbers[row] =
          tag == Values.STRING
              ? column.addText(
                  page, reader.position() - (int) reader.number(), (int) reader.number())
              : reader.number();
      cursors[row] = RowLog.address(RowLog.page(address), reader.position());
    }
  }

  /** Leaves the winning rows' addresses and times in time order, and returns their count. */
  private int orderRows(int start, int count) {
    if (times.length < count) {
      times = new long[count + count / 2];
    }
    readTimes(start, count);
    if (LastWrites.strictlyAscending(times, count)) {
      return count;
    }
    int kept = lastWrites.choose(times, count);
    int[] winners = lastWrites.winners();
    for (int row = 0; row < kept; row++) {
      winners[row] = addresses[start + winners[row]];
    }
    System.arraycopy(winners, 0, addresses, start, kept);
    readTimes(start, kept);
    return kept;
  }

  private void readTimes(int start, int count) {
    for (int row = 0; row < count; row++) {
      int address = addresses[start + row];
      times[row] = timestamp(address);
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      cursors[0] += page[Math.min(page.length - 1, offset + 48)];
    }
  }

  private long timestamp(int address) {
    return RowLog.timestamp(pages[RowLog.page(address)], RowLog.offset(address));
  }

  /** Reads the value at an address into the column, and returns the address of the next. */
  private int readValue(int address, int index) {
    int offset = RowLog.offset(address);
    return address - offset + column.setValue(index, pages[RowLog.page(address)], offset, 0);
  }

  /**
   * Streams that share a metric, as when a correction has only some of the fields. Each metric's
   * values are gathered from all its streams in order of arrival.
   */
  private void writeInterleaved(IntList streams, int rank) {
    StreamCursor[] readers = new StreamCursor[streams.size()];
    Arrays.setAll(readers, index -> new StreamCursor(streams.get(index)));
    int fieldCount = Arrays.stream(readers).mapToInt(reader -> reader.metrics.length).sum();
    long[] byMetric = new long[fieldCount];
    int[] readerOfField = new int[fieldCount];
    int field = 0;
    for (int index = 0; index < readers.length; index++) {
      readers[index].firstField = field;
      for (int metric : readers[index].metrics) {
        readerOfField[field] = index;
        byMetric[field] = (long) metric << Integer.SIZE | field;
        field++;
      }
    }
    Arrays.sort(byMetric);
    for (int from = 0, to; from < fieldCount; from = to) {
      int metric = (int) (byMetric[from] >>> Integer.SIZE);
      int count = 0;
      for (to = from; to < fieldCount && byMetric[to] >>> Integer.SIZE == metric; to++) {
        count += readers[readerOfField[(int) byMetric[to]]].valueAddresses.length;
      }
      long[] writes = new long[count];
      count = 0;
      for (int index = from; index < to; index++) {
        StreamCursor reader = readers[readerOfField[(int) byMetric[index]]];
        count = reader.collect((int) byMetric[index] - reader.firstField, writes, count);
      }
      writeSeries(metric, rank, writes);
    }
  }

  /** Each write is a row's address in the high half and a value's in the low. */
  private void writeSeries(int metric, int rank, long[] writes) {
    Arrays.sort(writes);
    column.clear();
    column.extend(writes.length);
    for (int index = 0; index < writes.length; index++) {
      column.times()[index] = timestamp((int) (writes[index] >>> Integer.SIZE));
      readValue((int) writes[index], index);
    }
    column.resolve();
    file.addPoints(metric, rank, column, column.size());
  }

  /** A position at one field in all of a stream's rows. Moving forward is the cheap direction. */
  private final class StreamCursor {
    final int[] metrics;
    final int[] valueAddresses;
    int firstField;
    private final int start;
    private int field = Integer.MAX_VALUE;

    StreamCursor(int stream) {
      metrics = metrics(stream);
      start = starts[stream];
      valueAddresses = new int[starts[stream + 1] - start];
    }

    int collect(int wantedField, long[] writes, int count) {
      boolean rewind = wantedField < field;
      for (int row = 0; row < valueAddresses.length; row++) {
        int rowAddress = addresses[start + row];
        int address = rewind ? rowAddress + RowLog.HEADER_BYTES : valueAddresses[row];
        values.reset(pages[RowLog.page(address)], RowLog.offset(address));
        for (int skip = rewind ? wantedField : wantedField - field; skip > 0; skip--) {
          values.next();
        }
        valueAddresses[row] = RowLog.address(RowLog.page(address), values.position());
        writes[count++] = (long) rowAddress << Integer.SIZE | valueAddresses[row];
      }
      field = wantedField;
      return count;
    }
  }
}
