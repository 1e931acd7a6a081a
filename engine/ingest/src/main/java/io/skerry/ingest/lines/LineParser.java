package io.skerry.ingest.lines;

import static io.skerry.ingest.lines.FieldParser.BAD;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.names.KeyPlan;
import io.skerry.ingest.names.Token;
import io.skerry.ingest.names.TokenTree;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.ValueReader;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * InfluxDB line protocol. Names are not scanned but compared with the {@link Token} that came next
 * last time. A measurement's token includes the comma or space after it; a tag's or field's
 * includes the equals sign, and the first field's a space before it.
 *
 * <p>Failures are return values, since a body may hold millions of bad lines.
 */
public final class LineParser {
  private static final int BYTE_ORDER_MARK = 0xBFBBEF;
  private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;
  private static final int EXCERPT_BYTES = 40;
  private static final String NO_NAME = "a tag or field has no name";

  private final Input input;
  private final Output output;
  private final TokenTree tokens = new TokenTree();
  private final FieldParser fields = new FieldParser();
  private final UntimedLines untimed = new UntimedLines();
  private final ValueReader values = new ValueReader();
  private final int[] tagOffsets = new int[Limits.LABELS + Limits.REQUEST_LABELS];
  private final int[] tagLengths = new int[Limits.LABELS + Limits.REQUEST_LABELS];
  private byte[] text = Slice.EMPTY.array();

  private long unitNanos;
  private long defaultNanos;

  /** The size of the labels in this line's key that precede every partition label. */
  private int beforePartition;

  private String cause = "";
  private int failedAt;

  /** Lines are counted only when one is bad: this is the number of the line at that offset. */
  private int countedLine;

  private int countedTo;

  public LineParser(Input input, Output output) {
    this.input = input;
    this.output = output;
  }

  public Parsed parse(Precision precision, LineClock clock) {
    text = input.array();
    unitNanos = precision.nanos();
    fields.presumesUnit = precision == Precision.PRESUMED_NANOSECONDS;
    defaultNanos = clock.nowNanos();
    untimed.reset();
    countedLine = 1;
    countedTo = 0;
    input.checkIsText();

    placeRequestLabels();
    int end = input.end();
    for (int position = 0; position < end; ) {
      int next = text[position] > '#' ? position : skipNonPoint(position);
      if (next == position) {
        next = readLine(position);
        next = (next == BAD ? rejectLine(position) : next) + 1;
      }
      position = next;
    }
    Parsed parsed = output.build();
    return parsed.withTimes(untimed.timed(parsed.rows(), clock), untimed.lastNanos());
  }

  private void placeRequestLabels() {
    int end = input.labelsOffset() + input.requestLabels().asKey().length();
    for (int at = input.labelsOffset(), place = KeyPlan.FIRST_REQUEST_LABEL; at < end; place++) {
      int value = Keys.textEnd(text, at);
      at = Keys.textEnd(text, value);
      tagOffsets[place] = Keys.textStart(text, value);
      tagLengths[place] = at - tagOffsets[place];
    }
  }

  /** Steps over a blank, line end, comment or byte-order mark, if one is at a position. */
  private int skipNonPoint(int position) {
    if (text[position] == ' ' || LineText.isLineEnd(text, position)) {
      return position + 1;
    } else if (text[position] == '#') {
      int stop = LineText.nextBreak(text, position);
      if (LineText.isLineEnd(text, stop)) {
        return stop;
      }
      // In a file with CR line ends, one comment would silently swallow every point.
      fail(LineText.controlFlaw(text, stop), stop);
      return rejectLine(position);
    } else if (text[position] == '\t') {
      int next = LineText.skipBlanks(text, position);
      return text[next] == '#' || LineText.isLineEnd(text, next) ? next : position;
    }
    return (Bytes.getInt(text, position) & 0xFFFFFF) == BYTE_ORDER_MARK ? position + 3 : position;
  }

