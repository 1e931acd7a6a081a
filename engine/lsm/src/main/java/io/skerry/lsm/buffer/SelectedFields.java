package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;

/** Which fields of a buffer's schemas a selection asks for. Each schema is counted once. */
final class SelectedFields {
  private final Schemas schemas;
  private final Selection selection;
  private final ByteWriter scratch = new ByteWriter();

  /** The length of every selected name, if that is known. Most names are then never spelled. */
  private final int nameLength;

  /** For each schema, one more than its count of selected fields, or zero if not yet known. */
  private final int[] counts;

  SelectedFields(Schemas schemas, Selection selection, ScanGuard guard) {
    this.schemas = schemas;
    this.selection = selection;
    nameLength = selection.metricLength();
    guard.reserve((long) Integer.BYTES * schemas.count());
    counts = new int[schemas.count()];
  }

  int count(int schema) {
    int known = counts[schema];
    return known == 0 ? countFirst(schema) : known - 1;
  }

  /** Apart, so that the compiler finds {@link #count} small enough to inline. */
  private int countFirst(int schema) {
    counts[schema] = 1 + forEach(schema, (_, _) -> {});
    return counts[schema] - 1;
  }

  /** Returns how many it has visited. */
  int forEach(int schema, Schemas.FieldVisitor visitor) {
    int visited = 0;
    int fields = schemas.fieldCount(schema);
    int at = schemas.prefixAt(schema);
    int prefixLength = schemas.length(at);
    boolean anyLength = nameLength == Selection.ANY_LENGTH || !schemas.isPlain(schema);
    for (int field = 0; field < fields; field++) {
      at = schemas.after(at);
      if (anyLength || prefixLength + schemas.length(at) == nameLength) {
        Slice name = schemas.name(schema, field, at, scratch);
        if (selection.matchesMetric(name.array(), 0, name.length())) {
          visitor.visit(field, at);
          visited++;
        }
      }
    }
    return visited;
  }
}
