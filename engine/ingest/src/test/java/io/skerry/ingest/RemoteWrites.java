package io.skerry.ingest;

import com.google.protobuf.CodedOutputStream;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes remote write requests with Google's protobuf writer. */
public final class RemoteWrites {
  public record Sample(double value, long millis) {}

  /** Labels alternate name and value. */
  public record Series(
      List<String> labels, List<Sample> samples, boolean histogram, boolean exemplar) {
    public Series(List<String> labels, List<Sample> samples, boolean histogram) {
      this(labels, samples, histogram, false);
    }

    public static Series of(double value, long millis, String... labels) {
      return new Series(List.of(labels), List.of(new Sample(value, millis)), false);
    }
  }

  private interface Fields {
    void write(CodedOutputStream out) throws IOException;
  }

  private RemoteWrites() {}

  public static byte[] encode(boolean version2, List<Series> all) {
    List<String> symbols = new ArrayList<>(List.of(""));
    return message(
        out -> {
          for (Series series : all) {
            out.writeByteArray(version2 ? 5 : 1, series(series, version2, symbols));
          }
          for (String symbol : version2 ? symbols : List.<String>of()) {
            out.writeString(4, symbol);
          }
        });
  }

  public static Slice snappy(byte[] plain) {
    SnappyJavaCompressor snappy = new SnappyJavaCompressor();
    byte[] packed = new byte[snappy.maxCompressedLength(plain.length)];
    return new Slice(packed, 0, snappy.compress(plain, 0, plain.length, packed, 0, packed.length));
  }

  private static byte[] series(Series series, boolean version2, List<String> symbols) {
    List<String> labels = series.labels();
    return message(
        out -> {
          if (version2) {
            out.writeByteArray(1, references(labels, symbols));
          }
          for (int index = 0; !version2 && index < labels.size(); index += 2) {
            out.writeByteArray(1, label(labels.get(index), labels.get(index + 1)));
          }
          for (Sample sample : series.samples()) {
            out.writeByteArray(2, sample(sample));
          }
          if (series.exemplar()) {
            out.writeByteArray(version2 ? 4 : 3, message(exemplar -> exemplar.writeDouble(2, 1)));
          }
          if (series.histogram()) {
            out.writeByteArray(version2 ? 3 : 4, message(histogram -> histogram.writeUInt64(1, 3)));
          }
        });
  }

  private static byte[] references(List<String> labels, List<String> symbols) {
    return message(
        out -> {
          for (String text : labels) {
            if (!symbols.contains(text)) {
              symbols.add(text);
            }
            out.writeUInt32NoTag(symbols.indexOf(text));
          }
        });
  }

  private static byte[] label(String name, String value) {
    return message(
        out -> {
          out.writeString(1, name);
          out.writeString(2, value);
        });
  }

  /** Leaves out zeros, as generated encoders do. */
  private static byte[] sample(Sample sample) {
    return message(
        out -> {
          if (Double.doubleToRawLongBits(sample.value()) != 0) {
            out.writeDouble(1, sample.value());
          }
          if (sample.millis() != 0) {
            out.writeInt64(2, sample.millis());
          }
        });
  }

  private static byte[] message(Fields fields) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
      fields.write(out);
      out.flush();
      return bytes.toByteArray();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
