package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.RevisionMarks;
import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.json.JsonValues;
import io.skerry.ingest.request.Precision;
import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.RollupTexts;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an export's lines as their pieces arrive. An exact line is VictoriaMetrics' wherever that
 * loses nothing, and otherwise says what {@link JsonValues} needs to read each value as it was.
 */
final class ExportLines implements SeriesStreamReader.Listener {
  private static final Slice BEFORE_LABELS = ascii("{\"metric\":");
  private static final Slice BEFORE_VALUES = ascii(",\"values\":[");
  private static final Slice BEFORE_TIMESTAMPS = ascii("],\"timestamps\":[");
  private static final Slice LINE_END = ascii("]}\n");
  private static final Slice MILLISECONDS_END = ascii("],\"milliseconds\":true}\n");
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final JsonWriter out;
  private final boolean inNanos;
  private final boolean exact;

  /** The text of the latest timestamps, which the next series may well share. */
  private final ByteWriter timestampText = new ByteWriter();

  private long[] shown = new long[0];
  private byte[] explained = {};
  private String explanation = "";
  private boolean hasValues;
  private boolean hasTimestamps;

  /** Whether the line says that its whole numbers are integers, as its first value is one. */
  private boolean wholeIsInteger;

  /**
   * Whether an import would take one of the latest timestamps for a coarser unit, or one of the
   * line's.
   */
  private boolean latestLookCoarser;

  private boolean looksCoarser;

  ExportLines(JsonWriter out, boolean inNanos, boolean exact) {
    this.exact = exact;
    this.out = out;
    this.inNanos = inNanos;
  }

  private static Slice ascii(String text) {
    return Slice.of(text.getBytes(US_ASCII));
  }

  /**
   * From now on a line with this label says whether it stands for a replica. Any other exact line
   * says that it has none, since an import may meet another label.
   */
  void explain(String label, boolean isReplica) {
    explained = label.getBytes(UTF_8);
    explanation = isReplica ? label : "";
  }

