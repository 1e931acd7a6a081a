package io.skerry.promql.pipeline;

import io.skerry.base.codec.Tag;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Scalars;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What is done to each selected series, and what is sent back. Travels to storage nodes.
 *
 * @param feedsCounter whether it lies beneath a subquery that a function takes for a counter
 */
public record Pipeline(RangeCall source, List<Stage> stages, Output output, boolean feedsCounter) {
  /** What a pipeline yields. */
  public sealed interface Output {
    default Output withScalars(UnaryOperator<Scalars> change) {
      return this instanceof Aggregation(var aggregator, var grouping, var parameter)
          ? new Aggregation(aggregator, grouping, change.apply(parameter))
          : this;
    }
  }

  /** The points that the source would read, with no function applied. */
  @Tag(1)
  public record RawPoints() implements Output {}

  /** Each series that has a value. */
  @Tag(2)
  public record EachSeries() implements Output {}

  /** A partial aggregate of each group. */
  @Tag(3)
  public record Aggregation(Aggregator aggregator, Grouping grouping, Scalars parameter)
      implements Output {}

  /**
   * Nothing: the series wait for a later fragment's {@link Stage.WithPartner} or {@link
   * Stage.Joined}.
   */
  @Tag(4)
  public record KeptAsPartner() implements Output {}

  public static Pipeline of(RangeCall source) {
    return new Pipeline(source, List.of(), new EachSeries(), false);
  }

  public Pipeline with(RangeCall newSource, List<Stage> newStages, Output newOutput) {
    return new Pipeline(newSource, newStages, newOutput, feedsCounter);
  }

  public Pipeline feedingCounter(boolean feeds) {
    return new Pipeline(source, stages, output, feeds);
  }

  public Pipeline then(Stage stage) {
    return with(source, Stream.concat(stages.stream(), Stream.of(stage)).toList(), output);
  }

  public Pipeline yielding(Output newOutput) {
    return with(source, stages, newOutput);
  }

  /** The same, for a task in which so many other pipelines come before those of its query. */
  public Pipeline after(int others) {
    return with(source, stages.stream().map(stage -> stage.after(others)).toList(), output);
  }

  /** Whether it has a {@link Stage.Joined}, and so may yield a series in pieces. */
  public boolean joins() {
    return stages.stream().anyMatch(Stage.Joined.class::isInstance);
  }

  /** Whether it has a {@link Stage.WithPartner}. */
  public boolean joinsByKey() {
    return stages.stream().anyMatch(Stage.WithPartner.class::isInstance);
  }

  /**
   * What it makes of the stored points. Only a remote read asks for the latest or a rate, and gives
   * them raw.
   */
  public Selection.Use use() {
    if (output instanceof RawPoints) {
      return source.function() == RangeFunction.LATEST
          ? Selection.Use.REMOTE_READ
          : source.function().use().isOfCounters()
              ? Selection.Use.REMOTE_COUNTERS
              : Selection.Use.POINTS;
    }
    return switch (source.function()) {
      case LATEST ->
          feedsCounter || beginsWithCounter()
              ? Selection.Use.COUNTER_INSTANTS
              : Selection.Use.INSTANTS;
      case FIRST_OVER_TIME, LAST_OVER_TIME, MIN_OVER_TIME, MAX_OVER_TIME, AVG_OVER_TIME ->
          feedsCounter ? Selection.Use.COUNTER_WINDOWS : source.function().use();
      default -> source.function().use();
    };
  }

  /** A gateway of 0.9.0 does not say what a pipeline feeds. */
  private boolean beginsWithCounter() {
    return !stages.isEmpty()
        && stages.getFirst() instanceof Stage.OverSubquery subquery
        && subquery.call().function().use().isOfCounters();
  }

  /** Adds to a selection of its series and times what it needs of their points. */
  public Selection reading(Selection selection) {
    Selection used = selection.withUse(use());
    return used.use().isOfInstants()
        ? used.withFirstInstant(Grid.lastNano(source.ends().startMillis()))
        : used;
  }

  /** Whether all that it does with a series is to add it to the group of some named labels. */
  boolean groupsByLabels() {
    for (Stage stage : stages) {
      if (stage.partner().isPresent() || stage instanceof Stage.Joined) {
        return false;
      }
    }
    return output instanceof Aggregation(_, var grouping, _)
        && !grouping.without()
        && !grouping.keeps(Labels.METRIC_NAME)
        && stagesBeforeJoin() == stages.size();
  }

  public boolean dropsName() {
    return source.function().dropsName() || stages.stream().anyMatch(Stage::dropsName);
  }

  /** Whether the name goes before the query ends: with a subquery, or as two vectors combine. */
  boolean erasesName() {
    boolean due = source.function().dropsName();
    for (Stage stage : stages) {
      if (stage instanceof Stage.OverSubquery
          ? due
          : stage instanceof Stage.WithPartner && stage.dropsName()) {
        return true;
      }
      due |= stage.dropsName();
    }
    return false;
  }

  /** How many stages run on each stored series, before the metrics of a label key are joined. */
  int stagesBeforeJoin() {
    int count = 0;
    while (count < stages.size()
        && !(stages.get(count) instanceof Stage.OverSubquery over && over.joinsMetrics())) {
      count++;
    }
    return count;
  }

  /** The number of values that each series has after the last stage. */
  public int steps() {
    return times().count();
  }

  /** The times of those values. */
  public Grid times() {
    Grid times = source.times();
    for (Stage stage : stages) {
      times = stage instanceof Stage.OverSubquery subquery ? subquery.call().times() : times;
    }
    return times;
  }

  /**
   * Whether its {@linkplain StepRange steps can be computed apart}. A subquery that joins metrics
   * can fail for what lies between two of its windows.
   */
  public boolean hasSeparateSteps() {
    return !(output instanceof RawPoints) && stagesBeforeJoin() == stages.size();
  }
}
