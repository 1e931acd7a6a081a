package io.skerry.cli.admin;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.HeededDeletes.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps a restored void from replacing a correction. Below format level 6 a replica's sample
 * replaced a point without the replica label, which left a void. That is no point of the backup,
 * but an import stores it as the last write of its key.
 *
 * <p>All that a void does is make the replica's sample show, which mostly shows anyway. So it is
 * sent last, and only for a time at which the cluster then shows nothing that could be corrected.
 * It serves one region.
 */
final class RestoredVoids {
  private final ShownPoints receiver;
  private final List<Part> aside = new ArrayList<>();

  RestoredVoids(ShownPoints receiver) {
    this.receiver = receiver;
  }

  /** Returns the points to write now, of a stored key's. */
  Points setAside(SeriesKey key, Points part) {
    Slice stored = new Slice(key.bytes(), key.offset(), key.length());
    if (IntStream.range(0, part.size()).noneMatch(at -> isVoid(part, at))
        || ReplicaMarks.seriesOf(stored).length() < key.length()) {
      return part;
    }
    SeriesKey own = StoredKey.of(key, Slice.EMPTY).asSeries().spelled(key.spelling());
    aside.add(new Part(own, only(part, at -> isVoid(part, at))));
    return only(part, at -> !isVoid(part, at));
  }

  boolean isEmpty() {
    return aside.isEmpty();
  }

  /** The voids to write, once all else is stored. */
  List<Part> needed() throws IOException {
    List<Part> needed = new ArrayList<>();
    try {
      for (Part part : aside) {
        long[] times = Arrays.copyOf(part.points().timestamps(), part.points().size());
        Set<Long> shown =
            shownAmong(
                LongStream.of(times).boxed().collect(Collectors.toSet()),
                part.key().toLabels(),
                times[0],
                times[times.length - 1]);
        needed.add(new Part(part.key(), only(part.points(), at -> !shown.contains(times[at]))));
      }
    } catch (ClusterClient.Refused refusal) {
      // With a token that cannot read, any of those times may have a correction.
      if (refusal.status != 403) {
        throw refusal;
      }
    }
    return needed;
  }

  private static Points only(Points part, IntPredicate keeps) {
    Points kept = new Points();
    IntStream.range(0, part.size()).filter(keeps).forEach(at -> kept.addFrom(part, at));
    return kept;
  }

  private Set<Long> shownAmong(Set<Long> times, Labels series, long minNanos, long maxNanos)
      throws IOException {
    List<Matcher> matchers = new ArrayList<>();
    series.forEach((name, value) -> matchers.add(Matcher.equal(name, value)));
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
