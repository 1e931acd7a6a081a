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
  private long[] nanos = new long[0];
  private int next;

  ExportRows(boolean inNanos) {
    this.inNanos = inNanos;
  }

  /** Writes a number of one of the kinds of {@link Points}. */
  abstract void numberRow(long time, byte kind, long bits) throws IOException;

  abstract void textRow(long time, Slice utf8) throws IOException;

  /** Completes the file. */
  void finish() throws IOException {}

  @Override
  public final void timestamps(long[] nanos, int count, boolean repeated) {
    this.nanos = nanos;
    next = 0;
  }

  @Override
  public final void numbers(byte kind, long[] bits, int count) {
    try {
      for (int index = 0; index < count; index++) {
        numberRow(nextTime(), kind, bits[index]);
      }
    } catch (IOException clientLeft) {
      throw new UncheckedIOException(clientLeft);
    }
  }

  @Override
  public final void text(Slice utf8) {
    try {
      textRow(nextTime(), utf8);
    } catch (IOException clientLeft) {
      throw new UncheckedIOException(clientLeft);
    }
  }

  @Override
  public final void end() {}

  private long nextTime() {
    return inNanos ? nanos[next++] : Grid.toMillis(nanos[next++]);
  }
}