  /** Adds a row and returns the offset of the line's end. */
  private int readLine(int position) {
    byte[] text = this.text;
    Token measurement = next(tokens.root(), position, false);
    if (measurement == null) {
      return BAD;
    }
    position += measurement.length;
    Token token = measurement;
    int tags = 0;
    for (; text[position - 1] == ','; tags++) {
      if (tags == Limits.LABELS || text[position] == ' ') {
        return fail(tags == Limits.LABELS ? Output.TOO_MANY_LABELS : NO_NAME, position);
      }
      token = next(token, position, false);
      if (token == null) {
        return BAD;
      }
      position = readTagValue(tags, position + token.length);
      if (position == BAD) {
        return BAD;
      }
    }
    byte[] out = output.reserveRow();
    int valuesOffset = writeKey(token, tags, out, position);
    if (valuesOffset == BAD) {
      return BAD;
    }
    // Starting at the space keeps a first field apart from a tag of the same name.
    return readFields(measurement, token, position - 1, out, valuesOffset);
  }

  private int readFields(Token measurement, Token token, int position, byte[] out, int from) {
    byte[] text = this.text;
    int at = from;
    int count = 0;
    while (true) {
      Token field = next(token, position, count == 0);
      if (field == null) {
        return BAD;
      }
      token = field;
      int value = position + field.length;
      int next = fields.readValue(text, value, input.end(), out, at, from + Rows.MAX_VALUES_BYTES);
      if (next == BAD) {
        return fail(fields.cause, position);
      }
      at = fields.written;
      if (++count > Limits.FIELDS) {
        return fail("there are over " + Limits.FIELDS + " fields", position);
      }
      if (text[next] != ',') {
        if (!LineText.endsValue(text[next])) {
          return fail(FieldParser.NOT_A_VALUE, position);
        }
        position = next;
        break;
      }
      position = next + 1;
    }
    if (at - from > Rows.MAX_VALUES_BYTES) {
      return fail(Output.VALUES_TOO_LARGE, position);
    }
    position = readTimestamp(position);
    if (position == BAD) {
      return BAD;
    }
    String flaw = addRow(measurement, token, count, out, from, at);
    return flaw == null ? position : fail(flaw, position);
  }

  private int readTimestamp(int position) {
    position = LineText.skipBlanks(text, position);
    if (LineText.isLineEnd(text, position)) {
      fields.timestamp = defaultNanos;
      untimed.mark(output.rowCount(), true);
      return position;
    }
    int next = fields.readTimestamp(text, position, unitNanos);
    if (next == BAD) {
      return failAtEnd(fields.cause, position);
    }
    next = LineText.skipBlanks(text, next);
    return LineText.isLineEnd(text, next) ? next : failAtEnd("text follows the timestamp", next);
  }

  /** Fails where a line could have ended, naming a lone CR if that is what is there. */
  private int failAtEnd(String why, int position) {
    return fail(text[position] == '\r' ? LineText.controlFlaw(text, position) : why, position);
  }

  /** Returns why the row was not added, or null. */
  private @Nullable String addRow(
      Token measurement, Token last, int count, byte[] out, int from, int to) {
    output.effort().spell(count * measurement.length);
    Schema schema = last.schema == null ? makeSchema(measurement, last, count) : last.schema;
    if (schema == null) {
      return "a field's name ends in "
          + NameKeptApart.SEPARATOR
          + " and the measurement, which is kept for second spellings";
    } else if (last.replaced != null) {
      to = dropFields(last.replaced, count, out, from);
      count = schema.size();
    }
    int key = output.end();
    if (output.hasUntimely(schema, out, key, from - key, fields.timestamp)) {
      return addUnexpired(schema, out, from, to);
    }
    add(schema, count, from, to);
    return null;
  }

  /** Takes in the line's key, and the values that follow it. */
  private void add(Schema schema, int count, int from, int to) {
    output.addKey(from - output.end(), beforePartition);
    output.addRow(schema, count, fields.timestamp, to - from);
  }

