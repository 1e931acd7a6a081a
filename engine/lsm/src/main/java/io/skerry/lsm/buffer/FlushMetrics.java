package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;

/** Numbers the distinct metrics of a buffer in the order of their names. */
final class FlushMetrics {
  private final SortedFields fields;
  private final int[][] metricsOfSchema;

  /** For each schema, its lowest and highest metric. */
  private final int[] bounds;

  private final ByteWriter name = new ByteWriter();
  private int count;
  private int nextPlace;

  FlushMetrics(Schemas schemas, BitSet used) {
    metricsOfSchema = new int[schemas.count()][];
    Arrays.setAll(
        metricsOfSchema, schema -> new int[used.get(schema) ? schemas.fieldCount(schema) : 0]);
    fields =
        new SortedFields(schemas, Arrays.stream(metricsOfSchema).mapToInt(all -> all.length).sum());
    for (int schema : used.stream().toArray()) {
      schemas.forEachField(schema, (field, suffixAt) -> fields.add(schema, field, suffixAt));
    }
    fields.sort();
    for (int place = 0; place < fields.size(); count++) {
      for (int end = fields.metricEnd(place); place < end; place++) {
        metricsOfSchema[fields.schema(place)][fields.field(place)] = count;
      }
    }
    bounds = new int[2 * schemas.count()];
    for (int schema = 0; schema < schemas.count(); schema++) {
      IntSummaryStatistics all = Arrays.stream(metricsOfSchema[schema]).summaryStatistics();
      bounds[2 * schema] = all.getMin();
      bounds[2 * schema + 1] = all.getMax();
    }
  }

  int count() {
    return count;
  }

  /** The metric of each of a schema's fields. */
  int[] of(int schema) {
    return metricsOfSchema[schema];
  }

  /** False if the schema has no metric of the pass. */
  boolean mayBeIn(FlushPass pass, int schema) {
    return bounds[2 * schema + 1] >= pass.firstMetric()
        && bounds[2 * schema] < pass.firstMetric() + pass.size();
  }

  /** The name of metric 0, then that of metric 1, and so on. Valid until the next call. */
  Slice nextName() {
    int place = nextPlace;
    nextPlace = fields.metricEnd(place);
    return fields.name(place, name);
  }
}
