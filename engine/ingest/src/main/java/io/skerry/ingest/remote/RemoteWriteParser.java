package io.skerry.ingest.remote;

import static io.skerry.ingest.body.Protobuf.SIZED;
import static io.skerry.ingest.body.Protobuf.VARINT;
import static io.skerry.ingest.remote.PlainLabel.LABELS;
import static io.skerry.ingest.remote.PlainSeries.SAMPLE;
import static io.skerry.ingest.remote.PlainSeries.SAMPLE_TIME;
import static io.skerry.ingest.remote.PlainSeries.SAMPLE_VALUE;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.body.Protobuf;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Digests;
import io.skerry.rows.KeyDigest;
import io.skerry.rows.NumberCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Prometheus remote write 1.0 and 2.0. Fields may come in any order, so a series is walked once for
 * its labels and again from its first sample. Metadata is skipped. So are exemplars in 1.0, whose
 * specification has none; 2.0 forbids a success for a request whose exemplars were not stored.
 */
public final class RemoteWriteParser {
  private static final int SERIES_1 = PlainSeries.SERIES;
  private static final int SYMBOL_2 = 4 << 3 | SIZED;
  private static final int SERIES_2 = 5 << 3 | SIZED;

  private static final int UNPACKED_REFERENCE_2 = 1 << 3 | VARINT;
  private static final int HISTOGRAM_1 = 4 << 3 | SIZED;
  private static final int HISTOGRAM_2 = 3 << 3 | SIZED;
  private static final int EXEMPLAR_2 = 4 << 3 | SIZED;

  private static final int NONE = -1;

  private final Input input;
  private final Output output;
  private final SeriesWriter series;
  private final LabelReader labels;
  private final PlainSeries run;
  private final KeyDigest knownKey = new KeyDigest();
  private final ByteWriter context = new ByteWriter();
  private final Protobuf in = new Protobuf();

  /** Each symbol's offset and length. */
  private int[] symbols = new int[64];

  private int symbolCount;

  /** The symbol of a label name that waits for its value. */
  private int pendingName;

  /** How many of the request's series have been read. */
  private int number;

  public RemoteWriteParser(Input input, Output output, Digests digests) {
    this.input = input;
    this.output = output;
    labels = new LabelReader(output.firstPartitionLabel());
    series = new SeriesWriter(output, labels);
    run = new PlainSeries(digests);
  }

  /** With a table of known keys, the rows of 1.0 may keep the input's array. */
  public Parsed parse(boolean version2, @Nullable NumberCache known) {
    int end = input.end();
    if (version2) {
      readSymbols(end);
    } else if (known != null) {
      context.reset();
      context.writeString(output.replicaLabel());
      context.write(input.requestLabels().asKey());
      run.beginRequest(input.array(), known, context.slice());
    }
    in.reset(input.array());
    labels.beginRequest(input.array(), input.requestLabels());
    series.beginRequest(input.array());
    number = 0;
    while (in.hasField(end)) {
      if (!version2 && known != null && readPlainRun(end)) {
        continue;
      }
      int tag = in.readTag();
      if (tag == (version2 ? SERIES_2 : SERIES_1)) {
        readSeries(in.readEnd(end), version2);
      } else if (tag == (version2 ? SERIES_1 : SERIES_2)) {
        // Skipping these would acknowledge a request of which nothing is stored.
        throw BodyException.undecodable(
            "the body is remote write %s, but its Content-Type says otherwise"
                .formatted(version2 ? "1.0" : "2.0"));
      } else {
        in.skip(tag, end);
      }
    }
    series.closeRow();
    RequestLabels added = input.requestLabels();
    return output.build(input.array(), sent -> LabelReader.keyOf(sent, added));
  }

  private void readSymbols(int end) {
    in.reset(input.array());
    symbolCount = 0;
    while (in.hasField(end)) {
      int tag = in.readTag();
      if (tag != SYMBOL_2) {
        in.skip(tag, end);
        continue;
      }
      if (symbolCount == Limits.SYMBOLS) {
        throw BodyException.overLimit("the symbol table", Limits.SYMBOLS, "symbols");
      }
      if (2 * symbolCount == symbols.length) {
        symbols = Arrays.copyOf(symbols, 2 * symbols.length);
      }
      int symbolEnd = in.readEnd(end);
      symbols[2 * symbolCount] = in.position;
      symbols[2 * symbolCount++ + 1] = symbolEnd - in.position;
      in.position = symbolEnd;
    }
  }

