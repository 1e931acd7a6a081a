package io.skerry.api.read;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The series that a read may see, by {@code extra_label} and {@code extra_filters[]}, and their
 * keys, by {@code max_revision}.
 *
 * @param alternatives a series must meet every condition of at least one
 */
record Scope(List<List<Condition>> alternatives) {
  static final String PARAMETER = "extra_filters[]";

  /** A query runs once for each disjoint part. */
  private static final int PARTS_MAX = 32;

  /** What a condition takes besides its texts, once a storage node has decoded it. */
  private static final int CONDITION_BYTES_MIN = 64;

  /** No expression is tried on a longer value, only to spare a query some parts. */
  private static final int TRIED_LENGTH_MAX = 256;

  /** Filters that a series passes one of exactly if it is in scope and passes one of these. */
  List<ReadTask.Filter> narrow(List<ReadTask.Filter> filters) {
    checkSize(new ReadTask.ListSeries(filters), alternatives);
    return alternatives.stream().flatMap(conditions -> with(filters, conditions).stream()).toList();
  }

  /**
   * The task's pipelines over again for each disjoint part, so that a pipeline's copies between
   * them see each series in scope once. Being one task, they read a region from one snapshot.
   */
  ReadTask.Evaluate narrow(ReadTask.Evaluate task, ReplicaFilters replicas) {
    List<List<Condition>> parts = disjointParts();
    // A pair's joined series in one part would overlap its copies in another.
    if (alternatives.stream().flatMap(List::stream).anyMatch(replicas::isOnLabel)) {
      parts.replaceAll(part -> both(part, List.of(replicas.anyReplica())));
    }
    checkSize(task, parts);
    List<ReadTask.Filter> filters = new ArrayList<>();
    List<Pipeline> pipelines = new ArrayList<>();
    for (List<Condition> part : parts) {
      var copy =
          new ReadTask.Evaluate(
              with(task.filters(), part),
              task.pipelines().stream().map(each -> each.after(pipelines.size())).toList());
      filters.addAll(copy.filters());
      pipelines.addAll(copy.pipelines());
    }
    return new ReadTask.Evaluate(filters, pipelines);
  }

  /** Refuses before anything is copied, since each of a task's filters repeats every part. */
  private static void checkSize(ReadTask task, List<List<Condition>> parts) {
    long partsBytes =
        parts.stream()
            .flatMap(List::stream)
            .mapToLong(each -> CONDITION_BYTES_MIN + each.label().length() + each.value().length())
            .sum();
    if (partsBytes > 0) {
      ReadTask.checkSize(
          partsBytes * task.filters().size()
              + (long) parts.size() * ReadTask.CODEC.encode(task).length);
    }
  }

  private static QueryException tooMany() {
    return Parameters.invalid(
        PARAMETER, "they are too many for a query; join them with =~ into fewer");
  }

  private List<List<Condition>> disjointParts() {
    // Nodes pair the series that differ only in their metric name, so parts must not divide them.
    if (alternatives.stream().map(Scope::onMetricName).distinct().count() > 1) {
      throw Parameters.invalid(PARAMETER, "in a query they cannot differ in the metric name");
    }
    List<List<Condition>> filters = alternatives.stream().distinct().toList();
    if (filters.size() > PARTS_MAX) {
      throw tooMany();
    }
    List<List<Condition>> parts = new ArrayList<>();
    List<Earlier> earlier = new ArrayList<>();
    for (List<Condition> filter : filters) {
      List<List<Condition>> remaining = List.of(filter);
      for (Earlier other : earlier) {
        List<List<Condition>> pieces = new ArrayList<>();
        remaining.forEach(part -> other.subtractFrom(part, pieces, PARTS_MAX - parts.size()));
        remaining = pieces;
      }
      parts.addAll(remaining);
      earlier.add(new Earlier(filter, new HashMap<>()));
    }
    return parts;
  }

  /**
   * An alternative whose series other parts must leave out.
   *
   * @param exclusions for each equality that it has met, whether no series of its own has that
   */
  private record Earlier(List<Condition> conditions, Map<Condition, Boolean> exclusions) {
    /** Adds a part's series that fail these conditions, divided by the first one that they fail. */
    void subtractFrom(List<Condition> part, List<List<Condition>> pieces, int piecesMax) {
      if (isApartFrom(part)) {
        add(part, pieces, piecesMax);
        return;
      }
      Set<Condition> passed = new LinkedHashSet<>(part);
      for (Condition condition : conditions) {
        if (!passed.contains(condition)) {
          add(both(List.copyOf(passed), List.of(negate(condition))), pieces, piecesMax);
          passed.add(condition);
        }
      }
    }

    private static void add(List<Condition> piece, List<List<Condition>> pieces, int piecesMax) {
      if (pieces.size() >= piecesMax) {
        throw tooMany();
      }
      pieces.add(piece);
    }

    /** A part with two values for a label is empty, so it is enough to try the first. */
    private boolean isApartFrom(List<Condition> part) {
      Map<String, Condition> equalities = new HashMap<>();
      for (Condition own : part) {
        if (own.type() == Matcher.Type.EQUAL) {
          equalities.putIfAbsent(own.label(), own);
        }
      }
      Set<Condition> untried = new HashSet<>(equalities.values());
      untried.removeIf(own -> exclusions.putIfAbsent(own, false) != null);
      for (Condition that : conditions) {
        Condition own = equalities.get(that.label());
        if (own != null && untried.contains(own) && rejects(that, own.value())) {
          exclusions.put(own, true);
        }
      }
      return equalities.values().stream().anyMatch(exclusions::get);
    }

    private static boolean rejects(Condition condition, String value) {
      return switch (condition.type()) {
        case EQUAL -> !condition.value().equals(value);
        case NOT_EQUAL -> condition.value().equals(value);
        case REGEX, NOT_REGEX ->
            value.length() <= TRIED_LENGTH_MAX && !condition.compile().matches(value);
      };
    }
  }

  private static Condition negate(Condition condition) {
    Matcher.Type opposite =
        switch (condition.type()) {
          case EQUAL -> Matcher.Type.NOT_EQUAL;
          case NOT_EQUAL -> Matcher.Type.EQUAL;
          case REGEX -> Matcher.Type.NOT_REGEX;
          case NOT_REGEX -> Matcher.Type.REGEX;
        };
    return new Condition(opposite, condition.label(), condition.value());
  }

  private static List<Condition> onMetricName(List<Condition> conditions) {
    return conditions.stream().filter(each -> each.label().equals(Labels.METRIC_NAME)).toList();
  }

  static List<ReadTask.Filter> with(List<ReadTask.Filter> filters, List<Condition> more) {
    return filters.stream()
        .map(
            filter ->
                new ReadTask.Filter(
                    both(filter.conditions(), more),
                    filter.minNanos(),
                    filter.maxNanos(),
                    filter.need()))
        .toList();
  }

  static List<Condition> both(List<Condition> first, List<Condition> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
