package io.skerry.series.retention;

import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.Invariant;
import io.skerry.base.Spelling;
import io.skerry.base.codec.Codec;
import io.skerry.base.format.Since;
import io.skerry.series.Condition;
import io.skerry.series.RollupMark;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * The points, in an inclusive range of time, of the series that match any of the selectors.
 *
 * @param lapses in place of selectors, for the delete that lets retention's cutoff move back: it
 *     takes what these hide
 * @param takesWholeBuckets false below format level 5. Such a delete takes nothing that rollups
 *     store before its start, and only those of their unsummed points that lie in its range
 * @param spelling zero, or the {@link Spelling} that an InfluxDB delete names. It then spares the
 *     series that a file records as of other lines
 */
public record Deletion(
    List<Selector> selectors,
    long minNanos,
    long maxNanos,
    @Since(4) List<Lapses.Lapse> lapses,
    @Since(5) boolean takesWholeBuckets,
    @Since(5) int spelling) {
  /** The most {@link #characters} of one request. */
  public static final int CHARACTERS_MAX = 128 << 10;

  public Deletion(List<Selector> selectors, long minNanos, long maxNanos) {
    this(selectors, minNanos, maxNanos, List.of(), false, 0);
  }

  public Deletion takingWholeBuckets(boolean whole) {
    return new Deletion(selectors, minNanos, maxNanos, lapses, whole, spelling);
  }

  public Deletion ofSpelling(int meant) {
    return new Deletion(selectors, minNanos, maxNanos, lapses, takesWholeBuckets, meant);
  }

  /** Whether a series that its selectors match is not one of its own. */
  public boolean spares(SeriesKey stored) {
    return spelling != 0 && Spelling.isOfLines(stored.spelling()) && stored.spelling() != spelling;
  }

  /** Adds the times that it takes under a stored key of one of its series. */
  public TimeRanges addTo(TimeRanges gone, SeriesKey stored) {
    if (spares(stored)) {
      return gone;
    }
    long last = Rollup.throughBucket(stored, maxNanos);
    if (takesWholeBuckets) {
      return gone.with(Rollup.fromBucket(stored, minNanos), last);
    }
    RollupMark mark = RollupMark.of(stored.bytes(), stored.offset(), stored.length());
    return gone.with(
        minNanos, mark != null && mark.column() == RollupMark.Column.POINTS ? maxNanos : last);
  }

  /** Takes what some lapses hide, which must be something. */
  public static Deletion of(List<Lapses.Lapse> lapses) {
    long end = lapses.stream().mapToLong(each -> each.cutoffs().latestNanos()).max().orElseThrow();
    Invariant.check(end != Cutoffs.NEVER, "a lapse that is deleted hides something");
    return new Deletion(List.of(), Long.MIN_VALUE, end - 1, lapses, false, 0);
  }

  /** Whether it names no points, as after its purge. */
  public boolean isEmpty() {
    return selectors.isEmpty() && lapses.isEmpty();
  }

  /** Whether another has the same selectors and bounds. */
  public boolean hasScopeOf(Deletion other) {
    return minNanos == other.minNanos
        && maxNanos == other.maxNanos
        && selectors.equals(other.selectors);
  }

  /** The same range, of no series. */
  public Deletion withoutSelectors() {
    return new Deletion(List.of(), minNanos, maxNanos);
  }

  /**
   * What the copies of a request share: a hash of its client's id, its selectors and its bounds. It
   * is odd, or for the empty id even, and never zero.
   */
  public long requestKey(String id) {
    byte[] coded = Codec.of(Deletion.class).encode(new Deletion(selectors, minNanos, maxNanos));
    long hash = Hashing.xxh3_64().hashStream().putString(id).putByteArray(coded).getAsLong();
    return id.isEmpty() ? (hash & ~1) | 2 : hash | 1;
  }

  /** Whether it may take some of an HA pair's copies and spare others. */
  public boolean isByReplica() {
    return selectors.stream()
        .flatMap(each -> each.conditions().stream())
        .anyMatch(Condition::onReplica);
  }

  /** About its size, for limits. */
  public long characters() {
    Stream<Selector> ofRules =
        lapses.stream()
            .flatMap(lapse -> lapse.policies().stream())
            .flatMap(policy -> policy.rules().stream())
            .map(Policy.Rule::selector);
    return Stream.concat(selectors.stream(), ofRules)
        .flatMap(selector -> selector.conditions().stream())
        .mapToLong(each -> each.label().length() + each.value().length() + "=\"\",".length())
        .sum();
  }

  /**
   * One selection for each selector, for a scan that needs only the series' labels. It reaches the
   * buckets that its end cuts.
   */
  public List<Selection> compile() {
    return selectors.stream()
        .map(Selector::compile)
        .map(
            all ->
                new Selection(
                    all.matchers(),
                    minNanos,
                    Rollup.throughAnyBucket(maxNanos),
                    Selection.Need.LABELS))
        .toList();
  }
}
