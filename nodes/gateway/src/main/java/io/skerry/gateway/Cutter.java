package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchPacker;
import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.List;

/** Sorts the rows of a tick's writes into parts, and turns a part into a batch. */
final class Cutter {
  /** A part this large takes no further writes. One write's rows for a region are never split. */
  private static final int FULL_PART_BYTES = 1 << 20;

  private final Lanes lanes;
  private final BatchPacker packer = new BatchPacker();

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
  Slice encode(Part part) {
    packer.begin();
    int entry = part.firstEntry;
    do {
      packer.add(part.cut.write(entry).rows, part.cut.run(entry));
      entry = part.cut.next(entry);
    } while (entry != Cut.END);
    return packer.finish();
  }
}
