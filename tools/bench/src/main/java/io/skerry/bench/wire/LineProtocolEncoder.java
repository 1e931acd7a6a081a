package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.grid.ExtraLabel;
import io.skerry.bench.grid.Field;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Line;

/** InfluxDB line protocol, with sorted tags. */
public final class LineProtocolEncoder implements Encoder {
  private static final byte[] METER = "meter".getBytes(UTF_8);
  private static final byte[] SUBSTATION = "substation".getBytes(UTF_8);
  private static final byte[] DEVICE = ",device=".getBytes(UTF_8);
  private static final byte[] SITE = ",site=".getBytes(UTF_8);
  private static final byte[] FIRMWARE = ",firmware=v".getBytes(UTF_8);
  private static final byte[] ZONE = ",zone=z".getBytes(UTF_8);
  private static final int MAX_FIELD_BYTES = 64;

  private final Grid grid;
  private final Field[] fields;
  private final byte[][] fieldNames;
  private final byte[] gridTag;
  private final ExtraLabelWriter[] beforeDevice;
  private final ExtraLabelWriter[] beforeSite;
  private final byte[] afterMillis;
  private final Line line;
  private final Body body = new Body();

  /** Writes nanoseconds, which need no parameter. */
  public LineProtocolEncoder(Grid grid) {
    this(grid, "000000\n");
  }

  /** For a URL with {@code precision=ms}. */
  public static LineProtocolEncoder inMillis(Grid grid) {
    return new LineProtocolEncoder(grid, "\n");
  }

  private LineProtocolEncoder(Grid grid, String afterMillis) {
    this.afterMillis = afterMillis.getBytes(UTF_8);
    this.grid = grid;
    this.fields = grid.fields().toArray(Field[]::new);
    this.fieldNames =
        grid.fields().stream().map(f -> (f.name() + "=").getBytes(UTF_8)).toArray(byte[][]::new);
    this.gridTag = (",grid=" + grid.workload().name()).getBytes(UTF_8);
    this.beforeDevice = ExtraLabelWriter.of(grid, true);
    this.beforeSite = ExtraLabelWriter.of(grid, false);
    this.line = new Line(grid);
  }

  @Override
  public String path() {
    return "/write";
  }

  @Override
  public String headers() {
    return "Content-Type: text/plain; charset=utf-8\r\n";
  }

  @Override
  public Body encode(long batch, boolean corrected) {
    body.setLength(0);
    for (int index = 0; index < grid.workload().linesPerBatch(); index++) {
      grid.fill(batch, index, line);
      putLine(grid.workload().fieldsPerLine(), corrected);
    }
    return body;
  }

  @Override
  public Body encodeEarlierHour(Fleet fleet, int first, int end) {
    body.setLength(0);
    for (int device = first; device < end; device++) {
      for (long pass = -fleet.earlierPasses(device); pass < 0; pass++) {
        line.pointAt(fleet, device, 0, pass);
        putLine(fields.length, false);
      }
    }
    return body;
  }

  private void putLine(int fieldCount, boolean corrected) {
    body.reserve(
        256
            + gridTag.length
            + ExtraLabel.MAX_COUNT * ExtraLabel.MAX_BYTES
            + fields.length * MAX_FIELD_BYTES);
    putTags(line.fleet(), line.device());
    putFields(fieldCount, corrected);
    body.put(' ');
    body.putDigits(line.fleet().timestampMillis(line.device(), line.pass()), 1);
    body.put(afterMillis);
  }

  private void putTags(Fleet fleet, int device) {
    body.put(fleet.kind() == Fleet.Kind.METER ? METER : SUBSTATION);
    putTags(beforeDevice);
    body.put(DEVICE);
    body.put(fleet.kind().letter());
    body.putDigits(grid.labelNumber(device), 1);
    body.put(FIRMWARE);
    body.putDigits(fleet.firmware(device, line.pass()), 1);
    body.put(gridTag);
    putTags(beforeSite);
    body.put(SITE);
    body.put(fleet.kind().letter());
    body.putDigits(grid.labelNumber(fleet.site(device)), 1);
    body.put(ZONE);
    body.putDigits(grid.labelNumber(fleet.zone(device)), 1);
  }

  private void putTags(ExtraLabelWriter[] extras) {
    for (ExtraLabelWriter extra : extras) {
      body.put(',');
      body.put(extra.name());
      body.put('=');
      extra.putValue(line, body);
    }
  }

  private void putFields(int count, boolean corrected) {
    int first = line.firstField();
    for (int index = first; index < first + count; index++) {
      Field field = fields[index];
      long key = line.fleet().seriesKey(line.device(), index);
      body.put(index == first ? ' ' : ',');
      body.put(fieldNames[index]);
      body.putDecimal(field.scaled(key, line.pass(), corrected), field.decimals());
      if (field.decimals() == 0) {
        body.put('i');
      }
    }
  }
}
