package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.FileWriter;
import io.skerry.rows.ValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Flushes one key whose streams share a metric, as when a correction has only some of the fields.
 * Each metric's values are gathered from all its streams in order of arrival.
 */
final class InterleavedFlush {
  private record Field(Cursor cursor, int index) {}

  private final byte[][] pages;
  private final Map<Integer, List<Field>> fieldsOfMetric = new TreeMap<>();

  InterleavedFlush(byte[][] pages) {
    this.pages = pages;
  }

  void addStream(int[] metrics, int[] rowAddresses) {
    Cursor cursor = new Cursor(rowAddresses);
    for (int index = 0; index < metrics.length; index++) {
      fieldsOfMetric
          .computeIfAbsent(metrics[index], _ -> new ArrayList<>())
          .add(new Field(cursor, index));
    }
  }

  void write(FileWriter file, int keyRank, Column column) {
    fieldsOfMetric.forEach(
        (metric, fields) -> {
          gather(fields, column);
          file.addPoints(metric, keyRank, column);
        });
  }

  private void gather(List<Field> fields, Column column) {
    long[] writes = new long[fields.stream().mapToInt(field -> field.cursor.rows.length).sum()];
    int count = 0;
    for (Field field : fields) {
      field.cursor.moveTo(field.index);
      for (int row = 0; row < field.cursor.rows.length; row++) {
        writes[count++] = (long) field.cursor.rows[row] << Integer.SIZE | field.cursor.offsets[row];
      }
    }
    Arrays.sort(writes);
    column.clear();
    column.extend(count);
    for (int index = 0; index < count; index++) {
      int row = (int) (writes[index] >>> Integer.SIZE);
      byte[] page = pages[RowLog.page(row)];
      column.times()[index] = RowLog.timestamp(page, RowLog.offset(row));
      column.setValue(index, page, (int) writes[index], 0);
    }
    column.resolve();
  }

  /** The offset of one field in each of a stream's rows. Forward is the cheap direction. */
  private final class Cursor {
    final int[] rows;
    final int[] offsets;
    private int field = Integer.MAX_VALUE;

    Cursor(int[] rows) {
      this.rows = rows;
      offsets = new int[rows.length];
    }

    void moveTo(int wanted) {
      if (wanted < field) {
        Arrays.setAll(offsets, row -> RowLog.offset(rows[row]) + RowLog.HEADER_BYTES);
        field = 0;
      }
      ValueReader values = new ValueReader();
      for (int row = 0; row < rows.length; row++) {
        values.reset(pages[RowLog.page(rows[row])], offsets[row]);
        for (int skipped = field; skipped < wanted; skipped++) {
          values.next();
        }
        offsets[row] = values.position();
      }
      field = wanted;
    }
  }
}
