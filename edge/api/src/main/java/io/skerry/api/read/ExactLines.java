package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.util.Arrays;

/** Gathers points as the lines of an exact export, which an import takes back. */
public final class ExactLines {
  private final JsonWriter out = new JsonWriter();
  private final ExportLines lines;

  /** Lines in nanoseconds need an import that is told so. */
  public ExactLines(boolean inNanos) {
    lines = new ExportLines(out, inNanos, true);
  }

  /** Adds one line. There must be points. */
  public void add(SeriesKey key, Points points) {
    lines.begin(key);
    byte[] kinds = points.kinds();
    for (int from = 0, to; from < points.size(); from = to) {
      to = from + 1;
      if (kinds[from] == Points.STRING) {
        lines.text(Slice.of(points.string(from).getBytes(UTF_8)));
        continue;
      }
      while (to < points.size() && kinds[to] == kinds[from]) {
        to++;
      }
      lines.numbers(kinds[from], Arrays.copyOfRange(points.values(), from, to), to - from);
    }
    lines.timestamps(points.timestamps(), points.size(), false);
    lines.end();
  }

  public int bytes() {
    return out.bytes().size();
  }

  /** Returns the lines so far, and begins afresh. */
  public byte[] take() {
    byte[] text = out.bytes().toArray();
    out.bytes().reset();
    return text;
  }
}
