package io.skerry.lsm.buffer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Schemas.Renaming;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.Schema;
import io.skerry.rows.SpelledNames;
import io.skerry.rows.Spellings;
import io.skerry.series.ByteKeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of a buffer's {@link Schemas}. A schema of the region's table becomes one of
 * the buffer's own for each set of its fields that {@link Spellings} keeps apart under some key.
 * The first of those is its <em>usual</em> one, and nearly always the only one.
 */
final class OwnSchemas {
  static final int NONE = -1;

  /** An entry of a hash map, with its key and value. */
  private static final int ENTRY_BYTES = 96;

  /** A schema of the table whose names may clash, and the own ones that it has become. */
  private record Spelled(
      SpelledNames names,
      int start,
      Map<BitSet, Integer> byKeptApart,
      Map<Integer, Integer> unusualByKey) {}

  private final NumberedTexts texts;
  private final Spellings spellings;
  private final ByteKeyTable bytes = new ByteKeyTable();
  private final IntList starts = new IntList();

  // Both by a schema's number in the table.
  private final Int2IntHashMap usual = new Int2IntHashMap(NONE);
  private final Map<Integer, Spelled> spelled = new HashMap<>();

  private @Nullable Renaming[] renamings = {};
  private long otherBytes;

  OwnSchemas(NumberedTexts texts, Spellings spellings) {
    this.texts = texts;
    this.spellings = spellings;
  }

  /**
   * With what a flush takes for each field of a schema, since a field can be just five bytes of a
   * row and its schema.
   */
  long heapBytes() {
    return bytes.heapBytes() + starts.heapBytes() + otherBytes;
  }

  Schemas now() {
    return new Schemas(bytes.arena(), starts.array(), renamings, starts.size());
  }

  /** {@link #NONE} before the schema's first row. */
  int usual(int number) {
    return usual.get(number);
  }

  /** Finds or makes that of a row, unless its key has had a row under the usual one. */
  int of(int key, int number) {
    if (usual(number) == NONE) {
      Slice text = texts.text(number, new ByteWriter());
      int start = bytes.start(bytes.intern(text.array(), text.offset(), text.end()));
      SpelledNames names = SpelledNames.of(new Schema(text));
      usual.put(number, starts.size());
      if (names == null) {
        return add(start);
      }
      spelled.put(number, new Spelled(names, start, new HashMap<>(), new HashMap<>()));
      otherBytes += names.heapBytes() + 3 * ENTRY_BYTES;
    }
    Spelled schema = spelled.isEmpty() ? null : spelled.get(number);
    if (schema == null) {
      return usual(number);
    }
    Integer own = schema.unusualByKey.get(key);
    if (own == null) {
      BitSet apart = spellings.keptApart(schema.names, texts.text(key, new ByteWriter()));
      own = schema.byKeptApart.computeIfAbsent(apart, _ -> add(schema, apart));
      if (own != usual(number)) {
        schema.unusualByKey.put(key, own);
        otherBytes += ENTRY_BYTES;
      }
    }
    return own;
  }

  private int add(int start) {
    int own = starts.size();
    starts.add(start);
    otherBytes += (long) BufferFlush.HEAP_PER_FIELD * now().fieldCount(own);
    return own;
  }

  private int add(Spelled schema, BitSet apart) {
    int own = add(schema.start);
    otherBytes += 2 * ENTRY_BYTES + apart.size() / Byte.SIZE;
    if (apart.isEmpty()) {
      return own;
    }
    if (own >= renamings.length) {
      renamings = Arrays.copyOf(renamings, 2 * own + 1);
    }
    renamings[own] = new Renaming(schema.names, apart);
    Schemas all = now();
    all.forEachField(
        own,
        (field, suffixAt) -> {
          if (field == apart.length() - 1) {
            Slice name = all.name(own, field, suffixAt, new ByteWriter());
            spellings.report(new String(name.toArray(), UTF_8));
          }
        });
    return own;
  }
}