  /** Reads some {@link PlainSeries}, and says whether there were any. */
  private boolean readPlainRun(int end) {
    int count = run.scan(in.position, end);
    for (int index = 0, loneEnd = 0; index < count; index++) {
      // The last series is never lone.
      loneEnd = index < loneEnd ? loneEnd : run.endOfLone(index);
      if (index < loneEnd) {
        int next = series.addLone(run, index, loneEnd);
        number += next - index;
        index = next;
      }
      if (run.find(index, knownKey) && series.addKnown(run, index, knownKey)) {
        number++;
      } else {
        in.position = run.start(index);
        if (readSeries(run.end(index), false) == run.sample(index) && !output.lastKeyHasRow()) {
          run.nameBySentLabels(index, output.lastKey());
        }
      }
    }
    if (count > 0) {
      in.position = run.end(count - 1);
    }
    return count > 0;
  }

  /** Returns where the series' samples start if it was stored in full, and otherwise NONE. */
  private int readSeries(int end, boolean version2) {
    labels.beginSeries();
    pendingName = NONE;
    int firstSample = end;
    String unstored = null;
    if (!version2) {
      in.position = labels.readPlainLabels(in.position, end);
    }
    while (in.hasField(end)) {
      int field = in.position;
      int tag = in.readTag();
      if (tag == LABELS && !version2) {
        int labelEnd = in.readEnd(end);
        labels.readLabel(in.position, labelEnd);
        in.position = labelEnd;
      } else if (tag == LABELS) {
        readReferences(in.readEnd(end));
      } else if (tag == UNPACKED_REFERENCE_2 && version2) {
        readReference();
      } else {
        firstSample = tag == SAMPLE ? Math.min(firstSample, field) : firstSample;
        if (tag == (version2 ? HISTOGRAM_2 : HISTOGRAM_1)) {
          unstored = "native histograms are not stored";
        } else if (tag == EXEMPLAR_2 && version2 && unstored == null) {
          unstored = "exemplars are not stored, though its samples are; turn off send_exemplars";
        }
        in.skip(tag, end);
      }
    }
    if (pendingName != NONE) {
      labels.reject("the label references are odd in number");
    }
    if (series.endLabels()) {
      in.position = firstSample;
      readSamples(end);
      if (unstored != null) {
        series.reject(unstored);
      }
    }
    return series.endSeries(++number) ? firstSample : NONE;
  }

  /** Reads packed references, a label's two from one word for as long as they are sound. */
  private void readReferences(int end) {
    byte[] text = input.array();
    int position = in.position;
    while (pendingName == NONE) {
      long word = Bytes.getLong(text, position);
      long lastBytes = ~word & Words.HIGH_BITS;
      int nameBytes = Words.firstMarked(lastBytes) + 1;
      int bothBytes = Words.firstMarked(lastBytes & (lastBytes - 1)) + 1;
      long bits = Long.compress(word, ~Words.HIGH_BITS) & ~(-1L << (7 * bothBytes));
      long name = bits & ~(-1L << (7 * nameBytes));
      long value = bits >>> (7 * nameBytes);
      if (bothBytes > Math.min(Long.BYTES, end - position)
          || Math.max(name, value) >= symbolCount) {
        break;
      }
      addSymbols((int) name, (int) value);
      position += bothBytes;
    }
    for (in.position = position; in.hasField(end); ) {
      readReference();
    }
  }

  private void addSymbols(int name, int value) {
    labels.add(
        symbols[2 * name], symbols[2 * name + 1], symbols[2 * value], symbols[2 * value + 1]);
  }

  private void readReference() {
    long reference = in.readVarint();
    if (reference < 0 || reference >= symbolCount) {
      labels.reject("a label refers to a symbol that the request lacks");
    } else if (pendingName == NONE) {
      pendingName = (int) reference;
    } else {
      addSymbols(pendingName, (int) reference);
      pendingName = NONE;
    }
  }

  private void readSamples(int seriesEnd) {
    while (in.hasField(seriesEnd)) {
      int tag = in.readTag();
      if (tag == SAMPLE) {
        readSample(in.readEnd(seriesEnd));
      } else {
        in.skip(tag, seriesEnd);
      }
    }
  }

  private void readSample(int end) {
    long valueBits = 0;
    long timestampMillis = 0;
    while (in.hasField(end)) {
      int tag = in.readTag();
      switch (tag) {
        case SAMPLE_VALUE -> valueBits = in.readFixed64();
        case SAMPLE_TIME -> timestampMillis = in.readVarint();
        default -> in.skip(tag, end);
      }
    }
    series.addSample(valueBits, timestampMillis);
  }
}
