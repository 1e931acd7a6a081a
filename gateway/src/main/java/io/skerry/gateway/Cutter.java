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
   * The schemas of the batch in hand, each in one of two slots by its hash. One that loses its slot
   * is defined again, which costs bytes but is still a valid batch, and the same one at every
   * sending.
   */
  private final @Nullable Schema[] schemas = new Schema[SCHEMA_SLOTS];

  private final int[] schemaNumbers = new int[SCHEMA_SLOTS];
  private final long[] schemaBatches = new long[SCHEMA_SLOTS];
  private long batches;
  private int schemasDefined;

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
      for (int run = 0; run < rows.runs(); run++) {
        Lane lane = lanes.of(rows.regions()[run]);
        int entry = cut.add(index, run);
        Part part = lane.newest;
        if (part != null && part.cut == cut && part.bytes < FULL_PART_BYTES) {
          cut.link(part.lastEntry, entry);
        } else {
          part = new Part(lane, ++lane.lastSequence, cut, entry);
          lane.append(part);
          parts.add(part);
        }
        part.lastEntry = entry;
        part.bytes += rows.bytes(run);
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
    schemasDefined = 0;
    int entry = part.firstEntry;
    do {
      encodeRun(part.cut.write(entry).rows, part.cut.run(entry));
      entry = part.cut.next(entry);
    } while (entry != Cut.END);
    return batch;
  }

  @SuppressWarnings("ReferenceEquality")
  private void encodeRun(RoutedRows rows, int run) {
    int body = rows.offsets()[run];
    for (int row = rows.firstRows()[run]; row < rows.firstRows()[run + 1]; row++) {
      Schema schema = rows.schemas()[row];
      int slot = schema.hashCode() & (SCHEMA_SLOTS - 1);
      if (schemaBatches[slot] == batches && !schema.equals(schemas[slot])) {
        slot ^= 1;
      }
      boolean known = schemaBatches[slot] == batches && schema.equals(schemas[slot]);
      if (schemas[slot] != schema) {
        // Each parser has its own copy of a schema, and the next rows most likely share this one.
        schemas[slot] = schema;
      }
      if (known) {
        batch.writeVarInt(schemaNumbers[slot]);
      } else {
        schemaBatches[slot] = batches;
        schemaNumbers[slot] = schemasDefined;
        batch.writeVarInt(schemasDefined++);
        batch.writeSized(schema.bytes());
      }
      int length = Rows.length(rows.bodies(), body);
      batch.write(rows.bodies(), body, length);
      body += length;
    }
  }
}