  /** Adds a row's fields that are within retention. Returns why any was left out, or null. */
  private @Nullable String addUnexpired(Schema schema, byte[] out, int from, int to) {
    List<String> names = schema.names();
    BitSet expired = new BitSet();
    int key = output.end();
    String flaw = null;
    for (int field = 0; field < names.size(); field++) {
      String why = output.whyUntimely(names.get(field), out, key, from - key, fields.timestamp);
      expired.set(field, why != null);
      flaw = flaw == null ? why : flaw;
    }
    if (flaw == null) {
      add(schema, names.size(), from, to);
    } else if (expired.cardinality() < names.size()) {
      int end = dropFields(expired, names.size(), out, from);
      add(schema.without(expired), names.size() - expired.cardinality(), from, end);
    }
    return flaw;
  }

  /** Notes where a tag's value is, and returns the offset past the comma or space after it. */
  private int readTagValue(int tag, int from) {
    int to = from;
    long marks;
    do {
      long word = Bytes.getLong(text, to);
      // The last term finds DEL and all that is not ASCII.
      marks =
          Words.markBelow(word, ',' + 1)
              | Words.markEqual(word, '=')
              | Words.markEqual(word, '\\')
              | ((word | (word + ONE_IN_EACH_BYTE)) & Words.HIGH_BITS);
      to += Words.firstMarked(marks);
    } while (marks == 0);
    tagOffsets[tag] = from;
    tagLengths[tag] = to - from;
    return (text[to] == ',' || text[to] == ' ') && to > from
        ? to + 1
        : readUnusualTagValue(tag, from);
  }

  private int readUnusualTagValue(int tag, int from) {
    int to = LineText.nameEnd(text, from, true);
    if (isStrayControl(to)) {
      return fail(LineText.controlFlaw(text, to), from);
    } else if (to == from) {
      return fail("a tag has no value", from);
    } else if (text[to] == '=') {
      return fail("a tag value has an equals sign that is not escaped", from);
    } else if (LineText.isLineEnd(text, to)) {
      return fail("the line has no fields", to);
    } else if (!Words.isUtf8(text, from, to)) {
      return fail(Output.NOT_UTF8, from);
    }
    tagLengths[tag] = LineText.unescapeName(text, from, to, true, text, from) - from;
    return to + 1;
  }

  /** Writes the row's key and returns its end. */
  private int writeKey(Token last, int tags, byte[] out, int position) {
    KeyPlan plan = last.keyPlan;
    if (plan == null || !plan.requestNames().equals(input.requestLabels().names())) {
      plan = KeyPlan.of(last.lastNames(tags), input.requestLabels(), output.firstPartitionLabel());
      last.keyPlan = plan;
      tokens.charge(plan.heapBytes());
    }
    if (plan.flaw() != null) {
      return fail(plan.flaw(), position);
    }
    if (plan.contested().length > 0) {
      dropRepeatedLabels(plan.contested());
    }
    int key = output.end();
    int at = key;
    int limit = key + Rows.MAX_KEY_BYTES;
    int skipTo = key;
    int name = 0;
    for (int index = 0; index < plan.tags().length; index++) {
      int nameEnd = plan.nameEnds()[index];
      int tag = plan.tags()[index];
      if (tagLengths[tag] > 0) {
        at = Words.copy(plan.names(), name, nameEnd - name, out, at);
        if (tagLengths[tag] + Bytes.varLongSize(tagLengths[tag]) > limit - at) {
          return fail(Output.KEY_TOO_LARGE, position);
        }
        at = Words.copySized(text, tagOffsets[tag], tagLengths[tag], out, at);
      }
      name = nameEnd;
      skipTo = index < plan.beforePartition() ? at : skipTo;
    }
    beforePartition = skipTo - key;
    return at;
  }

  /** Empties each tag that only repeats one of the request's labels. */
  private void dropRepeatedLabels(int[] pairs) {
    for (int index = 0; index < pairs.length; index += 2) {
      int own = pairs[index];
      int given = pairs[index + 1];
      if (input.isSameText(
          tagOffsets[own], tagLengths[own], tagOffsets[given], tagLengths[given])) {
        tagLengths[own] = 0;
      }
    }
  }

  private @Nullable Token next(Token previous, int position, boolean afterBlanks) {
    Token likely = previous.likelyNext;
    return likely != null && likely.isAt(text, position)
        ? likely
        : lookUp(previous, position, afterBlanks);
  }

