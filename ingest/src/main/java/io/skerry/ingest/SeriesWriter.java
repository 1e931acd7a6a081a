package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes rows from series that come as labels and samples. Neighbouring samples that differ only in
 * their metric name share a row, so the rest of the system pays for them once.
 */
final class SeriesWriter {
  private static final long METRIC_LABEL = Bytes.getLong("__name__".getBytes(UTF_8), 0);
  private static final int MAX_MERGED = 64;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Input input;
  private final Output output;
  private final TokenTree tokens = new TokenTree();
  private byte[] text = Slice.EMPTY.array();

  /** The series' labels in name order, each as name offset and length, value offset and length. */
  private final int[] labels = new int[4 * (Limits.LABELS + 1)];

  private int labelsEnd;
  private int metricOffset;
  private int metricLength;
  private final byte[] key = new byte[Rows.MAX_KEY_BYTES + 4 * Long.BYTES];
  private int keyLength;
  private @Nullable String flaw;

  /** The last name of the row that may still take values, if there is such a row. */
  private @Nullable Token open;

  private byte[] out = Slice.EMPTY.array();
  private int openKeyLength;
  private long openTimestamp;
  private int openEnd;

  SeriesWriter(Input input, Output output) {
    this.input = input;
    this.output = output;
  }

  void beginRequest() {
    text = input.array();
    open = null;
  }

  void beginSeries() {
    labelsEnd = 0;
    metricLength = 0;
    flaw = null;
  }

  void addLabel(int name, int nameLength, int value, int valueLength) {
    if (valueLength == 0) {
      return;
    }
    if (nameLength == Long.BYTES && Bytes.getLong(text, name) == METRIC_LABEL) {
      if (metricLength > 0) {
        flaw = "a label is given twice";
      }
      metricOffset = value;
      metricLength = valueLength;
    } else if (nameLength == 0 || nameLength > Limits.NAME_BYTES) {
      flaw = nameLength == 0 ? "a label has no name" : Output.NAME_TOO_LONG;
    } else if (labelsEnd == 4 * Limits.LABELS) {
      flaw = Output.TOO_MANY_LABELS;
    } else if (insert(name, nameLength, value, valueLength) >= 0) {
      flaw = "a label is given twice";
    }
  }

  /** Says whether the labels are sound, so that samples may follow. */
  boolean endLabels() {
    if (input.databaseLength() > 0) {
      int name = input.databaseLabelOffset();
      int value = input.databaseOffset();
      int own = insert(name, value - name, value, input.databaseLength());
      if (own >= 0 && !input.isDatabase(labels[own + 2], labels[own + 3])) {
        flaw = Output.OTHER_DATABASE;
      }
    }
    if (flaw == null) {
      flaw = metricLength == 0 ? "the series has no __name__" : writeKey();
    }
    return flaw == null;
  }

  void addSample(long valueBits, long timestampMillis) {
    long timestamp = timestampMillis * NANOS_PER_MILLI;
    if (Math.multiplyHigh(timestampMillis, NANOS_PER_MILLI) != timestamp >> 63) {
      flaw = Output.TIME_OUT_OF_RANGE;
      return;
    }
    Token name = open != null && joinsOpenRow(timestamp) ? nameAfter(open) : null;
    if (name == null) {
      closeRow();
      name = nameAfter(tokens.root());
      if (name == null) {
        flaw = metricLength > Limits.NAME_BYTES ? Output.NAME_TOO_LONG : Output.NOT_UTF8;
        return;
      }
      out = output.reserveRow();
      openEnd = Words.copy(key, 0, keyLength, out, Rows.keyOffset(output.end()));
      openKeyLength = keyLength;
      openTimestamp = timestamp;
    }
    open = name;
    openEnd = Values.putDouble(out, openEnd, Double.longBitsToDouble(valueBits));
  }

  /** Marks the series as not stored in full. */
  void reject(String cause) {
    flaw = cause;
  }

