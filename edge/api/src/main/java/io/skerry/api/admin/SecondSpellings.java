package io.skerry.api.admin;

import static io.skerry.base.NameKeptApart.SEPARATOR;

import io.skerry.api.read.StoredPoints;
import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask.Filter;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Lines can spell one metric name in two ways, and the second is then stored under a longer name. A
 * delete that would take one of the two and leave the other is refused, unless its selector has
 * {@code ::} and so says which it means. For example, {@code grid_power_max} is refused while
 * {@code grid_power_max::grid} has points in the range, with the same other labels.
 */
final class SecondSpellings {
  private static final String ANY = ".+" + SEPARATOR + ".+";

  /** A selector, taken apart. */
  private record Parts(Filter filter, List<Matcher> onName, List<Condition> onLabels) {
    static Parts of(Filter filter) {
      List<Condition> onLabels = new ArrayList<>();
      List<Matcher> onName = new ArrayList<>();
      for (Condition each : filter.conditions()) {
        if (each.label().equals(Labels.METRIC_NAME)) {
          onName.add(each.compile());
        } else {
          onLabels.add(each);
        }
      }
      return new Parts(filter, onName, onLabels);
    }

    boolean takes(String name) {
      return onName.stream().allMatch(matcher -> matcher.matches(name));
    }

    boolean mayPartSpellings() {
      return !onName.isEmpty()
          && onName.stream().noneMatch(matcher -> matcher.value().contains(SEPARATOR))
          && onName.stream()
              .map(Matcher::requiredValues)
              .allMatch(names -> names == null || names.stream().anyMatch(Spelling::mayDiffer));
    }

    Filter named(Matcher name) {
      return new Filter(
          Stream.concat(onLabels.stream(), Stream.of(Condition.of(name))).toList(),
          filter.minNanos(),
          filter.maxNanos(),
          filter.need());
    }
  }

  private final List<Parts> all;
  private final List<Parts> suspects;

  SecondSpellings(List<Filter> delete) {
    all = delete.stream().map(Parts::of).toList();
    suspects = all.stream().filter(Parts::mayPartSpellings).toList();
  }

  boolean arePossible() {
    return !suspects.isEmpty();
  }

  /** Blocks. */
  void refuseIfAny(StoredPoints points) throws IOException {
    var anySecond = new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, ANY);
    SortedSet<String> stored =
        names(points, suspects.stream().map(each -> each.named(anySecond)).distinct().toList());
    List<Filter> parted = new ArrayList<>();
    for (Parts selector : stored.isEmpty() ? List.<Parts>of() : suspects) {
      List<String> names = stored.stream().filter(name -> isParted(name, selector)).toList();
      if (!names.isEmpty()) {
        parted.add(selector.named(Matcher.anyOf(Labels.METRIC_NAME, names)));
      }
    }
    for (String second : names(points, parted)) {
      String first = NameKeptApart.asSent(second);
      throw QueryException.badRequest(
          ("nothing was deleted: lines have spelled one name in two ways, which are stored as %1$s"
                  + " and %2$s, and the selector takes only one. For both, give __name__=~%3$s. For"
                  + " only the first, add __name__!~\"%4$s\"")
              .formatted(
                  first,
                  second,
                  Labels.quote(
                      Matcher.anyOf(Labels.METRIC_NAME, List.of(first)).value()
                          + "("
                          + SEPARATOR
                          + ".+)?"),
                  ANY));
    }
  }

  private boolean isParted(String second, Parts selector) {
    String first = NameKeptApart.asSent(second);
    return NameKeptApart.mayBeMade(second)
        && selector.takes(first) != selector.takes(second)
        && all.stream()
            .filter(other -> selector.onLabels.containsAll(other.onLabels))
            .noneMatch(other -> other.takes(selector.takes(first) ? second : first));
  }

  private static SortedSet<String> names(StoredPoints points, List<Filter> filters)
      throws IOException {
    try {
      return filters.isEmpty()
          ? new TreeSet<>()
          : points.storedValues(filters, Labels.METRIC_NAME, 0);
    } catch (QueryException failure) {
      throw new QueryException(
          failure.kind(),
          ("nothing was deleted, since it is unknown whether the name has a second spelling: %s."
                  + " A selector such as {__name__=~\"NAME(::.+)?\"} takes both, and needs no read")
              .formatted(failure.getMessage()));
    }
  }
}
