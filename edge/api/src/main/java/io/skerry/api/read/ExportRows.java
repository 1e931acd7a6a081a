package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Points;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * An export with one row for each point. It needs a stream whose timestamps come part by part, each
 * before its values. A failure to send is thrown as an {@link UncheckedIOException}.
 */
abstract class ExportRows implements SeriesStreamReader.Listener {
  private final boolean inNanos;

  /** The latest timestamps, in the unit of the export. */
  private long[] times = new long[0];

  private int next;

  ExportRows(boolean inNanos) {
    this.inNanos = inNanos;
  }

  /** Writes numbers of one of the kinds of {@link Points}, whose times start at a place. */
  abstract void numberRows(long[] times, int firstTime, byte kind, long[] bits, int count)
      throws IOException;

  abstract void textRow(long time, Slice utf8) throws IOException;

  /** Completes the file. */
  void finish() throws IOException {}

  @Override
  public final void timestamps(long[] nanos, int count, boolean repeated) {
    if (!repeated) {
      times = times.length < count ? new long[nanos.length] : times;
      for (int index = 0; index < count; index++) {
        times[index] = inNanos ? nanos[index] : Grid.toMillis(nanos[index]);
      }
    }
    next = 0;
  }

  @Override
  public final void numbers(byte kind, long[] bits, int count) {
    try {
      numberRows(times, next, kind, bits, count);
      next += count;
    } catch (IOException clientLeft) {
      throw new UncheckedIOException(clientLeft);
    }
  }

  @Override
  public final void text(Slice utf8) {
    try {
      textRow(times[next++], utf8);
    } catch (IOException clientLeft) {
      throw new UncheckedIOException(clientLeft);
    }
  }

  @Override
  public final void end() {}
}
