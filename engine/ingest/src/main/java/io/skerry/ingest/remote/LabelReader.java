package io.skerry.ingest.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Protobuf;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Makes a metric name and a key of the labels of one series of remote write. */
final class LabelReader {
  static final long METRIC_LABEL = Bytes.getLong("__name__".getBytes(UTF_8), 0);

  private static final ThreadLocal<LabelReader> OF_THREAD =
      ThreadLocal.withInitial(() -> new LabelReader(""));

  final KeyWriter key;
  int metricOffset;
  int metricLength;

  private final Protobuf in = new Protobuf();
  private byte[] text = Slice.EMPTY.array();
  private @Nullable String flaw;

  /** See {@link KeyWriter#KeyWriter}. */
  LabelReader(String partitionLabel) {
    key = new KeyWriter(partitionLabel);
  }

  /** The key of fields of a 1.0 series that were sound when they were first read. */
  static Slice keyOf(Slice fields, RequestLabels given) {
    LabelReader reader = OF_THREAD.get();
    reader.beginRequest(fields.array(), given);
    reader.beginSeries();
    Protobuf in = reader.in;
    in.position = reader.readPlainLabels(fields.offset(), fields.end());
    while (in.seek(PlainLabel.LABELS, fields.end())) {
      int end = in.readEnd(fields.end());
      reader.readLabel(in.position, end);
    }
    reader.key.addRequestLabels();
    Invariant.check(reader.key.finish() == null, "known labels are sound");
    reader.beginRequest(Slice.EMPTY.array(), given);
    return Slice.of(Arrays.copyOf(reader.key.array(), reader.key.length()));
  }

  void beginRequest(byte[] body, RequestLabels given) {
    text = body;
    in.reset(body);
    key.setRequestLabels(given);
  }

  void beginSeries() {
    key.reset();
    metricOffset = 0;
    metricLength = 0;
    flaw = null;
  }

  /** Reads fields for as long as they are {@link PlainLabel}s, and returns where those end. */
  int readPlainLabels(int position, int end) {
    byte[] text = this.text;
    while (true) {
      position = key.addPlainLabels(text, position, end);
      int head = Bytes.getInt(text, position);
      int labelEnd = position + 2 + ((head >>> 8) & 0xFF);
      int nameLength = head >>> 24;
      int value = position + 6 + nameLength;
      if ((head & PlainLabel.HEAD_MASK) != PlainLabel.HEAD
          || labelEnd > end
          || value > labelEnd
          || (Bytes.getInt(text, value - 2) & 0xFFFF) != PlainLabel.valueHead(labelEnd - value)) {
        return position;
      }
      add(position + 4, nameLength, value, labelEnd - value);
      position = labelEnd;
    }
  }

  /** Reads the fields of any label of 1.0. */
  void readLabel(int start, int end) {
    int name = 0;
    int nameEnd = 0;
    int value = 0;
    int valueEnd = 0;
    for (in.position = start; in.hasField(end); ) {
      int tag = in.readTag();
      if (tag == PlainLabel.NAME) {
        nameEnd = in.readEnd(end);
        name = in.position;
        in.position = nameEnd;
      } else if (tag == PlainLabel.VALUE) {
        valueEnd = in.readEnd(end);
        value = in.position;
        in.position = valueEnd;
      } else {
        in.skip(tag, end);
      }
    }
    add(name, nameEnd - name, value, valueEnd - value);
  }

  void add(int name, int nameLength, int value, int valueLength) {
    if (!key.addShort(text, name, nameLength, value, valueLength)) {
      addOther(name, nameLength, value, valueLength);
    }
  }

  private void addOther(int name, int nameLength, int value, int valueLength) {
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

  void reject(String cause) {
    flaw = cause;
  }

  /** Completes the key, or returns why the series cannot be stored. */
  @Nullable String finish() {
    key.addRequestLabels();
    if (flaw != null) {
      return flaw;
    }
    return metricLength == 0 ? "the series has no __name__" : key.finish();
  }
}
