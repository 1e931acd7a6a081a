package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the rows of a tick's writes into parts, and turns a part into a batch. */
final class Cutter {
  /** A part this large takes no further writes. One write's rows for a region are never split. */
  private static final int FULL_PART_BYTES = 1 << 20;

  private static final int SCHEMA_SLOTS = 256;

  private final Lanes lanes;
  private ByteWriter batch = new ByteWriter();

  /**
   * The schemas of the batch in hand, by hash. One that loses its slot is defined again, which
   * costs bytes but is still a valid batch, and the same one at every sending.
   */
  private final @Nullable Schema[] schemas = new Schema[SCHEMA_SLOTS];

  private final int[] schemaNumbers = new int[SCHEMA_SLOTS];
  private final long[] schemaBatches = new long[SCHEMA_SLOTS];
  private long batches;

  Cutter(Lanes lanes) {
    this.lanes = lanes;
  }

  /** Appends new parts to the lanes, and returns them in the order they must be sent. */
  @SuppressWarnings("ReferenceEquality")
  List<Part> cut(List<Write> writes, long nowNanos) {
    Cut cut = new Cut(writes, nowNanos);
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      RoutedRows rows = writes.get(index).rows;
      int body = 0;
      for (int row = 0; row < rows.count(); row++) {
        Lane lane = lanes.of(rows.regions()[row]);
        int entry = cut.add(index, row, body);
        Part part = lane.newest;
        if (part != null
            && part.cut == cut
            && (part.bytes < FULL_PART_BYTES || cut.writeIndex(part.lastEntry) == index)) {
          cut.link(part.lastEntry, entry);
        } else {
          part = new Part(lane, ++lane.lastSequence, cut, entry);
          lane.append(part);
          parts.add(part);
        }
        int length = Rows.length(rows.bodies(), body);
        part.lastEntry = entry;
        part.bytes += length;
        body += length;
      }
    }
    return parts;
  }

  /** The part's batch, valid until the next call. */
  ByteWriter encode(Part part) {
    if (batch.size() > 2 * FULL_PART_BYTES) {
      batch = new ByteWriter();
    }
    batch.reset();
    batch.writeByte(Rows.BATCH_VERSION);
    batches++;
    int defined = 0;
    Cut cut = part.cut;
    int entry = part.firstEntry;
    do {
      RoutedRows rows = cut.write(entry).rows;
      Schema schema = rows.schemas()[cut.row(entry)];
      int slot = schema.hashCode() & (SCHEMA_SLOTS - 1);
      if (schemaBatches[slot] == batches && schema.equals(schemas[slot])) {
        batch.writeVarInt(schemaNumbers[slot]);
      } else {
        schemas[slot] = schema;
        schemaBatches[slot] = batches;
        schemaNumbers[slot] = defined;
        batch.writeVarInt(defined++);
        batch.writeSized(schema.bytes());
      }
      int body = cut.bodyOffset(entry);
      batch.write(rows.bodies(), body, Rows.length(rows.bodies(), body));
      entry = cut.next(entry);
    } while (entry != Cut.END);
    return batch;
  }
}
