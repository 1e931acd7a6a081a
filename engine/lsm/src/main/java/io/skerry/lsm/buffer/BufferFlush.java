package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Turns a buffer's rows into a file's columns. Streams are first put in the file's order of keys,
 * and a stream's <em>place</em> is its position in that order.
 */
final class BufferFlush {
  /** Keys and rows are brought into the cache this many at a time, so that their misses overlap. */
  private static final int WARM_ROWS = 256;

  private static final int CACHE_LINE_BYTES = 64;

  /** For each field of a schema: its place among the names, and its metric's entry in the file. */
  static final int HEAP_PER_FIELD = SortedFields.HEAP_PER_FIELD + 64;

  private final byte[][] pages;
  private final FileWriter file = new FileWriter();

  private final FlushMetrics metrics;
  private final int[] spellings;

  private final int[] firstPlaceOfRank;
  private final int[] schemaOfPlace;
  private final int[] addresses;
  private final int[] starts;

  private final Column column = new Column();
  private final LastWrites lastWrites = new LastWrites();

  /** The address of each row's next value, and last a sum that keeps warming reads alive. */
  private final int[] cursors = new int[Column.CHUNK_POINTS + 1];

  private long[] times = new long[16];
  private int warmedEnd;

  BufferFlush(BufferContents contents) {
    spellings = new int[contents.schemas.count()];
    Arrays.setAll(spellings, contents.schemas::spelling);
    pages = contents.rows.pages();
    int[] keyAtRank =
        IntStream.range(0, contents.keyLimit)
            .filter(key -> contents.firstStream(key) >= 0)
            .toArray();
    contents.order.extendTo(contents.keyLimit);
    contents.order.sort(keyAtRank, ScanGuard.NONE);
    ByteWriter scratch = new ByteWriter();
    for (int rank = 0; rank < keyAtRank.length; rank++) {
      if (rank % WARM_ROWS == 0) {
        cursors[Column.CHUNK_POINTS] =
            contents.texts.warm(keyAtRank, rank, Math.min(keyAtRank.length, rank + WARM_ROWS));
      }
      file.addKey(contents.texts.text(keyAtRank[rank], scratch));
    }
    metrics = new FlushMetrics(contents.schemas, contents.usedSchemas());

    firstPlaceOfRank = new int[contents.keyCount + 1];
    int[] streams = new int[contents.streamCount];
    int place = 0;
    for (int rank = 0; rank < contents.keyCount; rank++) {
      int stream = contents.firstStream(keyAtRank[rank]);
      for (; stream >= 0; stream = contents.nextStream(stream)) {
        streams[place++] = stream;
      }
      firstPlaceOfRank[rank + 1] = place;
    }
    schemaOfPlace = new int[streams.length];
    Arrays.setAll(schemaOfPlace, at -> contents.schemaOf(streams[at]));
    RowsByStream rows = RowsByStream.of(contents, streams);
    addresses = rows.addresses();
    starts = rows.starts();
  }

  FileImage write() {
    for (int first = 0; first < metrics.count(); first += FlushPass.METRICS_MAX) {
      FlushPass pass = new FlushPass(first, metrics.count());
      InterleavedFlush interleaved = new InterleavedFlush(pages, addresses, pass);
      warmedEnd = 0;
      for (int rank = 0; rank + 1 < firstPlaceOfRank.length; rank++) {
        writeKey(pass, interleaved, rank);
      }
      for (int metric = first; pass.has(metric); metric++) {
        file.endColumn(metrics.nextName(), pass.column(metric));
      }
    }
    return file.finish();
  }

  private void writeKey(FlushPass pass, InterleavedFlush interleaved, int rank) {
    int from = firstPlaceOfRank[rank];
    int to = firstPlaceOfRank[rank + 1];
    boolean shared = to - from > 1 && shareMetric(pass, rank, from, to);
    for (int place = from; place < to; place++) {
      if (!metrics.mayBeIn(pass, schemaOfPlace[place])) {
        continue;
      }
      for (int metric : metrics.of(schemaOfPlace[place])) {
        if (pass.has(metric)) {
          pass.column(metric).spell(rank, spellings[schemaOfPlace[place]]);
        }
      }
      if (shared) {
        interleaved.addStream(metrics.of(schemaOfPlace[place]), starts[place], starts[place + 1]);
      } else {
        writeStream(pass, rank, place);
      }
    }
    if (shared) {
      interleaved.write(file, rank, column);
    }
  }

