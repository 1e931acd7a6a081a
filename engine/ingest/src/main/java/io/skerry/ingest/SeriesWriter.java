package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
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

  private final KeyWriter key;
  private int metricOffset;
  private int metricLength;

  /** The series' metric name, once a sample has needed it as text. */
  private @Nullable String metricText;

  private @Nullable String flaw;

  /** The last name of the row that may still take values, if there is such a row. */
  private @Nullable Token open;

  private byte[] out = Slice.EMPTY.array();
  private int openKeyLength;
  private int openBeforePartition;
  private long openTimestamp;
  private int openEnd;

  SeriesWriter(Input input, Output output) {
    this.input = input;
    this.output = output;
    key = new KeyWriter(output.firstPartitionLabel());
  }

  void beginRequest() {
    text = input.array();
    open = null;
  }

  void beginSeries() {
    key.reset();
    metricLength = 0;
    metricText = null;
    flaw = null;
  }

  /** See {@link KeyWriter#addPlainLabels}. */
  int addPlainLabels(int position, int end) {
    return key.addPlainLabels(text, position, end);
  }

  void addLabel(int name, int nameLength, int value, int valueLength) {
    if (!key.addShort(text, name, nameLength, value, valueLength)) {
      addOtherLabel(name, nameLength, value, valueLength);
    }
  }

  private void addOtherLabel(int name, int nameLength, int value, int valueLength) {
    if (valueLength == 0) {
      return;
    }
    if (nameLength == Long.BYTES && Bytes.getLong(text, name) == METRIC_LABEL) {
      if (metricLength > 0) {
        flaw = KeyWriter.GIVEN_TWICE;
      }
      metricOffset = value;
      metricLength = valueLength;
    } else if (key.labels() == Limits.LABELS) {
      flaw = Output.TOO_MANY_LABELS;
    } else {
      key.add(text, name, nameLength, value, valueLength);
    }
  }

  /** Says whether the labels are sound, so that samples may follow. */
  boolean endLabels() {
    key.addRequestLabels(input);
    output.effort().spell(key.length());
    if (flaw == null) {
      flaw = metricLength == 0 ? "the series has no __name__" : key.finish();
    }
    return flaw == null;
  }

  void addSample(long valueBits, long timestampMillis) {
    long timestamp = timestampMillis * NANOS_PER_MILLI;
    if (Math.multiplyHigh(timestampMillis, NANOS_PER_MILLI) != timestamp >> 63) {
      flaw = Output.TIME_OUT_OF_RANGE;
      return;
    }
    if (output.mayBeUntimely(timestamp)) {
      if (metricText == null) {
        output.effort().spell(metricLength);
        metricText = new String(text, metricOffset, metricLength, UTF_8);
      }
      String why = output.whyUntimely(metricText, key.array(), 0, key.length(), timestamp);
      if (why != null) {
        output.effort().spell(key.length());
        flaw = why;
        return;
      }
    }
    Token name = open != null && joinsOpenRow(timestamp) ? nameAfter(open) : null;
    if (name == null) {
      closeRow();
      name = nameAfter(tokens.root());
      if (name == null) {
        output.effort().spell(Math.min(metricLength, Limits.NAME_BYTES));
        flaw = metricLength > Limits.NAME_BYTES ? Output.NAME_TOO_LONG : Output.NOT_UTF8;
        return;
      }
      out = output.reserveRow();
      openEnd = key.copyTo(out, Rows.keyOffset(output.end()));
      openKeyLength = key.length();
      openBeforePartition = key.bytesBeforePartitionLabels();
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
      output.addRow(
          last.schema == null ? makeSchema(last) : last.schema, last.depth, openBeforePartition);
    }
  }

  private boolean joinsOpenRow(long timestamp) {
    int openKey = Rows.keyOffset(output.end());
    return timestamp == openTimestamp && key.equalsRange(out, openKey, openKey + openKeyLength);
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
    Schema schema = schemaOf(last.lastNames(last.depth));
    last.schema = schema;
    tokens.charge(schema.bytes().length());
    return schema;
  }

  /** The schema of these metrics, with their first word stored once if they all share it. */
  static Schema schemaOf(List<String> names) {
    String prefix = names.getLast().substring(0, names.getLast().indexOf('_') + 1);
    int shared = names.stream().allMatch(name -> name.startsWith(prefix)) ? prefix.length() : 0;
    return Schema.of(
        prefix.substring(0, shared), names.stream().map(name -> name.substring(shared)).toList());
  }
}
