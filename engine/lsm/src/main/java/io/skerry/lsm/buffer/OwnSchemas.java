package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Schemas.Spelled;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.Schema;
import io.skerry.rows.SpelledNames;
import io.skerry.rows.Spellings;
import io.skerry.series.ByteKeyTable;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The writer's side of a buffer's {@link Schemas}, which it takes from the region's table. */
final class OwnSchemas {
  static final int NONE = -1;

  /** A {@link Spelled} with its sets and entries, but for their bits. */
  private static final int SPELLED_BYTES = 224;

  private static final int ENTRY_BYTES = 24;

  final Overlaps overlaps = new Overlaps();

  private final NumberedTexts texts;
  private final Spellings spellings;
  private final ByteKeyTable bytes = new ByteKeyTable();
  private final Int2IntHashMap byNumber = new Int2IntHashMap(NONE);

  private final IntList starts = new IntList();

  /** By the buffer's own number and the db. */
  private final Int2IntHashMap changesSeen = new Int2IntHashMap(NONE);

  // Both by the buffer's own number, and only for schemas with names that have other spellings.
  private final Int2IntHashMap variantsCharged = new Int2IntHashMap(0);
  private @Nullable Spelled[] spelled = {};

  private final BitSet rivals = new BitSet();

  private boolean anyInDoubt;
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
    return bytes.heapBytes() + starts.heapBytes() + overlaps.heapBytes() + otherBytes;
  }

  Schemas now() {
    return new Schemas(bytes.arena(), starts.array(), spelled, starts.size(), anyInDoubt);
  }

  int fieldCount(int own) {
    return now().fieldCount(own);
  }

  /** {@link #NONE} before the schema's first row. */
  int find(int number) {
    return byNumber.get(number);
  }

  /** Finds or makes that of a new stream. */
  int ofNewStream(int key, int number) {
    boolean isFirst = find(number) == NONE;
    int own = isFirst ? add(key, number) : find(number);
    Spelled known = own < spelled.length ? spelled[own] : null;
    if (known == null) {
      return own;
    }
    Slice labels = texts.text(key, new ByteWriter());
    int db = Spellings.dbOf(labels);
    int entry = own * Spellings.DBS + db;
    if (changesSeen.get(entry) != spellings.changes()) {
      if (!isFirst) {
        spellings.note(known.names(), db);
      }
      otherBytes += changesSeen.put(entry, spellings.changes()) == NONE ? ENTRY_BYTES : 0;
      known = known.doubting(spellings.inDoubt(known.names(), db), db);
      spelled[own] = known;
      rivals.set(own, spellings.isRival(known.names()));
    }
    if (rivals.get(own)) {
      spellings.noteRival(known.names(), labels);
    }
    if (known.dbs().get(db)) {
      anyInDoubt = true;
      otherBytes += 2 * Integer.BYTES;
      if (!isFirst) {
        chargeVariant(own, known.inDoubt().cardinality());
      }
    }
    return own;
  }

  /** {@link Naming} may make a schema for each set of the fields in doubt, and charges nothing. */
  private void chargeVariant(int own, int fieldsInDoubt) {
    int variants = variantsCharged.get(own) + 1;
    if (fieldsInDoubt >= Integer.SIZE || variants < 1L << fieldsInDoubt) {
      variantsCharged.put(own, variants);
      otherBytes += SPELLED_BYTES + flushBytes(own);
    }
  }

  private int dbOf(int key) {
    return Spellings.dbOf(texts.text(key, new ByteWriter()));
  }

  private long flushBytes(int own) {
    return (long) BufferFlush.HEAP_PER_FIELD * fieldCount(own);
  }

  private int add(int key, int number) {
    int own = starts.size();
    Slice text = texts.text(number, new ByteWriter());
    Schema schema = new Schema(text);
    byNumber.put(number, own);
    starts.add(bytes.start(bytes.intern(text.array(), text.offset(), text.end())));
    otherBytes += flushBytes(own);

    SpelledNames names = SpelledNames.of(schema);
    if (names != null) {
      if (own >= spelled.length) {
        spelled = Arrays.copyOf(spelled, 2 * own + 1);
      }
      BitSet renamed = spellings.note(names, dbOf(key));
      spelled[own] = new Spelled(names, renamed, new BitSet(0), new BitSet(0));
      otherBytes += names.heapBytes() + SPELLED_BYTES;
      if (!renamed.isEmpty()) {
        spellings.report(names.keptApart(renamed.length() - 1));
      }
    }
    overlaps.onSchemaAdded(now());
    return own;
  }
}
