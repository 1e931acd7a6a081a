package io.skerry.query.protocol;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.series.Points;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a cursor's series as a {@link SeriesStream}, a bounded step at a time. A series in parts
 * is read twice from the cursor's snapshot: for its values, and then for its timestamps.
 */
public final class SeriesStreamWriter {
  private enum Phase {
    BETWEEN_SERIES,
    VALUES,
    TIMESTAMPS
  }

  private final ByteWriter out;
  private final int textBytesMax;
  private final boolean timestampsFirst;
  private final boolean withSpellings;
  private Phase phase = Phase.BETWEEN_SERIES;

  /** The first value of the cursor's part that is not written yet. */
  private int position;

  private @Nullable String metric;
  private long[] lastTimestamps = new long[0];
  private int lastCount;

  /** A step writes one part's numbers or timestamps, and strings up to about this many bytes. */
  public SeriesStreamWriter(
      ByteWriter out, int textBytesMax, boolean timestampsFirst, boolean withSpellings) {
    this.withSpellings = withSpellings;
    this.timestampsFirst = timestampsFirst;
    this.out = out;
    this.textBytesMax = textBytesMax;
  }

  /** Whether {@link #step} must be called again before the cursor moves to another series. */
  public boolean insideSeries() {
    return phase != Phase.BETWEEN_SERIES;
  }

  public void step(SeriesCursor series) {
    if (phase == Phase.BETWEEN_SERIES) {
      begin(series.key(), withSpellings ? series.spelling() : Spelling.NO_LINE);
      phase = Phase.VALUES;
    }
    if (timestampsFirst) {
      if (position == 0) {
        writeTimestamps(series.points());
      }
      if (writeValues(series.points())) {
        endPart(series);
      }
      return;
    }
    if (phase == Phase.VALUES) {
      if (!writeValues(series.points()) || series.nextPart()) {
        return;
      }
      series.rewind();
      phase = Phase.TIMESTAMPS;
    }
    writeTimestamps(series.points());
    endPart(series);
  }

  private void endPart(SeriesCursor series) {
    if (!series.nextPart()) {
      out.writeByte(SeriesStream.END);
      phase = Phase.BETWEEN_SERIES;
    }
  }

  /** Called before the bytes so far are taken as a chunk. */
  public void endChunk() {
    if (insideSeries()) {
      out.writeByte(SeriesStream.MORE);
    }
    metric = null;
    lastCount = 0;
  }

  private void begin(SeriesKey key, int spelling) {
    if (!key.metric().equals(metric)) {
      metric = key.metric();
      out.writeByte(SeriesStream.METRIC);
      out.writeString(metric);
    }
    if (Spelling.isOfLines(spelling)) {
      out.writeByte(SeriesStream.SPELLING);
      out.writeVarInt(spelling);
    }
    out.writeByte(SeriesStream.BEGIN);
    out.writeVarInt(key.length());
    out.write(key.bytes(), key.offset(), key.length());
  }

  /** Returns whether it reached the end of the part. */
  private boolean writeValues(Points points) {
    byte[] kinds = points.kinds();
    int textBytes = 0;
    while (position < points.size()) {
      if (kinds[position] != Points.STRING) {
        int limit = Math.min(points.size(), position + SeriesStream.NUMBERS_MAX);
        int differs = Arrays.mismatch(kinds, position, limit - 1, kinds, position + 1, limit);
        writeNumbers(points, differs < 0 ? limit - position : differs + 1);
      } else if (textBytes < textBytesMax) {
        int before = out.size();
        out.writeByte(SeriesStream.TEXT);
        out.writeString(points.string(position++));
        textBytes += out.size() - before;
      } else {
        return false;
      }
    }
    position = 0;
    return true;
  }

  private void writeNumbers(Points points, int count) {
    out.writeByte(SeriesStream.NUMBERS);
    out.writeByte(points.kinds()[position]);
    out.writeVarInt(count);
    byte[] array = out.reserve(count * Long.BYTES);
    long[] values = points.values();
    int start = out.size();
    for (int i = 0; i < count; i++) {
      Bytes.putLong(array, start + i * Long.BYTES, values[position + i]);
    }
    out.setSize(start + count * Long.BYTES);
    position += count;
  }

  /** Devices that report on the clock, and those of one site, often share all their times. */
  private void writeTimestamps(Points points) {
    int count = points.size();
    if (Arrays.equals(lastTimestamps, 0, lastCount, points.timestamps(), 0, count)) {
      out.writeByte(SeriesStream.SAME_TIMESTAMPS);
      return;
    }
    int start = out.size();
    if (!writeMilliSteps(points.timestamps(), count)) {
      out.setSize(start);
      out.writeByte(SeriesStream.TIMESTAMPS);
      out.writeVarInt(count);
      Chunks.writeDeltas(points.timestamps(), count, out);
    }
    if (lastTimestamps.length < count) {
      lastTimestamps = new long[points.timestamps().length];
    }
    System.arraycopy(points.timestamps(), 0, lastTimestamps, 0, count);
    lastCount = count;
  }

  /**
   * Returns false unless every step is whole milliseconds that fit an int. Uneven steps as varints
   * defeat branch prediction at both ends, which a fixed width does not.
   */
  private boolean writeMilliSteps(long[] nanos, int count) {
    out.writeByte(SeriesStream.MILLI_STEPS);
    out.writeVarInt(count);
    out.writeLong(nanos[0]);
    byte[] array = out.reserve(count * Integer.BYTES);
    int start = out.size();
    for (int i = 1; i < count; i++) {
      long step = nanos[i] - nanos[i - 1];
      int millis = (int) (step / SeriesStream.NANOS_PER_MILLI);
      if (millis * SeriesStream.NANOS_PER_MILLI != step) {
        return false;
      }
      Bytes.putInt(array, start + (i - 1) * Integer.BYTES, millis);
    }
    out.setSize(start + (count - 1) * Integer.BYTES);
    return true;
  }
}
