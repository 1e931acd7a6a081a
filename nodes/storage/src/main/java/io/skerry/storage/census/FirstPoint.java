package io.skerry.storage.census;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.regex.Regex;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Answers a {@link SeriesMessage.Probe} by looking for an earlier point of the series. */
final class FirstPoint {
  private record Guard(int partPoints) implements ScanGuard {
    @Override
    public void check() {}

    /** A probe names every label, and would take the index's memory and its few places. */
    @Override
    public boolean indexesLabels() {
      return false;
    }
  }

  private static final Guard NUMBERS = new Guard(Integer.MAX_VALUE);

  /** One point is enough, so a long series of strings need not be read whole. */
  private static final Guard STRINGS = new Guard(64);

  /** Nearly every series has a point just before, and a long range would open every file. */
  private static final List<Duration> RANGES =
      List.of(Duration.ofMinutes(1), Duration.ofMinutes(20), SeriesMessage.WINDOW);

  private FirstPoint() {}

  static boolean is(SeriesMessage.Probe probe, SeriesSnapshot region) {
    String keptApart = Regex.quote(NameKeptApart.of(probe.metric(), "")) + ".+";
    List<Matcher> metrics =
        List.of(
            Matcher.metric(probe.metric()),
            Matcher.accepted(Matcher.Type.REGEX, Labels.METRIC_NAME, keptApart));
    return RANGES.stream()
        .allMatch(
            range -> metrics.stream().allMatch(metric -> isFirstOf(metric, range, probe, region)));
  }

  private static boolean isFirstOf(
      Matcher metric, Duration range, SeriesMessage.Probe probe, SeriesSnapshot region) {
    List<Matcher> matchers = new ArrayList<>(List.of(metric));
    Keys.decode(probe.key()).forEach((name, value) -> matchers.add(Matcher.equal(name, value)));
    long window = range.toNanos();
    long nanos = Math.max(probe.nanos(), Long.MIN_VALUE + window);
    var earlier =
        new Selection(
            matchers,
            nanos - window,
            nanos - 1,
            probe.string() ? Selection.Need.ALL_POINTS : Selection.Need.LATEST_NUMBER);
    try (SeriesCursor series = region.open(earlier, probe.string() ? STRINGS : NUMBERS)) {
      while (series.next()) {
        // Series with further labels match too.
        SeriesKey key = series.key();
        if (probe.key().equals(new Slice(key.bytes(), key.offset(), key.length()))) {
          return false;
        }
      }
    }
    return true;
  }
}