  private @Nullable Token lookUp(Token previous, int position, boolean afterBlanks) {
    Token token = previous.otherNext;
    if (token == null || !token.isAt(text, position)) {
      token = scan(previous, position, afterBlanks);
    }
    if (token != null) {
      previous.expect(token);
    }
    return token;
  }

  private @Nullable Token scan(Token previous, int position, boolean afterBlanks) {
    boolean measurement = previous.depth == 0;
    int from = afterBlanks ? LineText.skipBlanks(text, position) : position;
    int to = LineText.nameEnd(text, from, !measurement);
    String flaw = flawOfName(from, to, measurement);
    if (flaw != null) {
      fail(flaw, position);
      return null;
    }
    Token known = tokens.find(previous, text, position, to + 1);
    if (known != null) {
      return known;
    }
    if (!Words.isUtf8(text, from, to)) {
      fail(Output.NOT_UTF8, position);
      return null;
    }
    byte[] name = new byte[to - from];
    int length = LineText.unescapeName(text, from, to, !measurement, name, 0);
    return tokens.add(previous, text, position, to + 1, new String(name, 0, length, UTF_8));
  }

  private @Nullable String flawOfName(int from, int to, boolean measurement) {
    if (isStrayControl(to)) {
      return LineText.controlFlaw(text, to);
    } else if (LineText.isLineEnd(text, to) && (measurement || from == to)) {
      return measurement ? "the line has no fields" : "the line ends where a name should be";
    } else if (from == to) {
      return measurement ? "the line has no measurement" : NO_NAME;
    } else if (!measurement && text[to] != '=') {
      return "expected name=value";
    }
    return to - from > Limits.NAME_BYTES ? Output.NAME_TOO_LONG : null;
  }

  private boolean isStrayControl(int position) {
    return LineText.isControl(text[position]) && !LineText.isLineEnd(text, position);
  }

  /** Null if a field could overwrite another that is kept apart. */
  private @Nullable Schema makeSchema(Token measurement, Token last, int count) {
    List<String> names = last.lastNames(count);
    for (String field : names) {
      if (field.contains(NameKeptApart.SEPARATOR)
          && NameKeptApart.mayBeMade(measurement.name + "_" + field)) {
        return null;
      }
    }
    SequencedSet<String> kept = new LinkedHashSet<>();
    BitSet replaced = new BitSet();
    for (int index = count - 1; index >= 0; index--) {
      replaced.set(index, !kept.add(names.get(index)));
    }
    List<String> fieldNames = List.copyOf(kept.reversed());
    Schema schema = Schema.ofLine(measurement.name, fieldNames);
    last.schema = schema;
    last.replaced = kept.size() < count ? replaced : null;
    tokens.charge(schema.bytes().length() + count);
    return schema;
  }

  /** Keeps the last value of a field that is given twice, and returns the new end. */
  private int dropFields(BitSet dropped, int count, byte[] out, int at) {
    values.reset(out, at);
    for (int field = 0; field < count; field++) {
      int from = values.position();
      values.next();
      if (!dropped.get(field)) {
        System.arraycopy(out, from, out, at, values.position() - from);
        at += values.position() - from;
      }
    }
    return at;
  }

  private int fail(String why, int position) {
    cause = why;
    failedAt = position;
    return BAD;
  }

  /** Reports the line that starts at an offset, and returns its end. */
  private int rejectLine(int start) {
    untimed.mark(output.rowCount(), false);
    if (output.reject()) {
      for (; countedTo < start; countedTo++) {
        if (text[countedTo] == '\n') {
          countedLine++;
        }
      }
      int length = Math.min(EXCERPT_BYTES, LineText.nextBreak(text, failedAt) - failedAt);
      String excerpt = new String(text, failedAt, length, UTF_8).strip();
      output.explain(
          "line "
              + countedLine
              + ": "
              + cause
              + (excerpt.isEmpty() ? "" : ", at '" + excerpt + "'"));
    }
    return LineText.skipBadLine(text, failedAt, input.end());
  }
}
