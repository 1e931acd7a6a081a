package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.TimeRanges;
import io.skerry.series.retention.Unmasker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The deletes that a cluster has made since a restore began to write into it. Their points are left
 * out, whether or not they are purged yet.
 */
public final class HeededDeletes {
  /** Some points of a stored key, or the texts of some of a series' rollups. */
  public record Part(SeriesKey key, Points points) {}

  private final ObjectStore cluster;
  private final RolledUpTimes rolledUp;
  private final List<AuditLine> lines = new ArrayList<>();
  private long throughId;

  /** The deletes that these settings have are earlier ones. */
  public HeededDeletes(ObjectStore cluster, ClusterSettings atStart) {
    this.cluster = cluster;
    rolledUp = new RolledUpTimes(atStart);
    throughId = atStart.get(Deletes.SETTING).lastId();
  }

  /** The latest delete that it knows of. */
  public long throughId() {
    return throughId;
  }

  public boolean isEmpty() {
    return lines.isEmpty();
  }

  /** Reads those that have come since. Blocks. */
  public void learn() throws IOException {
    long lastId = SettingsStore.load(cluster).get(Deletes.SETTING).lastId();
    AuditLog.load(cluster, throughId + 1).stream()
        .filter(line -> !line.isPurge() && line.id() <= lastId)
        .forEach(lines::add);
    throughId = lastId;
  }

  /** What they leave of some parts, which may be no point of one. */
  public List<Part> leftOf(List<Part> parts) {
    var unmasker = new Unmasker(lines);
    parts.forEach(part -> UndoneDeletes.offerLabels(seriesOf(part.key), unmasker));
    List<Part> left = new ArrayList<>(parts);
    for (Deletes.Delete delete : unmasker.deletes()) {
      for (Selection selection : delete.deletion().compile()) {
        left.replaceAll(
            part ->
                selection.matches(seriesOf(part.key)) ? without(delete.deletion(), part) : part);
      }
    }
    return left;
  }

  private static boolean isOfRollups(SeriesKey key) {
    return RollupMark.ends(key.bytes(), key.offset(), key.length());
  }

  private static SeriesKey seriesOf(SeriesKey key) {
    return isOfRollups(key)
        ? new SeriesKey()
            .set(key.metric(), key.bytes(), key.offset(), key.length() - RollupMark.BYTES)
        : key;
  }

  private Part without(Deletion deletion, Part part) {
    if (deletion.spares(part.key)) {
      return part;
    }
    TimeRanges gone = TimeRanges.NONE.with(deletion.minNanos(), deletion.maxNanos());
    Points left = new Points();
    for (int at = 0; at < part.points.size(); at++) {
      long nanos = part.points.timestamps()[at];
      // A delete takes the whole of a bucket that it cuts.
      long millis = isOfRollups(part.key) ? rolledUp.resolutionAt(seriesOf(part.key), nanos) : 0;
      if (millis == 0
          ? !gone.contains(nanos)
          : !gone.overlaps(Rollup.bucketStart(nanos, millis), Rollup.bucketEnd(nanos, millis))) {
        left.addFrom(part.points, at);
      }
    }
    return new Part(part.key, left);
  }
}
