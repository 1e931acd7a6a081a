package io.skerry.gateway;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberedRows;
import io.skerry.write.WriteMessage;
import java.util.ArrayList;
import java.util.List;

/** A part of a numbered frame, taken apart. */
record SentPart(
    int region,
    long previousCut,
    int numbering,
    int known,
    List<Slice> definitions,
    List<Row> rows) {
  record Row(int key, long nanos) {}

  static List<SentPart> allOf(WriteMessage.Frame frame) {
    List<SentPart> parts = new ArrayList<>();
    for (ByteReader in = new ByteReader(frame.parts()); in.hasRemaining(); ) {
      int region = in.readVarInt();
      long gap = in.readVarLong();
      int rows = in.readVarInt();
      in.readVarInt();
      int numbering = in.readVarInt();
      int known = in.readVarInt();
      in.readSized();
      List<Slice> definitions = new ArrayList<>();
      for (ByteReader texts = new ByteReader(in.readSized()); texts.hasRemaining(); ) {
        definitions.add(texts.readSized());
      }
      long previousCut = gap == 0 ? 0 : frame.cut() - gap;
      parts.add(new SentPart(region, previousCut, numbering, known, definitions, read(in, rows)));
    }
    return parts;
  }

  private static List<Row> read(ByteReader in, int count) {
    List<Row> rows = new ArrayList<>();
    NumberedRows row = new NumberedRows();
    row.reset(in.array(), in.position(), in.remaining());
    while (rows.size() < count && row.next()) {
      rows.add(new Row(row.key(), row.nanos()));
    }
    in.skip(row.valuesOffset() + row.valuesLength() - in.position());
    return rows;
  }
}
