package io.skerry.query.protocol;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.query.protocol.ReadTask.Filter;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns a request's conditions on the replica label into ones {@linkplain Condition#onReplica on
 * the replica}, which select an HA pair's copies.
 *
 * @param label the replica label, or an empty text
 * @param intervalMillis see {@link ReplicaMarks#INTERVAL}
 */
public record ReplicaFilters(String label, long intervalMillis) {
  public ReplicaFilters(String label) {
    this(label, ReplicaMarks.DEFAULT_INTERVAL.toMillis());
  }

  public static ReplicaFilters of(ClusterSettings settings) {
    return new ReplicaFilters(
        settings.get(ReplicaMarks.LABEL), settings.get(ReplicaMarks.INTERVAL));
  }

  public boolean isNamedBy(List<Filter> filters) {
    return filters.stream()
        .flatMap(filter -> filter.conditions().stream())
        .anyMatch(this::isOnLabel);
  }

  /** For filters that each stand alone. */
  public List<Filter> each(List<Filter> filters) {
    return filters.stream().map(filter -> translate(filter, Stream.of())).toList();
  }

  /** For filters that yield each series once between them, so all give copies if one does. */
  public List<Filter> together(List<Filter> filters) {
    return isNamedBy(filters) ? apart(filters) : filters;
  }

  public ReadTask translate(ReadTask task) {
    return switch (task) {
      case ReadTask.ListLabels(var filters, Optional<String> asked, int limit)
          when !label.isEmpty() && asked.equals(Optional.of(label)) ->
          new ReadTask.ListLabels(apart(filters), asked, limit);
      case ReadTask.ListLabels(var filters, var asked, int limit) ->
          new ReadTask.ListLabels(together(filters), asked, limit);
      case ReadTask.Evaluate(var filters, var pipelines) ->
          isNamedBy(filters) ? new ReadTask.Evaluate(each(filters), pipelines) : task;
      case ReadTask.ListSeries(var filters) -> new ReadTask.ListSeries(together(filters));
      case ReadTask.ListSpelledOtherwise(var filters, String measurement, int limit) ->
          new ReadTask.ListSpelledOtherwise(together(filters), measurement, limit);
      case ReadTask.ListStoredValues(var filters, String asked, int limit) ->
          new ReadTask.ListStoredValues(together(filters), asked, limit);
      case ReadTask.CountSeries(var filters) -> new ReadTask.CountSeries(together(filters));
      case ReadTask.StreamPoints points ->
          new ReadTask.StreamPoints(
              together(points.filters()),
              points.timestampsFirst(),
              points.forRemoval(),
              points.withSpellings(),
              points.withRollups());
    };
  }

  /**
   * Narrows translated filters to the series that have the label as an ordinary one, or the rest.
   */
  public List<Filter> whereOrdinary(boolean ordinary, List<Filter> translated) {
    var more = new Condition(ordinary ? Matcher.Type.NOT_EQUAL : Matcher.Type.EQUAL, label, "");
    return translated.stream().map(filter -> and(filter, more, filter.need())).toList();
  }

  /** Adds {@link Matcher#COPIES_AS_STORED} to translated filters. */
  public static List<Filter> forImport(List<Filter> translated) {
    Condition more = Condition.of(Matcher.COPIES_AS_STORED);
    return translated.stream().map(filter -> and(filter, more, filter.need())).toList();
  }

  /** For a listing of the filters' series that have the label stored as any other. */
  public List<Filter> ofOrdinaryLabels(List<Filter> filters) {
    var more = new Condition(Matcher.Type.NOT_EQUAL, label, "");
    return each(filters).stream().map(filter -> and(filter, more, Selection.Need.LABELS)).toList();
  }

  /** For a listing of what the filters select by the label, where it is stored as a mark. */
  public List<Filter> ofMarks(List<Filter> filters) {
    var marked = new Condition(Matcher.Type.NOT_EQUAL, label, "", true);
    List<Filter> naming = filters.stream().filter(filter -> isNamedBy(List.of(filter))).toList();
    return whereOrdinary(false, each(naming)).stream()
        .map(filter -> and(filter, marked, Selection.Need.LABELS))
        .toList();
  }

  private static Filter and(Filter filter, Condition more, Selection.Need need) {
    List<Condition> all = Stream.concat(filter.conditions().stream(), Stream.of(more)).toList();
    return new Filter(all, filter.minNanos(), filter.maxNanos(), need);
  }

  /** It accepts every series, and makes a filter give copies. */
  public Condition anyReplica() {
    return new Condition(Matcher.Type.REGEX, label, "(?s).*");
  }

  private List<Filter> apart(List<Filter> filters) {
    return filters.stream().map(filter -> translate(filter, Stream.of(anyReplica()))).toList();
  }

  private Filter translate(Filter filter, Stream<Condition> more) {
    List<Condition> conditions =
        Stream.concat(filter.conditions().stream(), more)
            .map(each -> new Condition(each.type(), each.label(), each.value(), isOnLabel(each)))
            .toList();
    return new Filter(conditions, filter.minNanos(), filter.maxNanos(), filter.need());
  }

  public boolean isOnLabel(Condition condition) {
    return !label.isEmpty() && condition.label().equals(label);
  }
}