  @Override
  public void begin(SeriesKey stored) {
    SeriesKey key = seriesOrCopy(stored);
    boolean hasLabel =
        explained.length > 0
            && LabelKeys.find(key.bytes(), key.offset(), key.length(), explained)
                != LabelKeys.ABSENT;
    if (ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length()) < key.length()) {
      beginCopy(key, new String(explained, UTF_8));
    } else {
      begin(key, hasLabel ? explanation : exact && explained.length > 0 ? "" : null);
    }
    stateMark(stored);
    // A renamed series' name says it. If that is edited, the points must not be renamed again.
    if (NameKeptApart.spellingOf(key.metric()).isEmpty()) {
      stateSpelling(Spelling.measurement(key.spelling(), key.metric()));
    }
  }

  /**
   * Begins a line that says whether a stored key is a replica's, a revision's or of buckets.
   *
   * @param replicaLabel what to call its replica if it has no such label, or an empty text for any
   *     name
   */
  void beginStored(SeriesKey stored, String replicaLabel) {
    beginCopy(seriesOrCopy(stored), replicaLabel);
    stateMark(stored);
  }

  /** Without the mark of a revision, or of {@link RollupTexts}. */
  private static SeriesKey seriesOrCopy(SeriesKey key) {
    boolean isRevised =
        RevisionMarks.of(key.bytes(), key.offset(), key.length()) != RevisionMarks.PLAIN;
    int markBytes = isRevised ? RevisionMarks.BYTES : hasBuckets(key) ? RollupMark.BYTES : 0;
    return markBytes == 0
        ? key
        : new SeriesKey()
            .set(key.metric(), key.bytes(), key.offset(), key.length() - markBytes)
            .spelled(key.spelling());
  }

  private static boolean hasBuckets(SeriesKey key) {
    return RollupMark.ends(key.bytes(), key.offset(), key.length());
  }

  private void stateMark(SeriesKey key) {
    int revision = RevisionMarks.of(key.bytes(), key.offset(), key.length());
    if (revision != RevisionMarks.PLAIN) {
      out.raw(",\"revision\":").integer(revision);
    } else if (hasBuckets(key)) {
      out.raw(",\"buckets\":true");
    }
  }

  private void beginCopy(SeriesKey stored, String replicaLabel) {
    Slice key = new Slice(stored.bytes(), stored.offset(), stored.length());
    byte[] labels = ReplicaMarks.seriesOf(key).toArray();
    String name = "";
    if (labels.length < key.length()) {
      Labels others = Labels.wrap(stored.metric(), labels);
      name =
          Stream.iterate(replicaLabel.isEmpty() ? "replica" : replicaLabel, taken -> taken + "_")
              .filter(each -> others.get(each).isEmpty())
              .findFirst()
              .orElseThrow();
      Slice mark = key.slice(labels.length, key.length() - labels.length);
      labels = LabelKeys.with(labels, name.getBytes(UTF_8), ReplicaMarks.replicaOf(mark).toArray());
    }
    begin(new SeriesKey().set(stored.metric(), labels, 0, labels.length), name);
  }

  /** Says which measurement the series of a line that has just begun has, unless that is empty. */
  void stateSpelling(String measurement) {
    if (!measurement.isEmpty()) {
      out.raw(",\"spelling\":").string(measurement);
    }
  }

  /** Begins a line that says which label is its replica, unless that is null. */
  void begin(SeriesKey key, @Nullable String replicaLabel) {
    out.bytes().write(BEFORE_LABELS);
    out.labels(key);
    if (replicaLabel != null) {
      out.raw(",\"replica_label\":").string(replicaLabel);
    }
    hasValues = false;
    hasTimestamps = false;
    looksCoarser = false;
  }

  /** Writes the rest of a line that has just begun. There must be points. */
  void endWith(Points points) {
    byte[] kinds = points.kinds();
    for (int from = 0, to; from < points.size(); from = to) {
      to = from + 1;
      if (kinds[from] == Points.STRING) {
        text(Slice.of(points.string(from).getBytes(UTF_8)));
        continue;
      }
      while (to < points.size() && kinds[to] == kinds[from]) {
        to++;
      }
      numbers(kinds[from], Arrays.copyOfRange(points.values(), from, to), to - from);
    }
    timestamps(points.timestamps(), points.size(), false);
    end();
  }

  @Override
  public void numbers(byte kind, long[] bits, int count) {
    beginValue(kind == Points.INTEGER);
    for (int i = 0; i < count; i++) {
      if (kind == Points.INTEGER ? !exact || wholeIsInteger : !wholeIsInteger) {
        i = putShortNumbers(kind, bits, i, count);
      }
      if (i < count) {
        writeNumber(kind, bits[i]);
        out.raw(',');
      }
    }
    out.bytes().setSize(out.bytes().size() - 1);
  }

  /** Writes numbers, each with a comma after it, and returns the first that needs a slower way. */
  private int putShortNumbers(byte kind, long[] bits, int from, int to) {
    ByteWriter bytes = out.bytes();
    byte[] array = bytes.reserve((to - from) * Digits.ROOM);
    int position = bytes.size();
    int index = from;
    for (; index < to && kind != Points.UNSIGNED; index++) {
      int end =
          kind == Points.INTEGER
              ? Digits.putInteger(array, position, bits[index])
              : Digits.putShortDecimal(array, position, Double.longBitsToDouble(bits[index]));
      if (end == Digits.NOT_SHORT) {
        break;
      }
      array[end] = ',';
      position = end + 1;
    }
    bytes.setSize(position);
    return index;
  }

  private void writeNumber(byte kind, long bits) {
    double value = Double.longBitsToDouble(bits);
    if (kind == Points.UNSIGNED) {
      out.raw(Long.toUnsignedString(bits));
    } else if (kind == Points.INTEGER) {
      out.raw("{\"integer\":").integer(bits).raw('}');
    } else if (exact && JsonValues.isOverwritten(bits)) {
      out.raw("{\"overwritten\":true}");
    } else if (Double.isNaN(value)) {
      out.raw(exact && bits != Points.STALE_BITS ? "\"NaN\"" : "null");
    } else if (Double.isInfinite(value)) {
      out.raw(value > 0 ? "\"Infinity\"" : "\"-Infinity\"");
    } else if (exact) {
      out.decimal(value);
    } else {
      out.number(value);
    }
  }

  @Override
  public void text(Slice utf8) {
    beginValue(false);
    boolean typed = exact && JsonValues.spellsNumber(utf8);
    out.raw(typed ? "{\"text\":" : "").string(utf8.array(), utf8.offset(), utf8.end());
    out.raw(typed ? "}" : "");
  }

  private void beginValue(boolean isInteger) {
    if (hasValues) {
      out.raw(',');
    } else {
      wholeIsInteger = exact && isInteger;
      out.raw(wholeIsInteger ? ",\"integers\":true" : "").bytes().write(BEFORE_VALUES);
    }
    hasValues = true;
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    if (!repeated) {
      spellTimestamps(nanos, count);
    }
    if (hasTimestamps) {
      out.raw(',');
    } else {
      out.bytes().write(BEFORE_TIMESTAMPS);
    }
    hasTimestamps = true;
    looksCoarser |= latestLookCoarser;
    out.bytes().write(timestampText.array(), 0, timestampText.size());
  }

  private void spellTimestamps(long[] nanos, int count) {
    shown = shown.length < count ? new long[nanos.length] : shown;
    boolean whole = true;
    latestLookCoarser = false;
    for (int i = 0; i < count; i++) {
      shown[i] = inNanos ? nanos[i] : Grid.toMillis(nanos[i]);
      whole &= !exact || inNanos || shown[i] * NANOS_PER_MILLI == nanos[i];
      latestLookCoarser |=
          exact
              && !inNanos
              && (Precision.looksLikeSeconds(shown[i])
                  || Precision.looksLikeMinutesOrHours(shown[i]));
    }
    timestampText.reset();
    byte[] text = timestampText.reserve(count * Digits.ROOM);
    int end = whole ? Digits.putIntegers(text, 0, shown, count) : 0;
    for (int i = 0; i < count && !whole; i++) {
      end = Digits.putMillionths(text, end, nanos[i]);
      text[end++] = ',';
    }
    timestampText.setSize(end - 1);
  }

  @Override
  public void end() {
    out.bytes().write(looksCoarser ? MILLISECONDS_END : LINE_END);
  }
}
