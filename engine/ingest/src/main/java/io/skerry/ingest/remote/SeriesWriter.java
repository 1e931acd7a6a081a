package io.skerry.ingest.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.names.Token;
import io.skerry.ingest.names.TokenTree;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.KeyDigest;
import io.skerry.rows.Samples;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import org.jspecify.annotations.Nullable;

/**
 * Makes rows from series that come as labels and samples. Neighbouring samples that differ only in
 * their metric name share a row, so the rest of the system pays for them once.
 */
final class SeriesWriter {
  private static final int MAX_MERGED = 64;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Output output;
  private final TokenTree tokens = new TokenTree();
  private final RecentMetrics recent = new RecentMetrics();
  private byte[] text = Slice.EMPTY.array();

  private final LabelReader labels;
  private final KeyWriter key;
  private int metricOffset;
  private int metricLength;

  /** The series' metric name, once a sample has needed it as text. */
  private @Nullable String metricText;

  private @Nullable String flaw;

  /** The last name of the row that may still take values, if there is such a row. */
  private @Nullable Token open;

  private byte[] out = Slice.EMPTY.array();
  private long openTimestamp;
  private int openEnd;

  /** Whether the series' key is the last that the output was given. */
  private boolean hasLastKey;

  SeriesWriter(Output output, LabelReader labels) {
    this.output = output;
    this.labels = labels;
    key = labels.key;
  }

  void beginRequest(byte[] body) {
    text = body;
    open = null;
    key.forgetCopied();
  }

  /** Adds the sample of a series whose key is known, unless there is any more to say of it. */
  boolean addKnown(PlainSeries run, int series, KeyDigest known) {
    long timestamp = run.millis(series) * NANOS_PER_MILLI;
    if (output.mayBeUntimely(timestamp)) {
      return false;
    }
    int sent = run.labels(series);
    metricOffset = run.metric(series);
    metricLength = sent - metricOffset;
    hasLastKey = open != null && known.isSameKey(output.lastKey());
    Token name = nameInRow(timestamp);
    if (name == null) {
      return false;
    }
    output.effort().spell(known.length());
    if (!hasLastKey) {
      output.addSentKey(sent, run.sample(series) - sent, known);
      key.forgetCopied();
    }
    addValue(name, run.valueBits(series));
    return true;
  }

  /**
   * The same for neighbours that can share no row, as with shuffled samples. It is much quicker.
   * Returns the first series that it did not add.
   */
  int addLone(PlainSeries run, int first, int end) {
    closeRow();
    Samples columns = run.columns;
    int timely = first;
    for (; timely < end; timely++) {
      long timestamp = run.millis(timely) * NANOS_PER_MILLI;
      if (output.mayBeUntimely(timestamp)) {
        break;
      }
      columns.nanos[timely] = timestamp;
      columns.valueBits[timely] = run.valueBits(timely);
    }
    int named = first;
    for (; named < timely; named++) {
      int metric = run.metric(named);
      int length = run.labels(named) - metric;
      Schema schema = RecentMetrics.takes(length) ? recent.find(text, metric, length) : null;
      if (schema == null && (schema = learnMetric(metric, length)) == null) {
        break;
      }
      columns.schemas[named] = output.indexOf(schema);
    }
    key.forgetCopied();
    output.addSamples(columns, first, named);
    return named;
  }

  /** Null if the name is bad. */
  private @Nullable Schema learnMetric(int offset, int length) {
    metricOffset = offset;
    metricLength = length;
    Token name = nameAfter(tokens.root());
    if (name == null) {
      return null;
    }
    Schema schema = schemaOf(name);
    if (RecentMetrics.takes(length)) {
      recent.add(schema);
    }
    return schema;
  }

  /** Says whether the labels that have been read are sound, so that samples may follow. */
  boolean endLabels() {
    flaw = labels.finish();
    output.effort().spell(key.length());
    metricOffset = labels.metricOffset;
    metricLength = labels.metricLength;
    metricText = null;
    hasLastKey = flaw == null && key.isRepeated();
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
    Token name = nameInRow(timestamp);
    if (name == null) {
      output.effort().spell(Math.min(metricLength, Limits.NAME_BYTES));
      flaw = metricLength > Limits.NAME_BYTES ? Output.NAME_TOO_LONG : Output.NOT_UTF8;
      return;
    }
    if (!hasLastKey) {
      openEnd = key.copyTo(out, output.end());
      output.addKey(key.length(), key.bytesBeforePartitionLabels());
      hasLastKey = true;
    }
    addValue(name, valueBits);
  }

  /** The metric's name in the open row if it can join that, or else in a new one. Null if bad. */
  private @Nullable Token nameInRow(long timestamp) {
    Token name = open != null && hasLastKey && timestamp == openTimestamp ? nameAfter(open) : null;
    if (name != null) {
      return name;
    }
    closeRow();
    out = output.reserveRow();
    openEnd = output.end();
    openTimestamp = timestamp;
    return nameAfter(tokens.root());
  }

  private void addValue(Token name, long bits) {
    open = name;
    openEnd = Values.putSentBits(out, openEnd, bits);
  }

  /** Marks the series as not stored in full. */
  void reject(String cause) {
    flaw = cause;
  }

  /** Says whether the series was stored in full. */
  boolean endSeries(int number) {
    if (flaw != null && output.reject()) {
      String metric = new String(text, metricOffset, Math.min(metricLength, 100), UTF_8);
      output.explain("series " + number + (metric.isEmpty() ? "" : " " + metric) + ": " + flaw);
    }
    return flaw == null;
  }

  void closeRow() {
    Token last = open;
    if (last != null) {
      open = null;
      output.addRow(schemaOf(last), last.depth, openTimestamp, openEnd - output.end());
    }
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
    // A row's first name cannot be foreseen, as senders shuffle their series.
    if (previous.depth > 0) {
      previous.expect(token);
    }
    return token;
  }

  private Schema schemaOf(Token last) {
    return last.schema == null ? makeSchema(last) : last.schema;
  }

  private Schema makeSchema(Token last) {
    Schema schema = Output.schemaOf(last.lastNames(last.depth));
    last.schema = schema;
    tokens.charge(schema.bytes().length());
    return schema;
  }
}
