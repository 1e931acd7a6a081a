package io.skerry.ingest.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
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

  private static final long METRIC_PREFIX = prefixOf("__name__".getBytes(UTF_8), 0, Long.BYTES);

  private byte[] key = new byte[ROOM_BYTES];
  private byte[] spare = new byte[ROOM_BYTES];
  private int length;

  /**
   * The key that was last copied out. Until the next {@link #reset} it is still the one in hand.
   */
  private byte[] copied = new byte[ROOM_BYTES];

  private int copiedLength = -1;
  private boolean isCopied;

  /** Where each label starts, and once they are being sorted, in the order found so far. */
  private final int[] starts = new int[Limits.LABELS + Limits.REQUEST_LABELS];

  private final long partitionPrefix;
  private int beforePartition;
  private int count;
  private RequestLabels requestLabels = RequestLabels.NONE;
  private int ownLength;
  private long lastPrefix;
  private boolean sorted;
  private @Nullable String flaw;

  /** The partition label is the first by name, or empty if whole keys are partitioned. */
  KeyWriter(String partitionLabel) {
    byte[] name = Arrays.copyOf(partitionLabel.getBytes(UTF_8), Long.BYTES);
    partitionPrefix = prefixOf(name, 0, Long.BYTES);
  }

  void reset() {
    if (isCopied) {
      byte[] free = copied;
      copied = key;
      key = free;
      isCopied = false;
    }
    beforePartition = 0;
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
      long prefix = prefixOf(text, name, nameLength);
      sorted &=
          prefix > lastPrefix || (prefix == lastPrefix && followsLast(text, name, nameLength));
      lastPrefix = prefix;
      starts[count++] = length;
      int at = Words.copySized(text, name, nameLength, key, length);
      length = Words.copySized(text, value, valueLength, key, at);
    }
  }

  /**
   * Adds remote write 1.0's labels for as long as they are plain: name then value, neither empty,
   * under 128 bytes together, in order, and not the metric name. Such a label holds its name and
   * value as a key does, each after one byte of length. Returns where the first other field starts.
   */
  int addPlainLabels(byte[] text, int position, int end) {
    if (end - position > Rows.MAX_KEY_BYTES - length) {
      return position;
    }
    byte[] key = this.key;
    int at = length;
    int count = this.count;
    int before = beforePartition;
    long last = lastPrefix;
    while (count < Limits.LABELS) {
      int head = Bytes.getInt(text, position);
      int labelEnd = position + 2 + ((head >>> 8) & 0xFF);
      int nameLength = head >>> 24;
      int value = position + 6 + nameLength;
      if ((head & PlainLabel.HEAD_MASK) != PlainLabel.HEAD
          || labelEnd > end
          || value >= labelEnd
          || nameLength == 0
          || (Bytes.getInt(text, value - 2) & 0xFFFF) != PlainLabel.valueHead(labelEnd - value)) {
        break;
      }
      long prefix = prefixOf(text, position + 4, nameLength);
      if (prefix <= last || prefix == METRIC_PREFIX) {
        break;
      }
      last = prefix;
      starts[count++] = at;
      at = Words.copyPairs(text, position + 3, nameLength + 1, key, at);
      at = Words.copyPairs(text, value - 1, labelEnd - value + 1, key, at);
      before = prefix < partitionPrefix ? at : before;
      position = labelEnd;
    }
    beforePartition = before;
    length = at;
    this.count = count;
    lastPrefix = last;
    return position;
  }

  int labels() {
    return count;
  }

  /** They hold for every key from now on. */
  void setRequestLabels(RequestLabels given) {
    requestLabels = given;
  }

  /** Comes after the series' own labels. */
  void addRequestLabels() {
    ownLength = length;
    Slice requestKey = requestLabels.asKey();
    byte[] text = requestKey.array();
    for (int label = 0; label < requestKey.length(); ) {
      int name = Keys.textStart(text, label);
      int nameEnd = Keys.textEnd(text, label);
      int value = Keys.textStart(text, nameEnd);
      label = Keys.textEnd(text, nameEnd);
      add(text, name, nameEnd - name, value, label - value);
    }
  }

  /**
   * Adds a label if it is plain: in order, not the metric name, and with texts of 1 to 127 bytes.
   */
  boolean addShort(byte[] text, int name, int nameLength, int value, int valueLength) {
    long prefix = prefixOf(text, name, nameLength);
    if (((nameLength - 1) | (valueLength - 1) | nameLength | valueLength) >>> 7 != 0
        || prefix <= lastPrefix
        || prefix == METRIC_PREFIX
        || count >= Limits.LABELS
        || length > Rows.MAX_KEY_BYTES - 256) {
      return false;
    }
    lastPrefix = prefix;
    starts[count++] = length;
    key[length] = (byte) nameLength;
    int at = Words.copyPairs(text, name, nameLength, key, length + 1);
    key[at] = (byte) valueLength;
    length = Words.copyPairs(text, value, valueLength, key, at + 1);
    beforePartition = prefix < partitionPrefix ? length : beforePartition;
    return true;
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

  /** A length of the finished key's start that is known to hold no partition label. */
  int bytesBeforePartitionLabels() {
    return sorted ? beforePartition : 0;
  }

  /** Returns the offset after the copy. */
  int copyTo(byte[] out, int at) {
    System.arraycopy(key, 0, out, at, length);
    isCopied = true;
    copiedLength = length;
    return at + length;
  }

  /** Whether the key that has just been finished is the same as the last that was copied. */
  boolean isRepeated() {
    return length == copiedLength && Arrays.equals(key, 0, length, copied, 0, length);
  }

  void forgetCopied() {
    copiedLength = -1;
  }

  /** A name's first eight bytes, as a number that sorts as they do. */
  private static long prefixOf(byte[] text, int name, int nameLength) {
    return Long.reverseBytes(Bytes.getLong(text, name) & Words.mask(nameLength)) ^ Long.MIN_VALUE;
  }

  private boolean followsLast(byte[] text, int name, int nameLength) {
    int last = starts[Math.max(0, count - 1)];
    return count == 0
        || Arrays.compareUnsigned(
                key, textStart(last), textEnd(last), text, name, name + nameLength)
            < 0;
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
