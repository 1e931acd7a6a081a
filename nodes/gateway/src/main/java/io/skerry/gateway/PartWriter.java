package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberSlots;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.RoutedRows;
import io.skerry.write.NumberedFrameWriter;

/**
 * Writes a frame's parts. It copies the runs that were packed with numbers that are still good, and
 * numbers the other rows itself.
 */
final class PartWriter {
  private static final long[] NO_TABLE = {};

  private final KeyNumbers numbers;
  private final NumberedFrameWriter frame = new NumberedFrameWriter();

  // The numbering of the part in hand, once it has had a row that was not packed.
  private long[] table = NO_TABLE;
  private int count;

  PartWriter(KeyNumbers numbers) {
    this.numbers = numbers;
  }

  void beginFrame() {
    frame.reset();
  }

  int size() {
    return frame.rows().size();
  }

  /** The frame's parts, valid until the next frame is begun. */
  Slice parts() {
    return frame.parts();
  }

  /** Writes a part of a new cut, which builds on the region's numbering and adds to it. */
  void write(Cut cut, int part, long gap) {
    int region = cut.region(part);
    int age = numbers.beginPart(region, cut.number);
    int known = numbers.count(region);
    begin(cut, part, gap, age, known);
    long lastNanos = 0;
    for (int run = cut.firstRun(part); run < cut.endRun(part); run++) {
      PackedRows rows = cut.rows(run);
      int offset = cut.offset(run);
      if (offset != PackedRows.LOOSE && numbers.isUnchangedSince(region, rows.lookedUpAfterCut)) {
        lastNanos = PackedRun.copy(rows.bytes, offset, lastNanos, frame.rows());
      } else {
        if (table.length == 0) {
          table = known == 0 ? NumberSlots.withRoomFor(0) : numbers.tables()[region];
        }
        lastNanos = writeRows(cut, run, lastNanos);
      }
    }
    if (table.length > 0) {
      numbers.keep(region, cut, table, count, frame.definitions().size());
      table = NO_TABLE;
    }
    frame.endPart();
  }

  /** Writes a part that defines all its numbers. They replace the leader's, and are not kept. */
  void writeAlone(Cut cut, int part, long gap) {
    numbers.forget(cut.region(part));
    begin(cut, part, gap, 0, 0);
    table = NumberSlots.withRoomFor(0);
    long lastNanos = 0;
    for (int run = cut.firstRun(part); run < cut.endRun(part); run++) {
      lastNanos = writeRows(cut, run, lastNanos);
    }
    table = NO_TABLE;
    frame.endPart();
  }

  private void begin(Cut cut, int part, long gap, int age, int known) {
    int rows = cut.rowCount(part);
    count = known;
    frame.beginPart(cut.region(part), gap, rows, cut.bytes(part), age, known);
    while (frame.wantsSample()) {
      frame.addSample(cut.key(part, frame.rowToSample(rows)));
    }
  }

  /** Returns the time of the run's last row. */
  private long writeRows(Cut cut, int run, long nanosBefore) {
    PackedRows packed = cut.rows(run);
    RoutedRows rows = packed.rows();
    ByteWriter out = frame.rows();
    long lastNanos = nanosBefore;
    for (int place = cut.firstPlace(run); place < cut.endPlace(run); place++) {
      int row = packed.row(place);
      int schema = schemaNumber(packed, rows.schemaIndexes()[row]);
      int key = keyNumber(rows, row);
      int valuesBytes = rows.valuesLength(row);
      byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + valuesBytes + Bytes.SHORT_COPY);
      int at =
          NumberedRows.putHead(
              array, out.size(), schema, key, valuesBytes, rows.nanos(row) - lastNanos);
      out.setSize(
          Bytes.copyWithSlack(rows.bodies(), rows.valuesOffset(row), array, at, valuesBytes));
      lastNanos = rows.nanos(row);
    }
    return lastNanos;
  }

  private int schemaNumber(PackedRows packed, int index) {
    long low = packed.schemaHashes[2 * index];
    long high = packed.schemaHashes[2 * index + 1];
    int number = NumberSlots.find(table, low, high);
    return number != NumberSlots.ABSENT
        ? number
        : define(low, high, packed.rows().schemas()[index].bytes());
  }

  private int keyNumber(RoutedRows rows, int row) {
    long low = rows.keyHashLow(row);
    long high = rows.keyHashHigh(row);
    int number = NumberSlots.find(table, low, high);
    return number != NumberSlots.ABSENT ? number : define(low, high, rows.key(row));
  }

  private int define(long low, long high, Slice text) {
    frame.definitions().writeSized(text);
    NumberSlots.add(table, low, high, count);
    if (NumberSlots.isCrowded(table, count + 1)) {
      table = NumberSlots.copy(table, 0, NumberSlots.withRoomFor(count + 1));
    }
    return count++;
  }
}
