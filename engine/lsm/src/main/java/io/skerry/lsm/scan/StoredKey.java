package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.series.SeriesKey;

/** A metric and a key with its mark, if it has one. It names one copy of a series. */
public record StoredKey(String metric, Slice key) {
  /** It shares the key's bytes. */
  public static StoredKey of(SeriesKey stored) {
    return new StoredKey(
        stored.metric(), new Slice(stored.bytes(), stored.offset(), stored.length()));
  }

  /** It has bytes of its own. */
  public static StoredKey of(SeriesKey series, Slice mark) {
    byte[] key = new byte[series.length() + mark.length()];
    System.arraycopy(series.bytes(), series.offset(), key, 0, series.length());
    System.arraycopy(mark.array(), mark.offset(), key, series.length(), mark.length());
    return new StoredKey(series.metric(), Slice.of(key));
  }

  public SeriesKey asSeries() {
    return new SeriesKey().set(metric, key.array(), key.offset(), key.length());
  }
}
