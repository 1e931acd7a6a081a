package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Turns a buffer's blocks into a file's columns. Streams are first put in the file's order of keys,
 * and a stream's <em>place</em> is its position in that order.
 */
final class BufferFlush {
  /** Keys are brought into the cache this many at a time, so that their misses overlap. */
  private static final int WARM_KEYS = 256;

  private static final int WARM_STREAMS = 32;

  /** For each field of a schema: its place among the names, and its metric's entry in the file. */
  static final int HEAP_PER_FIELD = SortedFields.HEAP_PER_FIELD + 64;

  /** Runs that take less are not worth {@link SharedCuts}. Senders on the clock make few. */
  private static final int UNCUT_RUN_BYTES = 2 << 20;

  private static final int PLACE_SHIFT = 24;
  private static final int METRIC_SHIFT = 2 * PLACE_SHIFT;
  private static final long FIELD_MASK = (1 << PLACE_SHIFT) - 1;

  private final BufferContents contents;
  private final FileWriter file = new FileWriter();
  private final FlushMetrics metrics;
  private final int[] spellings;

  private final int[] firstPlaceOfRank;
  private final int[] streamOfPlace;
  private final int[] schemaOfPlace;

  /** By group: all its rows. */
  private final RowBlock[][] blocks;

  private final StreamChunks chunks = new StreamChunks();
  private final Column column = new Column();
  private int warmedEnd;

  /** Keeps the warming reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

  BufferFlush(BufferContents contents) {
    spellings = new int[contents.schemas.count()];
    Arrays.setAll(spellings, contents.schemas::spelling);
    this.contents = contents;
    int[] keyAtRank =
        IntStream.range(0, contents.keyLimit)
            .filter(key -> contents.firstStream(key) >= 0)
            .toArray();
    contents.order.extendTo(contents.keyLimit);
    contents.order.sort(keyAtRank, ScanGuard.NONE);
    ByteWriter scratch = new ByteWriter();
    for (int rank = 0; rank < keyAtRank.length; rank++) {
      if (rank % WARM_KEYS == 0) {
        touched =
            contents.texts.warm(keyAtRank, rank, Math.min(keyAtRank.length, rank + WARM_KEYS));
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
    streamOfPlace = streams;
    blocks = new RowBlock[contents.groupCount][];
    Arrays.setAll(blocks, group -> blocksOf(contents.groups[group]));
  }

  private RowBlock[] blocksOf(StreamGroup group) {
    RowTail tail = group.shareTail();
    RowBlock[] sealed = tail.blocksWithin(Long.MIN_VALUE, Long.MAX_VALUE, contents.rowCount);
    int rest = tail.countUpTo(contents.rowCount);
    if (rest == 0) {
      return sealed;
    }
    RowBlock[] all = Arrays.copyOf(sealed, sealed.length + 1);
    all[sealed.length] = BlockWriter.write(tail, rest, group.slotCount(), group.fieldCount);
    return all;
  }

  FileImage write() {
    for (int first = 0; first < metrics.count(); first += FlushPass.METRICS_MAX) {
      FlushPass pass = new FlushPass(first, metrics.count());
      warmedEnd = 0;
      for (int rank = 0; rank + 1 < firstPlaceOfRank.length; rank++) {
        writeKey(pass, rank);
      }
      for (int metric = first; pass.has(metric); metric++) {
        file.endColumn(metrics.nextName(), pass.column(metric));
      }
    }
    return file.finish();
  }

  private void writeKey(FlushPass pass, int rank) {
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
      if (!shared) {
        writeStream(pass, rank, place);
      }
    }
    if (shared) {
      writeInterleaved(pass, rank, from, to);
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
    if (place >= warmedEnd) {
      warm(place);
    }
    chunks.start(blocksAt(place), slotAt(place), contents.rowCount);
    int[] metricOfField = metrics.of(schemaOfPlace[place]);
    for (int points = chunks.next(); points > 0; points = chunks.next()) {
      int run = file.addTimes(chunks.times(), 0, points);
      for (int field = 0; field < metricOfField.length; field++) {
        int metric = metricOfField[field];
        if (!pass.has(metric)) {
          continue;
        }
        chunks.readField(field, column);
        if (ChunkLimit.mayCut(column)) {
          System.arraycopy(chunks.times(), 0, column.times(), 0, points);
          file.addPoints(pass.column(metric), rank, column);
        } else {
          file.addChunk(pass.column(metric), rank, run, column, 0, points);
        }
      }
    }
  }

  /** Neighbours in the file may lie anywhere in the blocks. */
  private void warm(int first) {
    warmedEnd = Math.min(streamOfPlace.length, first + WARM_STREAMS);
    int sum = 0;
    for (int place = first; place < warmedEnd; place++) {
      int slot = slotAt(place);
      for (RowBlock block : blocksAt(place)) {
        sum += block.touch(block.start(slot));
      }
    }
    touched = sum;
  }

