package io.skerry.series;

import io.skerry.base.Spelling;
import java.util.Arrays;

/**
 * A reusable view of a stored series' identity: its metric name and {@link LabelKeys label key}.
 */
public final class SeriesKey {
  private String metric = "";
  private byte[] bytes = new byte[0];
  private int offset;
  private int length;
  private int spelling;

  /**
   * Points this view at a series; nothing is copied. Passing the same {@code String} instance for
   * the same metric makes comparing names free.
   */
  public SeriesKey set(String metric, byte[] bytes, int offset, int length) {
    this.metric = metric;
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    return spelled(Spelling.UNRECORDED);
  }

  /** Adds the {@link Spelling} that the file or buffer at hand records, until the next series. */
  public SeriesKey spelled(int recorded) {
    spelling = recorded;
    return this;
  }

  public int spelling() {
    return spelling;
  }

  public String metric() {
    return metric;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** A copy that outlives this view. */
  public Labels toLabels() {
    return Labels.wrap(metric, Arrays.copyOfRange(bytes, offset, offset + length));
  }

  @Override
  public String toString() {
    return toLabels().toString();
  }
}
