package io.skerry.query.protocol;

import io.skerry.base.codec.Codec;
import io.skerry.base.codec.Tag;
import io.skerry.base.format.Since;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a storage node is to do with each of its regions. {@link Chunks} decodes the answers. */
public sealed interface ReadTask {
  Codec<ReadTask> CODEC = Codec.of(ReadTask.class);

  /** The most that a coded task may take. It is a quarter of what a node holds of all its scans. */
  int BYTES_MAX = 8 << 20;

  /** Refuses a read whose task takes, or would take, at least so many bytes. */
  static void checkSize(long bytes) {
    if (bytes > BYTES_MAX) {
      throw QueryException.execution(
          ("the plan of the query is over the limit of %d MiB: use fewer selectors or steps, or"
                  + " shorter extra_label and extra_filters[], which each selector repeats")
              .formatted(BYTES_MAX >> 20));
    }
  }

  /** Each region is scanned once for each of these. */
  List<Filter> filters();

  /** The filters, compiled. */
  default List<Selection> selections() {
    return Filter.compileAll(filters());
  }

  /** Whether nodes can cache its results, and should. */
  default boolean isWorthCaching() {
    return false;
  }

  /** Runs each pipeline on the series that pass the filter at the same index. */
  @Tag(1)
  record Evaluate(List<Filter> filters, List<Pipeline> pipelines) implements ReadTask {
    public static Evaluate of(List<Fragment> fragments) {
      // Fragments share a carried matcher, so coding them could take far more than they do.
      checkSize(
          fragments.stream()
              .flatMap(fragment -> fragment.matchers().stream())
              .mapToLong(matcher -> (long) matcher.name().length() + matcher.value().length())
              .sum());
      return new Evaluate(
          fragments.stream().map(fragment -> Filter.of(fragment.selection())).toList(),
          fragments.stream().map(Fragment::pipeline).toList());
    }

    /** A rule is never asked twice, and one step of under an hour costs little if it is. */
    @Override
    public boolean isWorthCaching() {
      return pipelines.stream().allMatch(Pipeline::hasSeparateSteps)
          && pipelines.stream().anyMatch(each -> each.steps() > 1 || spansAnHour(each.source()));
    }

    private static boolean spansAnHour(RangeCall call) {
      return call.ends().endMillis() - call.ends().startMillis() + call.rangeMillis()
          >= Duration.ofHours(1).toMillis();
    }

    @Override
    public List<Selection> selections() {
      List<Selection> selections = new ArrayList<>();
      for (Selection selection : Filter.compileAll(filters)) {
        selections.add(pipelines.get(selections.size()).reading(selection));
      }
      return selections;
    }
  }

  /** Returns the labels of each series that passes any filter, once. */
  @Tag(2)
  record ListSeries(List<Filter> filters) implements ReadTask {}

  /**
   * Returns the values of a label, or the label names if none is given.
   *
   * @param limit if not zero, only this many of the lowest are needed
   */
  @Tag(3)
  record ListLabels(List<Filter> filters, Optional<String> label, int limit) implements ReadTask {}

  /**
   * Returns each series that passes any filter, once, as a {@link SeriesStream}. The filters share
   * one time range.
   *
   * @param timestampsFirst whether each part's timestamps come just before its values
   * @param forRemoval see {@link Selection.Use#REMOVAL}
   * @param withSpellings whether a series of lines comes with its {@link io.skerry.base.Spelling}
   * @param withRollups whether buckets come as {@link io.skerry.series.RollupTexts}. A series may
   *     then come several times, each with other points
   */
  @Tag(4)
  record StreamPoints(
      List<Filter> filters,
      boolean timestampsFirst,
      boolean forRemoval,
      @Since(5) boolean withSpellings,
      @Since(6) boolean withRollups)
      implements ReadTask {
    public StreamPoints(List<Filter> filters, boolean timestampsFirst, boolean forRemoval) {
      this(filters, timestampsFirst, forRemoval, false, false);
    }

    public StreamPoints(List<Filter> filters, boolean timestampsFirst) {
      this(filters, timestampsFirst, false);
    }

    @Override
    public List<Selection> selections() {
      Selection.Use ofPoints = forRemoval ? Selection.Use.REMOVAL : Selection.Use.POINTS;
      Selection.Use use = withRollups ? Selection.Use.RESTORE : ofPoints;
      return Filter.compileAll(filters).stream().map(each -> each.withUse(use)).toList();
    }

    public static StreamPoints of(Selection... selections) {
      return new StreamPoints(Stream.of(selections).map(Filter::of).toList(), false);
    }
  }

  /**
   * Returns one {@link Cardinality} for each chunk's regions, of the series that pass any filter.
   */
  @Tag(5)
  record CountSeries(List<Filter> filters) implements ReadTask {}

  /**
   * Returns as texts the series that are not known to have lines of a measurement. The filters
   * select one metric, whose name begins with this measurement.
   *
   * @param limit only this many of the lowest are needed
   */
  @Tag(6)
  @Since(5)
  record ListSpelledOtherwise(List<Filter> filters, String measurement, int limit)
      implements ReadTask {
    @Override
    public List<Selection> selections() {
      return Filter.compileAll(filters).stream()
          .map(each -> each.withNeed(Selection.Need.LABELS))
          .toList();
    }
  }

  /**
   * Returns the lowest values of a label among the series of each region that stores a point for a
   * delete to take. Expired points count too.
   */
  @Tag(7)
  @Since(5)
  record ListStoredValues(List<Filter> filters, String label, int limit) implements ReadTask {
    @Override
    public List<Selection> selections() {
      return Filter.compileAll(filters).stream()
          .map(each -> each.withUse(Selection.Use.REMOVAL))
          .toList();
    }
  }

  /** A {@link Selection} whose regular expressions are not compiled. */
  record Filter(List<Condition> conditions, long minNanos, long maxNanos, Selection.Need need) {
    public static Filter of(Selection selection) {
      List<Condition> conditions = selection.matchers().stream().map(Condition::of).toList();
      return new Filter(conditions, selection.minNanos(), selection.maxNanos(), selection.need());
    }

    public Filter between(long newMinNanos, long newMaxNanos) {
      return new Filter(conditions, newMinNanos, newMaxNanos, need);
    }

    /** A condition that several have, as each has an extra filter's, is compiled once. */
    public static List<Selection> compileAll(List<Filter> filters) {
      if (filters.size() == 1) {
        return List.of(filters.getFirst().compile());
      }
      Map<Condition, Matcher> known = new HashMap<>();
      return filters.stream()
          .map(filter -> filter.compile(each -> known.computeIfAbsent(each, Condition::compile)))
          .toList();
    }

    public Selection compile() {
      return compile(Condition::compile);
    }

    private Selection compile(Function<Condition, Matcher> compiler) {
      Matcher[] matchers = new Matcher[conditions.size()];
      for (int index = 0; index < matchers.length; index++) {
        matchers[index] = compiler.apply(conditions.get(index));
      }
      return new Selection(List.of(matchers), minNanos, maxNanos, need);
    }
  }
}
