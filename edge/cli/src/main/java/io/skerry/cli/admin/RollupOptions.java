package io.skerry.cli.admin;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.runtime.StartupException;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.TimeRanges;
import io.skerry.storage.backup.BackupScan;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Option;

/** Says what a command that copies points is to make of rollups, which it would flatten. */
final class RollupOptions {
  @Option(
      names = "--rollups",
      paramLabel = "last",
      description =
          "Take each rollup's last point for it (default: carry rollups whole, or refuse).")
  String form = "";

  /** The value of an export's parameter. */
  String parameter() {
    if (!form.isEmpty() && !form.equals("last")) {
      throw new StartupException("--rollups must be last, or be left out");
    }
    return form;
  }

  /**
   * For a restore that writes no buckets. Before it writes anything, this looks for one whose last
   * point the receiver would take as if it were all there had been.
   */
  void checkRestore(BackupScan scan, List<Selection> asked, ClusterSettings receiver)
      throws IOException {
    var inBackup = RolledUpTimes.withHidden(scan.backup().settings());
    List<Selection> old =
        asked.stream()
            .filter(each -> !inBackup.within(each).isEmpty())
            .map(
                each ->
                    each.between(each.minNanos(), Math.min(each.maxNanos(), inBackup.latestNanos()))
                        .withUse(Selection.Use.RESTORE))
            .toList();
    if (parameter().isEmpty() && !old.isEmpty()) {
      var closed = new RolledUpTimes(receiver);
      scan.run(
          old,
          receiver.get(Retention.SETTING).visible(),
          new CopyThreads(),
          () -> new BucketSearch(closed, inBackup.latestNanos()));
    }
  }

  private record BucketSearch(RolledUpTimes receiver, long rawFromNanos)
      implements BackupScan.Sink {
    @Override
    public void add(SeriesKey key, Points part) {}

    @Override
    public void addBuckets(SeriesKey key, List<Bucket> buckets) {
      TimeRanges closed = receiver.timesOf(key);
      for (Bucket bucket : buckets) {
        if (bucket.count() > 1 && !closed.contains(bucket.lastNanos())) {
          throw new StartupException(
              ("nothing was restored: in the backup %s is rolled up at %s, and this cluster would"
                      + " get only each bucket's last point; give a --start after %s, restore the"
                      + " whole backup with --store, or ask for those points with --rollups last")
                  .formatted(
                      key.toLabels(),
                      Instant.EPOCH.plusNanos(bucket.lastNanos()),
                      Instant.EPOCH.plusNanos(rawFromNanos)));
        }
      }
    }

    @Override
    public void finish() {}
  }
}
