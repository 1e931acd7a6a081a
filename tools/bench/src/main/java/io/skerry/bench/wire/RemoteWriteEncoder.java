package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.skerry.bench.grid.ExtraLabel;
import io.skerry.bench.grid.Field;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Line;
import java.util.Arrays;
import java.util.stream.Stream;

/** Prometheus remote write 1.0: one time series message for each sample, compressed by Snappy. */
public final class RemoteWriteEncoder implements Encoder {
  // Protobuf keys: the field's number, shifted left by three, and its wire type.
  private static final int FIRST_MESSAGE = 0x0A;
  private static final int SECOND_MESSAGE = 0x12;
  private static final int SAMPLE_VALUE = 0x09;
  private static final int SAMPLE_TIMESTAMP = 0x10;

  /** A label whose value ends in a number. All that precedes the number is encoded once. */
  private static final class NumberedLabel {
    private final byte[] opening;
    private final int valueLengthAt;

    NumberedLabel(String name, String prefix) {
      Body encoded = label(name, prefix);
      opening = Arrays.copyOf(encoded.array(), encoded.length());
      valueLengthAt = opening.length - prefix.length() - 1;
    }

    void put(long number, Body out) {
      int start = out.length();
      out.put(opening);
      out.putDigits(number, 1);
      close(out, start + 2);
      close(out, start + valueLengthAt + 1);
    }
  }

  private static final NumberedLabel[] DEVICE = ofEachKind("device");
  private static final NumberedLabel[] SITE = ofEachKind("site");
  private static final NumberedLabel FIRMWARE = new NumberedLabel("firmware", "v");
  private static final NumberedLabel ZONE = new NumberedLabel("zone", "z");

  private final Grid grid;
  private final Body[] meterNames;
  private final Body[] substationNames;
  private final Body gridLabel;
  private final ExtraLabel[] extras;
  private final NumberedLabel[] extraLabels;
  private final int extrasBeforeDevice;
  private final Line line;
  private final Body labels = new Body();
  private final Body message = new Body();
  private final Body body = new Body();
  private final SnappyCompressor snappy = SnappyCompressor.create();
  private long[] timestamps = new long[1];

  public RemoteWriteEncoder(Grid grid) {
    this.grid = grid;
    this.meterNames = names(grid, Fleet.Kind.METER);
    this.substationNames = names(grid, Fleet.Kind.FEEDER);
    this.gridLabel = label("grid", grid.workload().name());
    this.extras = grid.extraLabels().toArray(ExtraLabel[]::new);
    this.extraLabels =
        Stream.of(extras)
            .map(e -> new NumberedLabel(e.name(), e.prefix()))
            .toArray(NumberedLabel[]::new);
    this.extrasBeforeDevice = (int) Stream.of(extras).filter(ExtraLabel::sortsBeforeDevice).count();
    this.line = new Line(grid);
    labels.reserve(256 + gridLabel.length() + ExtraLabel.MAX_COUNT * ExtraLabel.MAX_BYTES);
  }

  private static NumberedLabel[] ofEachKind(String name) {
    return Stream.of(Fleet.Kind.values())
        .map(kind -> new NumberedLabel(name, String.valueOf(kind.letter())))
        .toArray(NumberedLabel[]::new);
  }

  private static Body[] names(Grid grid, Fleet.Kind kind) {
    return grid.fields().stream()
        .map(field -> label("__name__", kind.measurement() + "_" + field.name()))
        .toArray(Body[]::new);
  }

  private static Body label(String name, String value) {
    Body label = new Body();
    label.put(FIRST_MESSAGE);
    label.put(4 + name.length() + value.length());
    label.put(FIRST_MESSAGE);
    label.put(name.length());
    label.put(name.getBytes(UTF_8));
    label.put(SECOND_MESSAGE);
    label.put(value.length());
    label.put(value.getBytes(UTF_8));
    return label;
  }

  @Override
  public String path() {
    return "/api/v1/write";
  }

