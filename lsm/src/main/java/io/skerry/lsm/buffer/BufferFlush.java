package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns a buffer's rows into a file's columns, a key at a time. */
final class BufferFlush {
  private final BufferContents contents;
  private final FileWriter file;

  /** For each schema, the file's number for each of its metrics. */
  private final int[][] metricsOfSchema;

  /** For each metric, the rank of the last key that was seen to have it, plus one. */
  private final int[] lastKeyOfMetric;

  private final Column column = new Column();
  private final LastWrites lastWrites = new LastWrites();
  private final InterleavedSeries interleaved = new InterleavedSeries();
  private final StreamRows rows;

  BufferFlush(BufferContents contents) {
    this.contents = contents;
    rows = new StreamRows(contents);
    Slice[] keys = new Slice[contents.keyCount];
    Arrays.setAll(keys, contents::key);
    file = new FileWriter(keys);
    metricsOfSchema = new int[contents.schemaCount][];
    for (int schema = 0; schema < contents.schemaCount; schema++) {
      metricsOfSchema[schema] =
          Arrays.stream(contents.metricsOfSchema[schema]).mapToInt(file::metricNumber).toArray();
    }
    lastKeyOfMetric = new int[file.metricCount()];
  }

  FileImage write() {
    int[] streams = new int[contents.streamCount];
    int[] ends = new int[contents.keyCount];
    int count = 0;
    for (int rank = 0; rank < contents.keyCount; rank++) {
      int stream = contents.firstStreamOfKey[file.keyAtRank(rank)];
      for (; stream < contents.streamCount; stream = contents.nextStreamOfKey[stream]) {
        streams[count++] = stream;
      }
      ends[rank] = count;
    }
    ChunkWarmer warmer = new ChunkWarmer(contents, streams);
    for (int rank = 0, start = 0; rank < contents.keyCount; start = ends[rank++]) {
      if (ends[rank] - start > 1 && shareMetric(streams, start, ends[rank], rank)) {
        writeInterleaved(Arrays.copyOfRange(streams, start, ends[rank]), rank);
      } else {
        for (int index = start; index < ends[rank]; index++) {
          warmer.approach(index);
          writeStream(streams[index], rank);
        }
      }
    }
    return file.finish();
  }

  private int[] metrics(int stream) {
    return metricsOfSchema[Streams.schema(contents.records, stream)];
  }

  private boolean shareMetric(int[] streams, int from, int to, int rank) {
    for (int index = from; index < to; index++) {
      for (int metric : metrics(streams[index])) {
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
    rows.findAll(stream, Long.MIN_VALUE, Long.MAX_VALUE);
    rows.resolve(lastWrites);
    for (int from = 0; from < rows.count(); from += Column.CHUNK_POINTS) {
      int points = Math.min(Column.CHUNK_POINTS, rows.count() - from);
      int run = file.addTimes(rows.times(), from, points);
      for (int metric : metrics(stream)) {
        column.clear();
        rows.readValues(from, points, 0, column, column.extend(points));
        file.addChunk(metric, rank, run, column, 0, points);
      }
    }
  }

  /** Streams that share a metric. Each metric is gathered from all the streams that have it. */
  private void writeInterleaved(int[] streams, int rank) {
    record Field(FieldCursor cursor, int index) {}
    Map<Integer, List<Field>> fieldsOfMetric = new TreeMap<>();
    for (int stream : streams) {
      FieldCursor cursor = new FieldCursor(stream);
      int[] metrics = metrics(stream);
      for (int index = 0; index < metrics.length; index++) {
        fieldsOfMetric
            .computeIfAbsent(metrics[index], _ -> new ArrayList<>())
            .add(new Field(cursor, index));
      }
    }
    fieldsOfMetric.forEach(
        (metric, fields) -> {
          fields.forEach(field -> field.cursor.gather(field.index));
          column.clear();
          interleaved.drainTo(column);
          column.resolve();
          file.addPoints(metric, rank, column, column.size());
        });
  }

  /** A position at one field in all of a stream's rows. Moving forward is the cheap direction. */
  private final class FieldCursor {
    private final StreamRows streamRows = new StreamRows(contents);
    private final int stream;
    private int nextField = Integer.MAX_VALUE;

    FieldCursor(int stream) {
      this.stream = stream;
    }

    void gather(int field) {
      if (field < nextField) {
        streamRows.findAll(stream, Long.MIN_VALUE, Long.MAX_VALUE);
        nextField = 0;
      }
      interleaved.add(streamRows, field - nextField);
      nextField = field + 1;
    }
  }
}
