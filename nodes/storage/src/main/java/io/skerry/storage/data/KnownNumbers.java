package io.skerry.storage.data;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Definitions;
import io.skerry.rows.NumberedRows;
import io.skerry.write.PartEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the numbers of a region's next entry stand for. All are known, unless a forced recovery has
 * given up an entry that may have defined some, or started them again. A row is read only if its
 * numbers are certain.
 */
final class KnownNumbers {
  /** No key or schema of under 128 bytes begins with this byte. */
  private static final byte NO_TEXT = (byte) 0xFF;

  /** Stands in for a definition that is lost. */
  private static final Slice UNKNOWN = Slice.of(new byte[] {NO_TEXT});

  /** In a manifest, an id and whether there are holes come first, in the guise of a text. */
  private static final int HEAD_BYTES = 3 + Integer.BYTES;

  private @Nullable Definitions definitions;

  /** That of the entries' {@link PartEntry.Place}; 0 if they have none. */
  private int id;

  private boolean holes;
  private boolean adrift;

  /** Whether it cannot tell what any number of the next entry means, unless that entry says. */
  boolean adrift() {
    return adrift;
  }

  boolean whole() {
    return !holes && !adrift;
  }

  Definitions definitions() {
    return Objects.requireNonNull(definitions, "numbers are defined");
  }

  long heapBytes() {
    return definitions == null ? 0 : definitions.heapBytes();
  }

  void forget() {
    definitions = null;
    id = 0;
    holes = false;
    adrift = false;
  }

  void onEntryLost() {
    holes = true;
    adrift = true;
  }

  /** Takes in the next entry's definitions. It is {@link #adrift} if it cannot place them. */
  void learn(PartEntry part) {
    if (part.restartsNumbers() || !part.numbered()) {
      forget();
      id = part.numbering();
    } else if (part.numbering() != 0) {
      if (part.numbering() != id) {
        forget();
        id = part.numbering();
        holes = true;
      }
      adrift = false;
      if (part.defines() && part.firstNumber() > count()) {
        addUnknown(part.firstNumber() - count());
      }
    } else if (adrift || id != 0) {
      adrift = true;
      return;
    }
    // Such an entry continues numbers that had no text yet, or ones that the manifest lacks.
    boolean doubtful = definitions == null && id == 0 && part.numbered() && !part.restartsNumbers();
    if (part.defines()) {
      add(part.definitions());
    }
    adrift = doubtful && !NumberedRows.areBelow(part.rows(), count());
  }

  /** Those rows of the entry just learned whose numbers are known. */
  Slice readable(Slice rows) {
    return holes
        ? NumberedRows.filter(
            rows, number -> number < count() && !definitions().text(number).equals(UNKNOWN))
        : rows;
  }

  /** What a manifest needs for the entries after it. It must not be {@link #adrift}. */
  Slice save() {
    if (definitions == null) {
      return Slice.EMPTY;
    } else if (id == 0) {
      return definitions.all();
    }
    ByteWriter out = new ByteWriter(HEAD_BYTES + definitions.all().length());
    out.writeByte(HEAD_BYTES - 1);
    out.writeByte(NO_TEXT);
    out.writeByte(holes ? 1 : 0);
    out.writeInt(id);
    out.write(definitions.all());
    return out.slice();
  }

  /** Goes back to what was {@linkplain #save saved}. */
  void load(Slice saved) {
    forget();
    byte[] bytes = saved.array();
    int at = saved.offset();
    if (saved.length() > HEAD_BYTES && bytes[at] == HEAD_BYTES - 1 && bytes[at + 1] == NO_TEXT) {
      holes = bytes[at + 2] != 0;
      id = Bytes.getInt(bytes, at + 3);
      add(saved.slice(HEAD_BYTES, saved.length() - HEAD_BYTES));
    } else if (saved.length() > 0) {
      add(saved);
    }
  }

  private int count() {
    return definitions == null ? 0 : definitions.count();
  }

  private void addUnknown(int count) {
    ByteWriter texts = new ByteWriter();
    for (int text = 0; text < count; text++) {
      texts.writeSized(UNKNOWN);
    }
    add(texts.slice());
    holes = true;
  }

  private void add(Slice texts) {
    if (definitions == null) {
      definitions = new Definitions();
    }
    definitions.add(texts);
  }
}
