package io.skerry.gateway.limits;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.RowsBuilder;
import io.skerry.rows.Schema;
import io.skerry.rows.ValueReader;
import io.skerry.write.SeriesHashes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Takes the points of new series out of a write. A row can lose some of its fields. */
final class KnownRows {
  /** A schema of the write without some of its fields. */
  private record Cut(int schema, BitSet without) {}

  private final RoutedRows rows;

  /** For each row, the number of its first point among all the write's. */
  private final int[] firstPoints;

  private final BitSet newPoints = new BitSet();

  KnownRows(RoutedRows rows) {
    this.rows = rows;
    int[] fields = Arrays.stream(rows.schemas()).mapToInt(Schema::size).toArray();
    firstPoints = new int[rows.count() + 1];
    for (int row = 0; row < rows.count(); row++) {
      firstPoints[row + 1] = firstPoints[row] + fields[rows.schemaIndexes()[row]];
    }
  }

  /** Takes a leader's answer, which has a bit for each field of each row that it was asked. */
  void markNew(SeriesHashes.Reader asked, BitSet isNew) {
    for (int bit = 0; asked.next(); ) {
      for (int field = 0; field < asked.fields(); field++) {
        if (isNew.get(bit++)) {
          newPoints.set(firstPoints[asked.row()] + field);
        }
      }
    }
  }

  /** Their places among all the write's points. */
  BitSet newPoints() {
    return newPoints;
  }

  RoutedRows build(Partitioner partitioner) {
    RowsBuilder known = new RowsBuilder(partitioner);
    known.allowAbridging();
    Map<Cut, Schema> schemas = new HashMap<>();
    for (int row = 0; row < rows.count(); row++) {
      BitSet without = newPoints.get(firstPoints[row], firstPoints[row + 1]);
      int fields = firstPoints[row + 1] - firstPoints[row];
      int kept = fields - without.cardinality();
      if (kept > 0) {
        Schema schema =
            kept == fields
                ? rows.schema(row)
                : schemas.computeIfAbsent(
                    new Cut(rows.schemaIndexes()[row], without), this::schemaOf);
        known.add(schema, kept, rows.key(row), rows.nanos(row), values(row, fields, without));
      }
    }
    return known.build().withPackedKeys(rows.packsKeys());
  }

  private Slice values(int row, int fields, BitSet without) {
    ByteWriter kept = new ByteWriter(rows.valuesLength(row));
    ValueReader values = new ValueReader();
    values.reset(rows.bodies(), rows.valuesOffset(row));
    for (int field = 0; field < fields; field++) {
      int from = values.position();
      values.next();
      if (!without.get(field)) {
        kept.write(rows.bodies(), from, values.position() - from);
      }
    }
    return kept.slice();
  }

  private Schema schemaOf(Cut cut) {
    return rows.schemas()[cut.schema].without(cut.without);
  }
}
