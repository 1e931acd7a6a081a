package io.skerry.storage.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.DeltaRows;
import io.skerry.rows.Digests;
import io.skerry.write.PartEntry;
import io.skerry.write.WriteMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyDictionaryReaderTest {
  private static final int UNPLACED = 0;

  private KeyDictionaryReader numbers = new KeyDictionaryReader(new Digests(0));

  @Test
  void holesOutlastAManifest() {
    assertThat(read(true, 7, 0, "ab", 0, 1)).containsExactly("a@0", "b@1");
    numbers.onEntryLost();
    assertThat(read(false, 7, 0, "", 2, 1)).containsExactly("b@1");
    reload();
    assertThat(read(false, 7, 0, "", 3, 0)).containsExactly("a@1");
    assertThat(read(false, 7, 4, "e", 0, 3, 4)).containsExactly("a@0", "e@2");
    reload();
    assertThat(read(false, 7, 5, "f", 2, 5, 4)).containsExactly("f@1", "e@2");
  }

  @Test
  void aManifestsNumbersAreNotTakenForAnotherHistorys() {
    read(true, 7, 0, "ab", 0, 1);
    reload();
    assertThat(read(false, 8, 2, "z", 0, 2)).containsExactly("z@1");
  }

  @Test
  void anEntryWithoutAPlaceIsNotReadWithoutTheNumbersBeforeIt() {
    assertThat(read(false, UNPLACED, 0, "c", 0, 2)).isEmpty();
    assertThat(read(false, UNPLACED, 0, "", 0)).isEmpty();
    assertThat(read(true, UNPLACED, 0, "", new int[0])).isEmpty();
    reload();
    assertThat(read(false, UNPLACED, 0, "a", 0)).containsExactly("a@0");
  }

  private void reload() {
    Slice saved = numbers.save();
    numbers = new KeyDictionaryReader(new Digests(0));
    numbers.load(saved);
  }

  /** Each letter is a text. Each row has one number for schema and key, and the next nanosecond. */
  private List<String> read(boolean restarts, int id, int first, String letters, int... keys) {
    ByteWriter texts = new ByteWriter();
    letters.chars().forEach(letter -> texts.writeSized(Slice.of(new byte[] {(byte) letter})));
    ByteWriter rows = new ByteWriter();
    for (int row = 0; row < keys.length; row++) {
      byte key = (byte) keys[row];
      rows.write(Slice.of(new byte[] {key, key, 1, (byte) (row == 0 ? 0 : 2)}));
    }
    ByteWriter entry = new ByteWriter();
    var frame =
        new WriteMessage.Frame(
            0, 1, 1, null, Slice.EMPTY, Slice.EMPTY, false, 1, false, true, Slice.EMPTY);
    if (id == UNPLACED) {
      // Version 2, as releases up to 0.5.0 logged it.
      entry.write(Slice.of(new byte[] {2, 0, 1, 1}));
      entry.writeVarInt(texts.size() << 1 | (restarts ? 1 : 0));
      entry.write(texts.slice());
      entry.write(rows.slice());
    } else {
      PartEntry.write(entry, frame, restarts, new PartEntry.Place(id, first), texts, rows);
    }
    PartEntry part = new PartEntry();
    part.reset(entry.slice());

    numbers.learn(part, 1);
    Slice readable = numbers.adrift() ? Slice.EMPTY : numbers.readable(part.rows());
    DeltaRows row = new DeltaRows();
    row.reset(readable.array(), readable.offset(), readable.length());
    List<String> found = new ArrayList<>();
    while (row.next()) {
      byte[] key =
          numbers
              .table()
              .texts()
              .text(numbers.tableNumbers().applyAsInt(row.key()), new ByteWriter())
              .toArray();
      found.add(new String(key, StandardCharsets.UTF_8) + "@" + row.nanos());
    }
    return found;
  }
}
