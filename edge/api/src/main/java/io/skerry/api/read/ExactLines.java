package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.util.stream.Stream;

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
    this.replicaLabel = replicaLabel.isEmpty() ? "replica" : replicaLabel;
    lines = new ExportLines(out, inNanos, true);
  }

  /** Adds one line, which says whether the stored key is a replica's. There must be points. */
  public void add(SeriesKey stored, Points points) {
    add(stored, "", points);
  }

  /** The same, and it states the series' spelling, unless that is empty. */
  public void add(SeriesKey stored, String spelling, Points points) {
    Slice key = new Slice(stored.bytes(), stored.offset(), stored.length());
    byte[] labels = ReplicaMarks.seriesOf(key).toArray();
    String name = "";
    if (labels.length < key.length()) {
      Labels others = Labels.wrap(stored.metric(), labels);
      name =
          Stream.iterate(replicaLabel, taken -> taken + "_")
              .filter(each -> others.get(each).isEmpty())
              .findFirst()
              .orElseThrow();
      Slice mark = key.slice(labels.length, key.length() - labels.length);
      labels = LabelKeys.with(labels, name.getBytes(UTF_8), ReplicaMarks.replicaOf(mark).toArray());
    }
    lines.begin(new SeriesKey().set(stored.metric(), labels, 0, labels.length), name);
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
