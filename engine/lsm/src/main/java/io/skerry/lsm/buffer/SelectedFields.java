package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;

/** Which fields of a buffer's schemas a selection asks for. Each schema is looked at once. */
final class SelectedFields {
  private final Schemas schemas;
  private final Selection selection;
  private final ByteWriter scratch = new ByteWriter();

  /** For each schema, one more than its count of selected fields, or zero if not yet known. */
  private final int[] counts;

  SelectedFields(Schemas schemas, Selection selection, ScanGuard guard) {
    this.schemas = schemas;
    this.selection = selection;
    guard.reserve((long) Integer.BYTES * schemas.count());
    counts = new int[schemas.count()];
  }

  int count(int schema) {
    if (counts[schema] == 0) {
      counts[schema] = 1;
      forEach(schema, (_, _) -> counts[schema]++);
    }
    return counts[schema] - 1;
  }

  void forEach(int schema, Schemas.FieldVisitor visitor) {
    schemas.forEachField(
        schema,
        (field, suffixAt) -> {
          Slice name = schemas.name(schema, suffixAt, scratch);
          if (selection.matchesMetric(name.array(), 0, name.length())) {
            visitor.visit(field, suffixAt);
          }
        });
  }
}
