package io.skerry.bench.check;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** A cursor over the JSON lines of an export. A value that is not a number reads as NaN. */
public final class ExportReader implements AutoCloseable {
  private final InputStream body;
  private final JsonInput json;
  private final Map<String, String> labels = new TreeMap<>();
  private double[] values = new double[256];
  private long[] timestamps = new long[256];
  private int valueCount;
  private int timestampCount;

  public ExportReader(InputStream body) {
    this.body = body;
    json = new JsonInput(body);
  }

  /** Moves to the next line, and returns false at the end of a complete export. */
  public boolean next() throws IOException {
    labels.clear();
    valueCount = 0;
    timestampCount = 0;
    if (json.peek() == JsonInput.END) {
      return false;
    }
    json.expect('{');
    do {
      String key = json.string();
      json.expect(':');
      switch (key) {
        case "metric" -> readLabels();
        case "values" -> readValues();
        case "timestamps" -> readTimestamps();
        default -> throw JsonInput.brokenOff("unknown key " + key);
      }
    } while (json.take(','));
    json.expect('}');
    if (valueCount != timestampCount) {
      throw new IllegalStateException(
          "%s has %d values for %d timestamps".formatted(labels, valueCount, timestampCount));
    }
    return true;
  }

  private void readLabels() throws IOException {
    json.expect('{');
    do {
      String name = json.string();
      json.expect(':');
      labels.put(name, json.string());
    } while (json.take(','));
    json.expect('}');
  }

  private void readValues() throws IOException {
    json.expect('[');
    for (boolean more = json.peek() != ']'; more; more = json.take(',')) {
      if (valueCount == values.length) {
        values = Arrays.copyOf(values, 2 * valueCount);
      }
      values[valueCount++] = json.number();
    }
    json.expect(']');
  }

  private void readTimestamps() throws IOException {
    json.expect('[');
    for (boolean more = json.peek() != ']'; more; more = json.take(',')) {
      if (timestampCount == timestamps.length) {
        timestamps = Arrays.copyOf(timestamps, 2 * timestampCount);
      }
      timestamps[timestampCount++] = json.integer();
    }
    json.expect(']');
  }

  public Map<String, String> labels() {
    return labels;
  }

  public int size() {
    return valueCount;
  }

  public double value(int index) {
    return values[index];
  }

  public long timestamp(int index) {
    return timestamps[index];
  }

  @Override
  public void close() throws IOException {
    body.close();
  }
}
