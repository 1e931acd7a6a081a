package io.skerry.api.read;

import io.skerry.base.NameKeptApart;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;

/** Gathers points as the lines of an exact export, which an import takes back. */
public final class ExactLines {
  private final JsonWriter out = new JsonWriter();
  private final ExportLines lines;

  private final String replicaLabel;

  /**
   * Lines in nanoseconds need an import that is told so.
   *
   * @param replicaLabel what to call a copy's replica, or an empty text for any name
   */
  public ExactLines(boolean inNanos, String replicaLabel) {
    this.replicaLabel = replicaLabel;
    lines = new ExportLines(out, inNanos, true);
  }

  /** Adds one line, which says whether the stored key is a replica's. There must be points. */
  public void add(SeriesKey stored, Points points) {
    add(stored, "", points);
  }

  /** The same, and it states the series' spelling, unless that is empty. */
  public void add(SeriesKey stored, String spelling, Points points) {
    lines.beginStored(stored, replicaLabel);
    boolean renamed =
        !spelling.isEmpty() && spelling.equals(NameKeptApart.spellingOf(stored.metric()));
    lines.stateSpelling(renamed ? NameKeptApart.SEPARATOR + spelling : spelling);
    lines.endWith(points);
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
