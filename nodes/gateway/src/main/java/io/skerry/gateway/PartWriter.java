package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberSlots;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.RoutedRows;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameWriter;
import java.util.Arrays;

/**
 * Writes a frame's parts. It copies the runs that were packed with numbers that are still good. Of
 * other rows it spells out the texts that have no number, once in a part, and asks for their
 * numbers.
 */
final class PartWriter {
  /** So that a part of very many new keys still fits a message. The rest is asked for next time. */
  private static final int ASKED_TEXTS_MAX = 1 << 17;

  private final KeyNumbers numbers;
  private final long[] fewSpelled = NumberSlots.withRoomFor(4);
  private final ByteWriter tags = new ByteWriter();

  // The part in hand.
  private NumberedFrameWriter frame = new NumberedFrameWriter();
  private int region;
  private int knownTexts;
  private long[] spelled = fewSpelled;
  private int spelledTexts;

  PartWriter(KeyNumbers numbers) {
    this.numbers = numbers;
  }

  /** Writes a part of a cut that has just been made. */
  void write(NumberedFrameWriter into, Cut cut, StagedRuns staged, int part, long gap) {
    int known = numbers.usableCount(cut.region(part));
    if (known == 0) {
      writeAlone(into, cut, part, gap);
      return;
    }
    begin(into, cut, part, staged.rows()[part], gap, known);
    boolean allHold = numbers.isUnchangedSince(region, staged.oldestVersion());
    long[] heads = staged.heads();
    ByteWriter out = frame.rows();
    long lastNanos = 0;
    for (int run = cut.firstRun(part), end = cut.endRun(part); run < end; run++) {
      int head = PackedRun.HEAD_WORDS * run;
      if (!allHold && !numbers.isUnchangedSince(region, cut.rows(run).numbersVersion)) {
        lastNanos = spellRows(cut, run, lastNanos);
      } else if (PackedRun.isLoose(heads, head)) {
        long firstNumbers = PackedRun.firstNumbers(heads, head);
        lastNanos = writeRows(cut, run, firstNumbers, PackedRun.tail(heads, head), lastNanos);
      } else if (PackedRun.isShort(heads, head)) {
        lastNanos = PackedRun.copyShort(heads, head, lastNanos, out);
      } else {
        lastNanos = PackedRun.copyLong(heads, head, cut.rows(run).tails, lastNanos, out);
      }
    }
    end();
  }

  /** Writes a part that spells out all its texts, so that any leader can take it. */
  void writeAlone(NumberedFrameWriter into, Cut cut, int part, long gap) {
    begin(into, cut, part, cut.rowCount(part), gap, 0);
    long lastNanos = 0;
    for (int run = cut.firstRun(part); run < cut.endRun(part); run++) {
      lastNanos = spellRows(cut, run, lastNanos);
    }
    end();
  }

  private void begin(NumberedFrameWriter into, Cut cut, int part, int rows, long gap, int known) {
    frame = into;
    region = cut.region(part);
    knownTexts = known;
    int numbering = known == 0 ? 0 : numbers.numbering(region);
    frame.beginPart(region, gap, rows, cut.bytes(part), numbering, known);
    if (cut.packsKeys) {
      frame.packDefinitions();
    }
    while (frame.wantsSample()) {
      frame.addSample(cut.key(part, frame.rowToSample(rows)));
    }
  }

  private void end() {
    if (spelledTexts > 0) {
      frame.ask(new NumberRequest(numbers.prefix(region), tags.slice()));
      tags.reset();
      Arrays.fill(fewSpelled, 0);
      spelled = fewSpelled;
      spelledTexts = 0;
    }
    frame.endPart();
  }

  private long spellRows(Cut cut, int run, long nanosBefore) {
    return writeRows(cut, run, PackedRun.NO_NUMBERS, PackedRun.NO_TAIL, nanosBefore);
  }

  /** Returns the time of the run's last row. */
  private long writeRows(Cut cut, int run, long firstNumbers, int tail, long nanosBefore) {
    PackedRows packed = cut.rows(run);
    RoutedRows rows = packed.rows();
    ByteWriter out = frame.rows();
    long lastNanos = nanosBefore;
    for (int first = cut.firstPlace(run), place = first; place < cut.endPlace(run); place++) {
      int row = packed.row(place);
      long known =
          place == first ? firstNumbers : PackedRun.laterNumbers(packed.tails, tail, place - first);
      int schema = PackedRun.schema(known);
      schema = schema >= 0 ? schema : spellSchema(packed, rows.schemaIndexes()[row]);
      int key = PackedRun.key(known);
      key = key >= 0 ? key : spellKey(rows, row);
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

  private int spellSchema(PackedRows packed, int index) {
    long low = packed.schemaHashes[2 * index];
    long high = packed.schemaHashes[2 * index + 1];
    int number = NumberSlots.find(spelled, low, high);
    if (number >= 0) {
      return number;
    } else if (spelledTexts < ASKED_TEXTS_MAX) {
      KeyNumbers.writeSchemaTag(region, low, high, tags);
    }
    return spell(low, high, packed.rows().schemas()[index].bytes());
  }

  private int spellKey(RoutedRows rows, int row) {
    long low = rows.keyHashLow(row);
    long high = rows.keyHashHigh(row);
    int number = NumberSlots.find(spelled, low, high);
    if (number >= 0) {
      return number;
    } else if (spelledTexts < ASKED_TEXTS_MAX) {
      KeyNumbers.writeKeyTag(low, high, rows.partition(row), rows.keyLength(row), tags);
    }
    return spell(low, high, rows.key(row));
  }

  private int spell(long low, long high, Slice text) {
    frame.define(text);
    if (NumberSlots.isCrowded(spelled, spelledTexts + 1)) {
      spelled = NumberSlots.copy(spelled, 0, NumberSlots.withRoomFor(spelledTexts + 1));
    }
    int number = knownTexts + spelledTexts++;
    NumberSlots.add(spelled, low, high, number);
    return number;
  }
}
