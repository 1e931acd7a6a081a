package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a flush may take for the series that several streams of a key share. A row of such a stream
 * can add two {@link SharedCuts}, unless the stream is its key's first. For the one writer.
 */
final class Overlaps {
  private static final long NONE = -1;

  /** The map has two longs for a name, and may be a third full. */
  private static final int HEAP_PER_NAME = 48;

  /** Two streams are never cut. */
  private static final int SCHEMAS_MIN = 3;

  /** By a name's hash, the first schema that has it. Null while there are too few. */
  private @Nullable Long2LongHashMap firstOfName;

  private final BitSet overlapping = new BitSet(0);
  private int schemasSeen;
  private int fieldsMax;
  private long rows;

  void onSchemaAdded(Schemas schemas) {
    if (schemas.count() < SCHEMAS_MIN) {
      return;
    }
    var names = firstOfName == null ? new Long2LongHashMap(NONE) : firstOfName;
    firstOfName = names;
    ByteWriter scratch = new ByteWriter();
    while (schemasSeen < schemas.count()) {
      int schema = schemasSeen++;
      schemas.forEachField(
          schema,
          (field, suffixAt) -> {
            Slice name = schemas.name(schema, field, suffixAt, scratch);
            long hash = Partitioner.hash(name.array(), name.offset(), name.length());
            long first = names.putIfAbsent(hash, schema);
            if (first != NONE) {
              mark(schemas, schema);
              mark(schemas, (int) first);
            }
          });
    }
  }

  private void mark(Schemas schemas, int schema) {
    if (!overlapping.get(schema)) {
      overlapping.set(schema);
      fieldsMax = Math.max(fieldsMax, schemas.fieldCount(schema));
    }
  }

  /** False if no row need be added. */
  boolean mayCome() {
    return firstOfName == null || fieldsMax > 0;
  }

  /** Takes in a row of a stream that is not its key's first. */
  void addRow(int schema) {
    rows += firstOfName == null || overlapping.get(schema) ? 1 : 0;
  }

  long heapBytes() {
    return firstOfName == null ? 0 : (long) HEAP_PER_NAME * firstOfName.size();
  }

  long flushBytes() {
    return fieldsMax == 0 ? 0 : 2 * rows * SharedCuts.heapOfCut(fieldsMax);
  }
}