  /** For a key whose streams share a metric, as when a correction has only some of the fields. */
  private void writeInterleaved(FlushPass pass, int rank, int from, int to) {
    long[] fields = fieldsByMetric(pass, from, to);
    // Two streams share one set of series at most.
    boolean mayCut = to - from > 2 && file.runHeapBytes() > UNCUT_RUN_BYTES;
    long[] cuts = mayCut ? cutsOf(fields, from) : SharedCuts.NONE;
    for (int first = 0, end; first < fields.length; first = end) {
      end = seriesEnd(fields, first);
      var series = new SeriesRows(ScanGuard.NONE);
      for (int next = first; next < end; next++) {
        int place = from + placeIn(fields[next]);
        int field = (int) (fields[next] & FIELD_MASK);
        series.addStream(blocksAt(place), slotAt(place), contents.rowCount, field);
      }
      column.clear();
      series.read(Long.MIN_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE, column);
      int metric = pass.firstMetric() + (int) (fields[first] >>> METRIC_SHIFT);
      file.addPoints(pass.column(metric), rank, column, end - first > 1 ? cuts : SharedCuts.NONE);
    }
  }

  private long[] cutsOf(long[] fields, int from) {
    var cuts = new SharedCuts(stream -> timesAt(from + stream));
    for (int first = 0, end; first < fields.length; first = end) {
      end = seriesEnd(fields, first);
      if (end - first > 1) {
        cuts.addSeries(Arrays.stream(fields, first, end).mapToInt(BufferFlush::placeIn).toArray());
      }
    }
    return cuts.choose();
  }

  private long[] timesAt(int place) {
    LongStream.Builder times = LongStream.builder();
    chunks.start(blocksAt(place), slotAt(place), contents.rowCount);
    for (int points = chunks.next(); points > 0; points = chunks.next()) {
      Arrays.stream(chunks.times(), 0, points).forEach(times);
    }
    return times.build().toArray();
  }

  private static int seriesEnd(long[] fields, int first) {
    int end = first + 1;
    while (end < fields.length && fields[end] >>> METRIC_SHIFT == fields[first] >>> METRIC_SHIFT) {
      end++;
    }
    return end;
  }

  private static int placeIn(long field) {
    return (int) (field >>> PLACE_SHIFT & FIELD_MASK);
  }

  /** Each is a metric of the pass, above a place after the first, above a field. They ascend. */
  private long[] fieldsByMetric(FlushPass pass, int from, int to) {
    LongStream.Builder fields = LongStream.builder();
    for (int place = from; place < to; place++) {
      int[] metricOfField = metrics.of(schemaOfPlace[place]);
      int count = metrics.mayBeIn(pass, schemaOfPlace[place]) ? metricOfField.length : 0;
      for (int field = 0; field < count; field++) {
        if (pass.has(metricOfField[field])) {
          long metric = (long) metricOfField[field] - pass.firstMetric();
          fields.add(metric << METRIC_SHIFT | (long) (place - from) << PLACE_SHIFT | field);
        }
      }
    }
    return fields.build().sorted().toArray();
  }

  private RowBlock[] blocksAt(int place) {
    return blocks[Streams.group(contents.records, streamOfPlace[place])];
  }

  private int slotAt(int place) {
    return Streams.slot(contents.records, streamOfPlace[place]);
  }
}
