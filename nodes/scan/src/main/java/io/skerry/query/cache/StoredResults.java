package io.skerry.query.cache;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Partial;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import io.skerry.series.Labels;
import io.skerry.series.retention.Cutoffs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A region's refreshed panels, in a form that outlives a move. They describe the files of one
 * checkpoint and nothing else: the steps that read a later row are taken out, and whoever inherits
 * them doubts the times of its own later rows. So they depend on no log entry that could be lost,
 * and hold no label that the files do not show.
 *
 * <p>If a leader flushed at 12:00 and its heir has replayed up to 12:07, a panel of the last hour
 * computes seven minutes. See journal/results-that-outlive-a-move.md.
 *
 * @param release another may compute another value
 * @param clockMillis retention's, when they were stored
 */
@Since(feature = Feature.STORED_RESULTS)
public record StoredResults(Basis basis, String release, long clockMillis, List<Result> results) {
  private static final StoredFormat<StoredResults> FORMAT =
      StoredFormat.of("skerry-results", 1, StoredResults.class);

  private static final String RELEASE =
      Objects.requireNonNullElse(StoredResults.class.getPackage().getImplementationVersion(), "");

  /** A panel that has been refreshed within this is probably still on a screen. */
  private static final double WATCHED_NANOS = 60e9;

  /**
   * What must be the same for whoever stores results and whoever uses them.
   *
   * @param manifest as the checkpoint names it
   * @param policies see {@link Cutoffs#fingerprint}
   * @param reachNanos see {@link ChangeLog#now}
   */
  @Since(feature = Feature.STORED_RESULTS)
  public record Basis(String manifest, long policies, long reachNanos) {}

  /**
   * One node's copy of a region, as it is now.
   *
   * @param unflushed the times of its rows after the checkpoint
   */
  public record Copy(
      int region,
      String manifest,
      ChangeLog.Version version,
      ChangedTimes unflushed,
      Cutoffs cutoffs,
      long reachNanos) {
    private Basis basis() {
      return new Basis(manifest, cutoffs.fingerprint(), reachNanos);
    }

    private void addUnflushedTo(ChangedTimes stale, boolean joinsCopies) {
      stale.addAll(unflushed, joinsCopies ? reachNanos : 0);
    }
  }

  /** The steps that read a {@code stale} time have no values. */
  @Since(feature = Feature.STORED_RESULTS)
  record Result(
      Slice shape,
      long startMillis,
      long stepMillis,
      int steps,
      boolean joinsCopies,
      List<Range> stale,
      List<Row> rows) {}

  @Since(feature = Feature.STORED_RESULTS)
  record Range(long minNanos, long maxNanos) {}

  @Since(feature = Feature.STORED_RESULTS)
  @SuppressWarnings("ArrayRecordComponent")
  record Row(String metric, byte[] key, double[] values) {}

  /** Throws {@link io.skerry.base.bytes.MalformedException} if the bytes are damaged. */
  public static StoredResults decode(byte[] bytes) {
    return FORMAT.decode(bytes);
  }

  /**
   * A job for any thread, which codes the region's panels that were refreshed since a time. It
   * gives nothing if no step of them is left. Empty if there are none.
   *
   * @param bytesMax of the cache. Those that save most for their size go first
   */
  public static Optional<Supplier<Optional<Slice>>> coding(
      ResultCache cache, Copy copy, long sinceNanos, int bytesMax) {
    List<Entry> entries = cache.refreshedSince(copy.region, sinceNanos);
    entries.removeIf(entry -> !entry.question.isPlain || entry.partials.isEmpty());
    long nowNanos = cache.clockNanos.getAsLong();
    entries.sort(Comparator.comparingDouble(entry -> -worthOf(entry, nowNanos)));
    List<Entry> chosen = new ArrayList<>();
    long bytes = 0;
    for (Entry entry : entries) {
      if (bytes + entry.heapBytes <= bytesMax
          && copy.version.isComparableTo(entry.version, entry.joinsCopies)) {
        bytes += entry.heapBytes;
        chosen.add(entry);
      }
    }
    Map<Boolean, Map<ChangeLog.Version, ChangedTimes>> changed = new HashMap<>();
    chosen.stream()
        .collect(
            partitioningBy(entry -> entry.joinsCopies, mapping(entry -> entry.version, toSet())))
        .forEach(
            (joins, versions) -> changed.put(joins, copy.version.differencesFrom(versions, joins)));
    List<Supplier<Result>> jobs = new ArrayList<>();
    for (Entry entry : chosen) {
      // A scan may have replaced the entry meanwhile.
      ChangedTimes since = changed.getOrDefault(entry.joinsCopies, Map.of()).get(entry.version);
      if (since != null) {
        ChangedTimes stale = entry.staleAfter(since);
        copy.addUnflushedTo(stale, entry.joinsCopies);
        jobs.add(() -> resultOf(entry, stale));
      }
    }
    Basis basis = copy.basis();
    long clockMillis = copy.cutoffs.clockMillis();
    Supplier<Optional<Slice>> job =
        () ->
            Optional.of(jobs.stream().map(Supplier::get).filter(it -> !it.rows.isEmpty()).toList())
                .filter(results -> !results.isEmpty())
                .map(left -> FORMAT.encode(new StoredResults(basis, RELEASE, clockMillis, left)));
    return jobs.isEmpty() ? Optional.empty() : Optional.of(job);
  }