  @Override
  public String headers() {
    return """
    Content-Type: application/x-protobuf\r
    Content-Encoding: snappy\r
    X-Prometheus-Remote-Write-Version: 0.1.0\r
    """;
  }

  @Override
  public Body encode(long batch, boolean corrected) {
    message.setLength(0);
    for (int index = 0; index < grid.workload().linesPerBatch(); index++) {
      grid.fill(batch, index, line);
      encodeLabels(line.fleet(), line.device());
      timestamps[0] = line.fleet().timestampMillis(line.device(), line.pass());
      for (int offset = 0; offset < grid.workload().fieldsPerLine(); offset++) {
        putSeries(line.firstField() + offset, 1, corrected);
      }
    }
    return compress();
  }

  @Override
  public Body encodeEarlierHour(Fleet fleet, int first, int end) {
    message.setLength(0);
    for (int device = first; device < end; device++) {
      int samples = fleet.earlierPasses(device);
      timestamps = timestamps.length < samples ? new long[samples] : timestamps;
      for (int sample = 0; sample < samples; sample++) {
        timestamps[sample] = fleet.timestampMillis(device, sample - samples);
      }
      for (int field = 0; field < grid.fields().size(); field++) {
        line.pointAt(fleet, device, field, -samples);
        encodeLabels(fleet, device);
        putSeries(field, samples, false);
      }
    }
    return compress();
  }

  private Body compress() {
    int room = snappy.maxCompressedLength(message.length());
    body.setLength(0);
    body.reserve(room);
    body.setLength(snappy.compress(message.array(), 0, message.length(), body.array(), 0, room));
    return body;
  }

  private void encodeLabels(Fleet fleet, int device) {
    labels.setLength(0);
    putExtras(0, extrasBeforeDevice);
    DEVICE[fleet.kind().ordinal()].put(grid.labelNumber(device), labels);
    FIRMWARE.put(fleet.firmware(device, line.pass()), labels);
    labels.put(gridLabel.array(), 0, gridLabel.length());
    putExtras(extrasBeforeDevice, extras.length);
    SITE[fleet.kind().ordinal()].put(grid.labelNumber(fleet.site(device)), labels);
    ZONE.put(grid.labelNumber(fleet.zone(device)), labels);
  }

  private void putExtras(int from, int to) {
    for (int index = from; index < to; index++) {
      int number = extras[index].number(line.fleet(), line.device(), line.firstField());
      extraLabels[index].put(number, labels);
    }
  }

  /** Writes a series with its samples of this many passes, from the line's on. */
  private void putSeries(int index, int samples, boolean corrected) {
    Field field = grid.fields().get(index);
    Body name = (line.fleet().kind() == Fleet.Kind.METER ? meterNames : substationNames)[index];
    long key = line.fleet().seriesKey(line.device(), index);
    int size = name.length() + labels.length();
    for (int sample = 0; sample < samples; sample++) {
      size += 12 + Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(timestamps[sample] | 1), 7);
    }
    message.reserve(size + 8);
    message.put(FIRST_MESSAGE);
    message.putVarint(size);
    message.put(name.array(), 0, name.length());
    message.put(labels.array(), 0, labels.length());
    for (int sample = 0; sample < samples; sample++) {
      double value = field.toDouble(field.scaled(key, line.pass() + sample, corrected));
      int start = open(message, SECOND_MESSAGE);
      message.put(SAMPLE_VALUE);
      message.putFixed64(Double.doubleToRawLongBits(value));
      message.put(SAMPLE_TIMESTAMP);
      message.putVarint(timestamps[sample]);
      close(message, start);
    }
  }

  /** Starts a length-delimited field of under 128 bytes, whose length {@link #close} fills in. */
  private static int open(Body out, int key) {
    out.put(key);
    out.put(0);
    return out.length();
  }

  private static void close(Body out, int start) {
    out.array()[start - 1] = (byte) (out.length() - start);
  }
}
