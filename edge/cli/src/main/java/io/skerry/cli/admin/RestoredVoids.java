package io.skerry.cli.admin;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps a restored void from replacing a correction. Below format level 6 a replica's sample
 * replaced a point without the replica label, which left a void. That is no point of the backup,
 * but an import stores it as the last write of its key. Thread-safe.
 *
 * @param replicaLabel the receiver's, or empty
 */
record RestoredVoids(ShownPoints receiver, String replicaLabel) {
  /** The points to write, of a stored key's. */
  Points of(SeriesKey key, Points part) throws IOException {
    int[] voids = IntStream.range(0, part.size()).filter(at -> isVoid(part, at)).toArray();
    Slice stored = new Slice(key.bytes(), key.offset(), key.length());
    if (voids.length == 0 || ReplicaMarks.seriesOf(stored).length() < key.length()) {
      return part;
    }
    Set<Long> taken = new HashSet<>();
    IntStream.of(voids).forEach(at -> taken.add(part.timestamps()[at]));
    try {
      taken.retainAll(
          shownAmong(
              taken,
              key.toLabels(),
              part.timestamps()[voids[0]],
              part.timestamps()[voids[voids.length - 1]]));
    } catch (ClusterClient.Refused refusal) {
      // With a token that cannot read, any of those times may have a correction.
      if (refusal.status != 403) {
        throw refusal;
      }
    }
    Points kept = new Points();
    IntStream.range(0, part.size())
        .filter(at -> !taken.contains(part.timestamps()[at]))
        .forEach(at -> kept.addFrom(part, at));
    return kept;
  }

  private Set<Long> shownAmong(Set<Long> times, Labels series, long minNanos, long maxNanos)
      throws IOException {
    List<Matcher> matchers = new ArrayList<>();
    series.forEach((name, value) -> matchers.add(Matcher.equal(name, value)));
    if (!replicaLabel.isEmpty() && series.get(replicaLabel).isEmpty()) {
      matchers.add(Matcher.equal(replicaLabel, ""));
    }
    Set<Long> shown = new HashSet<>();
    var _ =
        receiver.any(
            List.of(Selector.of(matchers).toString()),
            minNanos,
            maxNanos,
            (key, nanos) -> {
              if (times.contains(nanos) && key.toLabels().equals(series)) {
                shown.add(nanos);
              }
              return shown.size() == times.size();
            });
    return shown;
  }

  private static boolean isVoid(Points part, int at) {
    return part.kinds()[at] == Points.FLOAT && part.values()[at] == ReplicaMarks.VOID_BITS;
  }
}