  private boolean shareMetric(FlushPass pass, int rank, int from, int to) {
    for (int place = from; place < to; place++) {
      if (metrics.mayBeIn(pass, schemaOfPlace[place])) {
        for (int metric : metrics.of(schemaOfPlace[place])) {
          if (pass.has(metric) && pass.isRepeat(metric, rank)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The usual case: the stream alone has its metrics, so whole rows are ordered, and only once. */
  private void writeStream(FlushPass pass, int rank, int place) {
    int start = starts[place];
    int count = orderRows(start, starts[place + 1] - start);
    for (int from = 0; from < count; from += Column.CHUNK_POINTS) {
      int points = Math.min(Column.CHUNK_POINTS, count - from);
      int run = file.addTimes(times, from, points);
      startRows(start + from, points);
      for (int metric : metrics.of(schemaOfPlace[place])) {
        readField(points);
        if (!pass.has(metric)) {
          continue;
        }
        if (ChunkLimit.mayCut(column)) {
          System.arraycopy(times, from, column.times(), 0, points);
          file.addPoints(pass.column(metric), rank, column);
        } else {
          file.addChunk(pass.column(metric), rank, run, column, 0, points);
        }
      }
    }
  }

  /** Puts the cursors on a chunk's rows, and touches what lies between the ends of wide ones. */
  private void startRows(int from, int rows) {
    int sum = 0;
    for (int row = 0; row < rows; row++) {
      int address = addresses[from + row];
      cursors[row] = address + RowLog.HEADER_BYTES;
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      int end = offset + RowLog.rowBytes(page, offset);
      for (int at = offset + CACHE_LINE_BYTES; at < end; at += CACHE_LINE_BYTES) {
        sum += page[at];
      }
    }
    cursors[Column.CHUNK_POINTS] = sum;
  }

  /** Reads into the column the value at each row's cursor, and moves the cursors on. */
  private void readField(int rows) {
    column.clear();
    column.extend(rows);
    for (int row = 0; row < rows; row++) {
      int address = cursors[row];
      int offset = RowLog.offset(address);
      cursors[row] =
          address - offset + column.setValue(row, pages[RowLog.page(address)], offset, 0);
    }
  }

  /** Leaves the winning rows' addresses and times in time order, and returns their count. */
  private int orderRows(int start, int count) {
    if (times.length < count) {
      times = new long[count + count / 2];
    }
    if (start + count > warmedEnd) {
      warm(Math.max(start, warmedEnd), Math.min(addresses.length, start + count + WARM_ROWS));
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
    // A later pass finds only repeats of a winner in place of the losers.
    Arrays.fill(addresses, start + kept, start + count, winners[kept - 1]);
    readTimes(start, kept);
    return kept;
  }

  /** Touches both ends of each row, taking all to be as long as the first. */
  private void warm(int from, int to) {
    int first = addresses[from];
    int reach = RowLog.rowBytes(pages[RowLog.page(first)], RowLog.offset(first));
    int sum = 0;
    for (int row = from; row < to; row++) {
      byte[] page = pages[RowLog.page(addresses[row])];
      int offset = RowLog.offset(addresses[row]);
      sum += page[offset + Long.BYTES] + page[Math.min(page.length - 1, offset + reach)];
    }
    cursors[Column.CHUNK_POINTS] = sum;
    warmedEnd = to;
  }

  private void readTimes(int start, int count) {
    for (int row = 0; row < count; row++) {
      int address = addresses[start + row];
      times[row] = RowLog.timestamp(pages[RowLog.page(address)], RowLog.offset(address));
    }
  }
}