  /** The points that each of its bytes would save an heir, if it is asked for again. */
  private static double worthOf(Entry entry, long nowNanos) {
    double chance = WATCHED_NANOS / Math.max(WATCHED_NANOS, (double) (nowNanos - entry.madeNanos));
    return chance * (entry.stepPoints + 1) * entry.question.times.count() / entry.heapBytes;
  }

  private static Result resultOf(Entry entry, ChangedTimes stale) {
    Formula formula = entry.question.formula();
    Grid times = entry.question.times;
    List<Row> rows = new ArrayList<>();
    try (QueryBudget bounded = new QueryMemory(Long.MAX_VALUE).newBudget()) {
      var splice = new Splice(formula.pipeline(), bounded);
      entry.partials.forEach(splice.filler(times.count(), formula.allSteps(), 0));
      Formula.runsOf(formula.stepsReading(stale), 0).forEach(splice::erase);
      for (Partial left : splice.drain()) {
        rows.add(new Row(left.labels().metric(), left.labels().key(), left.values()));
      }
    }
    List<Range> ranges = new ArrayList<>();
    for (int range = 0; range < stale.size(); range++) {
      ranges.add(new Range(stale.minNanos(range), stale.maxNanos(range)));
    }
    return new Result(
        entry.question.shape,
        times.startMillis(),
        times.stepMillis(),
        times.count(),
        entry.joinsCopies,
        ranges,
        rows);
  }

  /** Puts them into a node's cache if they describe its copy's files, and says whether they do. */
  public boolean addTo(ResultCache cache, Copy copy) {
    if (!basis.equals(copy.basis()) || !release.equals(RELEASE)) {
      return false;
    }
    cache.inherit(
        copy.region, copy.version, results.stream().map(it -> entryOf(it, copy, cache)).toList());
    return true;
  }

  private Entry entryOf(Result result, Copy copy, ResultCache cache) {
    var stale = new ChangedTimes();
    result.stale.forEach(range -> stale.add(range.minNanos, range.maxNanos));
    copy.addUnflushedTo(stale, result.joinsCopies);
    stale.addAll(expiredMeanwhile(copy.cutoffs), result.joinsCopies ? copy.reachNanos : 0);
    var times = new Grid(result.startMillis, result.stepMillis, result.steps);
    return new Entry(
        copy.region,
        new Question(Slice.of(result.shape.toArray()), times),
        copy.version,
        result.joinsCopies,
        result.rows.stream()
            .map(row -> new Partial(Labels.wrap(row.metric, row.key), Partial.NO_NANOS, row.values))
            .toList(),
        cache.clockNanos.getAsLong(),
        0,
        stale);
  }

  /** Either node may have heard of the later cutoffs. */
  private ChangedTimes expiredMeanwhile(Cutoffs cutoffs) {
    var times = new ChangedTimes();
    long[] then = cutoffs.allAt(clockMillis).toArray();
    long[] now = cutoffs.all().toArray();
    for (int rule = 0; rule < now.length; rule++) {
      if (then[rule] != now[rule]) {
        times.add(
            cutoffs.fromBucket(Math.min(then[rule], now[rule])),
            cutoffs.throughBucket(Math.max(then[rule], now[rule]) - 1));
      }
    }
    return times;
  }
}
