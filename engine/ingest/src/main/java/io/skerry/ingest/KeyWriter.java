package io.skerry.ingest;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds a key from labels. They nearly always come sorted, so each is written as it comes, and the
 * first eight bytes of its name are enough to confirm the order.
 */
final class KeyWriter {
  static final String GIVEN_TWICE = "a label is given twice";
  private static final int ROOM_BYTES = Rows.MAX_KEY_BYTES + 4 * Long.BYTES;

  private byte[] key = new byte[ROOM_BYTES];
  private byte[] spare = new byte[ROOM_BYTES];
  private int length;

  /** Where each label starts, and once they are being sorted, in the order found so far. */
  private final int[] starts = new int[Limits.LABELS + Limits.REQUEST_LABELS];

  private int count;
  private RequestLabels requestLabels = RequestLabels.NONE;
  private int ownLength;
  private long lastPrefix;
  private boolean sorted;
  private @Nullable String flaw;

  void reset() {
    length = 0;
    count = 0;
    lastPrefix = Long.MIN_VALUE;
    sorted = true;
    flaw = null;
  }

  void add(byte[] text, int name, int nameLength, int value, int valueLength) {
    if (nameLength == 0 || nameLength > Limits.NAME_BYTES) {
      flaw = nameLength == 0 ? "a label has no name" : Output.NAME_TOO_LONG;
    } else if (nameLength + valueLength > Rows.MAX_KEY_BYTES - length) {
      flaw = Output.KEY_TOO_LARGE;
    } else {
      long prefix =
          Long.reverseBytes(Bytes.getLong(text, name) & Words.mask(nameLength)) ^ Long.MIN_VALUE;
      sorted &= prefix > lastPrefix;
      lastPrefix = prefix;
      starts[count++] = length;
      int at = Words.copySized(text, name, nameLength, key, length);
      length = Words.copySized(text, value, valueLength, key, at);
    }
  }

  int labels() {
    return count;
  }

  /** Comes after the series' own labels. */
  void addRequestLabels(Input input) {
    requestLabels = input.requestLabels();
    ownLength = length;
    for (Input.Label label : input.labels()) {
      add(
          input.array(),
          label.nameOffset(),
          label.nameLength(),
          label.valueOffset(),
          label.valueLength());
    }
  }

  /** Completes the key, or returns why it cannot be stored. */
  @Nullable String finish() {
    if (flaw != null) {
      return flaw;
    } else if (length > Rows.MAX_KEY_BYTES) {
      return Output.KEY_TOO_LARGE;
    } else if (!Words.isAscii(key, 0, length) && !isUtf8()) {
      return Output.NOT_UTF8;
    }
    return sorted || sort() ? null : resolveRepeatedName();
  }

  int length() {
    return length;
  }

  /** Holds the key from its start, once it is finished. */
  byte[] array() {
    return key;
  }

  /** Returns the offset after the copy. */
  int copyTo(byte[] out, int at) {
    System.arraycopy(key, 0, out, at, length);
    return at + length;
  }

  boolean equalsRange(byte[] other, int from, int to) {
    return Arrays.equals(key, 0, length, other, from, to);
  }

  /** The slow way, for a series that has a label of the same name as one of the request's. */
  private @Nullable String resolveRepeatedName() {
    Map<String, String> own = Keys.decode(new Slice(key, 0, ownLength));
    if (own.size() < count - requestLabels.byName().size()) {
      return GIVEN_TWICE;
    }
    Slice resolved = Keys.encode(requestLabels.addTo(own));
    if (resolved.length() > Rows.MAX_KEY_BYTES) {
      return Output.KEY_TOO_LARGE;
    }
    length = resolved.length();
    System.arraycopy(resolved.array(), resolved.offset(), key, 0, length);
    return null;
  }

  private boolean isUtf8() {
    for (int text = 0; text < length; text = textEnd(text)) {
      if (!Words.isUtf8(key, textStart(text), textEnd(text))) {
        return false;
      }
    }
    return true;
  }

  /** Says whether the names all differ. */
  private boolean sort() {
    boolean moved = false;
    for (int next = 1; next < count; next++) {
      int label = starts[next];
      int place = next;
      for (; place > 0; place--) {
        int order = compareNames(starts[place - 1], label);
        if (order == 0) {
          return false;
        } else if (order < 0) {
          break;
        }
        starts[place] = starts[place - 1];
      }
      starts[place] = label;
      moved |= place < next;
    }
    if (moved) {
      byte[] ordered = spare;
      for (int index = 0, at = 0; index < count; index++) {
        at =
            Words.copy(
                key, starts[index], textEnd(textEnd(starts[index])) - starts[index], ordered, at);
      }
      spare = key;
      key = ordered;
    }
    return true;
  }

  private int compareNames(int left, int right) {
    int order = (key[textStart(left)] & 0xFF) - (key[textStart(right)] & 0xFF);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            key, textStart(left), textEnd(left), key, textStart(right), textEnd(right));
  }

  private int textStart(int offset) {
    return Keys.textStart(key, offset);
  }

  private int textEnd(int offset) {
    return Keys.textEnd(key, offset);
  }
}
