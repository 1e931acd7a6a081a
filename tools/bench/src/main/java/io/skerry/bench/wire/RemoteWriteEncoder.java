package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.skerry.bench.grid.ExtraLabel;
import io.skerry.bench.grid.Field;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Line;

/** Prometheus remote write 1.0: one time series message for each sample, compressed by Snappy. */
public final class RemoteWriteEncoder implements Encoder {
  // Protobuf keys: the field's number, shifted left by three, and its wire type.
  private static final int FIRST_MESSAGE = 0x0A;
  private static final int SECOND_MESSAGE = 0x12;
  private static final int SAMPLE_VALUE = 0x09;
  private static final int SAMPLE_TIMESTAMP = 0x10;

  private static final byte[] DEVICE = "device".getBytes(UTF_8);
  private static final byte[] FIRMWARE = "firmware".getBytes(UTF_8);
  private static final byte[] SITE = "site".getBytes(UTF_8);
  private static final byte[] ZONE = "zone".getBytes(UTF_8);

  private final Grid grid;
  private final Body[] meterNames;
  private final Body[] substationNames;
  private final Body gridLabel;
  private final ExtraLabelWriter[] beforeDevice;
  private final ExtraLabelWriter[] beforeSite;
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
    this.beforeDevice = ExtraLabelWriter.of(grid, true);
    this.beforeSite = ExtraLabelWriter.of(grid, false);
    this.line = new Line(grid);
    labels.reserve(256 + gridLabel.length() + ExtraLabel.MAX_COUNT * ExtraLabel.MAX_BYTES);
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
    putLabels(beforeDevice);
    putLabel(DEVICE, fleet.kind().letter(), grid.labelNumber(device));
    putLabel(FIRMWARE, 'v', fleet.firmware(device, line.pass()));
    labels.put(gridLabel.array(), 0, gridLabel.length());
    putLabels(beforeSite);
    putLabel(SITE, fleet.kind().letter(), grid.labelNumber(fleet.site(device)));
    putLabel(ZONE, 'z', grid.labelNumber(fleet.zone(device)));
  }

  private void putLabel(byte[] name, char letter, long number) {
    int label = openLabel(name);
    int value = open(labels, SECOND_MESSAGE);
    labels.put(letter);
    labels.putDigits(number, 1);
    close(labels, value);
    close(labels, label);
  }

  private void putLabels(ExtraLabelWriter[] extras) {
    for (ExtraLabelWriter extra : extras) {
      int label = openLabel(extra.name());
      int value = open(labels, SECOND_MESSAGE);
      extra.putValue(line, labels);
      close(labels, value);
      close(labels, label);
    }
  }

  private int openLabel(byte[] name) {
    int label = open(labels, FIRST_MESSAGE);
    labels.put(FIRST_MESSAGE);
    labels.put(name.length);
    labels.put(name);
    return label;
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