  void endSeries(int number) {
    if (flaw != null && output.reject()) {
      String metric = new String(text, metricOffset, Math.min(metricLength, 100), UTF_8);
      output.explain("series " + number + (metric.isEmpty() ? "" : " " + metric) + ": " + flaw);
    }
  }

  void closeRow() {
    Token last = open;
    if (last != null) {
      open = null;
      int body = output.end();
      int valuesLength = openEnd - Rows.keyOffset(body) - openKeyLength;
      Rows.putHeader(out, body, openKeyLength, valuesLength, openTimestamp);
      output.addRow(last.schema == null ? makeSchema(last) : last.schema, last.depth);
    }
  }

  /** Sorts a label in and returns -1, or else the index of the one that has its name. */
  private int insert(int name, int nameLength, int value, int valueLength) {
    int index = labelsEnd;
    for (; index > 0; index -= 4) {
      int order = compare(labels[index - 4], labels[index - 3], name, nameLength);
      if (order == 0) {
        return index - 4;
      } else if (order < 0) {
        break;
      }
    }
    if (index < labelsEnd) {
      System.arraycopy(labels, index, labels, index + 4, labelsEnd - index);
    }
    labels[index] = name;
    labels[index + 1] = nameLength;
    labels[index + 2] = value;
    labels[index + 3] = valueLength;
    labelsEnd += 4;
    return -1;
  }

  private int compare(int left, int leftLength, int right, int rightLength) {
    int order = (text[left] & 0xFF) - (text[right] & 0xFF);
    return order != 0
        ? order
        : Arrays.compareUnsigned(text, left, left + leftLength, text, right, right + rightLength);
  }

  /** Fills {@link #key}, or returns why it cannot. */
  private @Nullable String writeKey() {
    int at = 0;
    for (int index = 0; index < labelsEnd; index += 2) {
      if (labels[index + 1] > Rows.MAX_KEY_BYTES - at) {
        return Output.KEY_TOO_LARGE;
      }
      at = Words.copySized(text, labels[index], labels[index + 1], key, at);
    }
    keyLength = at;
    if (at > Rows.MAX_KEY_BYTES) {
      return Output.KEY_TOO_LARGE;
    }
    if (!Words.isAscii(key, 0, at)) {
      for (int index = 0; index < labelsEnd; index += 2) {
        if (!Words.isUtf8(text, labels[index], labels[index] + labels[index + 1])) {
          return Output.NOT_UTF8;
        }
      }
    }
    return null;
  }

  private boolean joinsOpenRow(long timestamp) {
    int openKey = Rows.keyOffset(output.end());
    return timestamp == openTimestamp
        && keyLength == openKeyLength
        && Arrays.equals(key, 0, keyLength, out, openKey, openKey + keyLength);
  }

  /** The token of the series' metric name, unless that name is bad or cannot join the row. */
  private @Nullable Token nameAfter(Token previous) {
    Token token = previous.likelyNext;
    if (token != null && token.length == metricLength && token.isAt(text, metricOffset)) {
      return token;
    }
    int end = metricOffset + metricLength;
    if (metricLength > Limits.NAME_BYTES || previous.depth == MAX_MERGED) {
      return null;
    }
    token = tokens.find(previous, text, metricOffset, end);
    if (token == null) {
      String name = new String(text, metricOffset, metricLength, UTF_8);
      if (!Words.isUtf8(text, metricOffset, end)
          || previous.lastNames(previous.depth).contains(name)) {
        return null;
      }
      token = tokens.add(previous, text, metricOffset, end, name);
    }
    previous.expect(token);
    return token;
  }

  private Schema makeSchema(Token last) {
    List<String> names = last.lastNames(last.depth);
    String prefix = last.name.substring(0, last.name.indexOf('_') + 1);
    int shared = names.stream().allMatch(name -> name.startsWith(prefix)) ? prefix.length() : 0;
    Schema schema =
        Schema.of(
            prefix.substring(0, shared),
            names.stream().map(name -> name.substring(shared)).toList());
    last.schema = schema;
    tokens.charge(schema.bytes().length());
    return schema;
  }
}
