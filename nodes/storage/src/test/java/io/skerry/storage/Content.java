package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Reads back what a {@link Sender} wrote. */
final class Content {
  private Content() {}

  /** How many of the sender's parts there are. They must be whole, in order and without a gap. */
  static long parts(SeriesSnapshot snapshot, Sender sender) {
    long[] left = values(snapshot, "left", sender);
    assertThat(left).isEqualTo(LongStream.rangeClosed(1, left.length).toArray());
    assertThat(values(snapshot, "right", sender)).as("whole parts").isEqualTo(left);
    assertThat(values(snapshot, "last", sender))
        .as("the last correction")
        .isEqualTo(left.length == 0 ? new long[0] : new long[] {left.length});
    return left.length;
  }

  static long[] values(SeriesSnapshot snapshot, String metric, Sender sender) {
    Selection selection = Selection.of(Matcher.metric(metric), Matcher.equal("by", sender.name()));
    try (SeriesCursor cursor = snapshot.open(selection, ScanGuard.NONE)) {
      if (!cursor.next()) {
        return new long[0];
      }
      Points points = cursor.points();
      return Arrays.copyOf(points.values(), points.size());
    }
  }
}
