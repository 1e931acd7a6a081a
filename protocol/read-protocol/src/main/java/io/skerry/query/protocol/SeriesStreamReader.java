package io.skerry.query.protocol;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.series.SeriesKey;

/** Decodes the chunks of a {@link SeriesStream}, in the order in which a read delivers them. */
public final class SeriesStreamReader {
  /** Hears each series: its key, its values, its timestamps and its end. Arguments are reused. */
  public interface Listener {
    void begin(SeriesKey key);

    /** The next values, all of one of the kinds of {@link io.skerry.series.Points}. */
    void numbers(byte kind, long[] bits, int count);

    void text(Slice utf8);

    /** The next timestamps. If {@code repeated}, they are those of the previous call. */
    void timestamps(long[] nanos, int count, boolean repeated);

    void end();
  }

  private final Listener listener;
  private final SeriesKey key = new SeriesKey();
  private final long[] bits = new long[SeriesStream.NUMBERS_MAX];
  private long[] nanos = new long[0];
  private int nanosCount;
  private String metric = "";
  private int nextSpelling = Spelling.UNRECORDED;

  public SeriesStreamReader(Listener listener) {
    this.listener = listener;
  }

  /** Reads the next entry of a chunk. */
  public void readEntry(ByteReader in) {
    int entry = in.readByte();
    switch (entry) {
      case SeriesStream.METRIC -> metric = in.readString();
      case SeriesStream.SPELLING -> nextSpelling = in.readVarInt();
      case SeriesStream.BEGIN -> {
        int length = in.readCount();
        listener.begin(key.set(metric, in.array(), in.skip(length), length).spelled(nextSpelling));
        nextSpelling = Spelling.UNRECORDED;
      }
      case SeriesStream.NUMBERS -> readNumbers(in);
      case SeriesStream.TEXT -> listener.text(in.readSized());
      case SeriesStream.TIMESTAMPS -> {
        readTimestampCount(in);
        Chunks.readDeltas(nanos, nanosCount, in);
        listener.timestamps(nanos, nanosCount, false);
      }
      case SeriesStream.MILLI_STEPS -> readMilliSteps(in);
      case SeriesStream.SAME_TIMESTAMPS -> listener.timestamps(nanos, nanosCount, true);
      case SeriesStream.END -> listener.end();
      case SeriesStream.MORE -> {}
      default -> throw new MalformedException("unknown entry " + entry + " in an export");
    }
  }

  private void readTimestampCount(ByteReader in) {
    nanosCount = in.readCount();
    if (nanos.length < nanosCount) {
      nanos = new long[2 * nanosCount];
    }
  }

  private void readMilliSteps(ByteReader in) {
    readTimestampCount(in);
    long time = in.readLong();
    int start = in.skip((nanosCount - 1) * Integer.BYTES);
    byte[] array = in.array();
    nanos[0] = time;
    for (int i = 1; i < nanosCount; i++) {
      time += Bytes.getInt(array, start + (i - 1) * Integer.BYTES) * SeriesStream.NANOS_PER_MILLI;
      nanos[i] = time;
    }
    listener.timestamps(nanos, nanosCount, false);
  }

  private void readNumbers(ByteReader in) {
    byte kind = (byte) in.readByte();
    int count = in.readCount();
    int start = in.skip(count * Long.BYTES);
    byte[] array = in.array();
    for (int i = 0; i < count; i++) {
      bits[i] = Bytes.getLong(array, start + i * Long.BYTES);
    }
    listener.numbers(kind, bits, count);
  }
}
