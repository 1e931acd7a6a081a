package io.skerry.bench.check;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** A cursor over the JSON lines of an export. A value that is not a number reads as NaN. */
public final class ExportReader implements AutoCloseable {
  private final InputStream body;
  private final JsonParser parser;
  private final Map<String, String> labels = new TreeMap<>();
  private double[] values = new double[256];
  private long[] timestamps = new long[256];
  private int valueCount;
  private int timestampCount;

  public ExportReader(InputStream body) throws IOException {
    this.body = body;
    try {
      this.parser = JsonMapper.shared().createParser(body);
    } catch (JacksonException e) {
      throw brokenOff(e);
    }
  }

  /** Moves to the next line, and returns false at the end of a complete export. */
  public boolean next() throws IOException {
    labels.clear();
    valueCount = 0;
    timestampCount = 0;
    try {
      if (parser.nextToken() == null) {
        return false;
      }
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        parser.nextToken();
        switch (key) {
          case "metric" -> readLabels();
          case "values" -> readValues();
          case "timestamps" -> readTimestamps();
          default -> parser.skipChildren();
        }
      }
    } catch (JacksonException e) {
      throw brokenOff(e);
    }
    if (valueCount != timestampCount) {
      throw new IllegalStateException(
          "%s has %d values for %d timestamps".formatted(labels, valueCount, timestampCount));
    }
    return true;
  }

  private static IOException brokenOff(JacksonException cause) {
    return new IOException("the export broke off: " + cause.getOriginalMessage(), cause);
  }

  private void readLabels() {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      labels.put(name, parser.nextStringValue());
    }
  }

  private void readValues() {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (valueCount == values.length) {
        values = Arrays.copyOf(values, 2 * valueCount);
      }
      values[valueCount++] =
          parser.currentToken().isNumeric() ? parser.getDoubleValue() : Double.NaN;
    }
  }

  private void readTimestamps() {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (timestampCount == timestamps.length) {
        timestamps = Arrays.copyOf(timestamps, 2 * timestampCount);
      }
      timestamps[timestampCount++] = parser.getLongValue();
    }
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
