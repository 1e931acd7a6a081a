package io.skerry.promql.vector;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The info series of one job and instance in one db, and which of them may describe a series. To
 * Prometheus they all describe one target, at different times. But many OTLP resources without an
 * instance can have one job. A resource's series repeat each of its labels that does not only
 * describe it.
 */
final class TargetInfos {
  static final String RESOURCE_LABEL = "otel_resource";

  private static final List<String> TENANT_LABELS = List.of("db", "rp");
  private static final List<String> NAMING_LABELS = List.of("db", "rp", "instance", "job");
  private static final int BYTES_PER_INFO = 96;

  /** How an info series' labels compare with those of a series. */
  private static final class Fit {
    /** Resources with one hash have the same descriptions, so a series' own lacks only those. */
    static final Comparator<Fit> BEST_FIRST =
        Comparator.<Fit>comparingInt(fit -> fit.lacking).thenComparingInt(fit -> -fit.shared);

    final Row info;
    int lacking;
    int shared;
    int differing;

    Fit(Row info, Labels own) {
      this.info = info;
      info.labels().without(Labels.METRIC_NAME).forEach((name, value) -> count(own, name, value));
    }

    /** Whether the series has all of its labels, and those are not just a scraped target's name. */
    boolean isRepeated() {
      return lacking == 0
          && (info.labels().get("instance").isEmpty()
              || shared
                  > NAMING_LABELS.stream()
                      .filter(name -> !info.labels().get(name).isEmpty())
                      .count());
    }

    boolean mayStandBeside(@Nullable Fit best) {
      return best == null
          ? differing == 0 || info.labels().get(RESOURCE_LABEL).isEmpty()
          : differing == 0 && BEST_FIRST.compare(this, best) == 0;
    }

    private void count(Labels own, String name, String value) {
      if (own.get(name).isEmpty()) {
        lacking++;
      } else if (valuesOf(own, name).anyMatch(value::equals)) {
        shared++;
      } else {
        differing++;
      }
    }
  }

  private final List<Row> infos;
  private final QueryBudget budget;
  private final long metrics;

  /** The label with the most values, which spares a fleet's series a look at all of its infos. */
  private final String telling;

  private final Map<String, List<Row>> byTelling = new HashMap<>();

  /** Takes a target's info series in the order of their labels, and any series of the db. */
  TargetInfos(List<Row> ofTarget, Labels series, QueryBudget budget) {
    this.budget = budget;
    infos = ofTenant(series, ofTarget);
    budget.reserve((long) BYTES_PER_INFO * (infos.size() + 1));
    metrics = infos.stream().map(info -> info.labels().metric()).distinct().count();
    Map<String, Set<String>> values = new HashMap<>();
    for (Row info : infos) {
      budget.check();
      info.labels()
          .without(Labels.METRIC_NAME)
          .forEach((name, value) -> values.computeIfAbsent(name, _ -> new HashSet<>()).add(value));
    }
    telling =
        values.keySet().stream()
            .max(Comparator.comparingInt(name -> values.getOrDefault(name, Set.of()).size()))
            .orElse("");
    infos.forEach(
        info ->
            byTelling
                .computeIfAbsent(info.labels().get(telling), _ -> new ArrayList<>(1))
                .add(info));
  }

  /** Those that may describe a series. Each metric's are neighbours. */
  List<Row> of(Labels own) {
    Map<String, Fit> best = new HashMap<>();
    List<Fit> fits = fit(own, notContradicting(own), best);
    if (best.size() < metrics && own.get(RESOURCE_LABEL).isEmpty()) {
      fits = fit(own, infos.stream(), best);
    }
    return fits.stream()
        .filter(fit -> fit.mayStandBeside(best.get(fit.info.labels().metric())))
        .map(fit -> fit.info)
        .sorted(Comparator.comparing(info -> info.labels().metric()))
        .toList();
  }

  /** At least all of those. */
  private Stream<Row> notContradicting(Labels own) {
    return own.get(telling).isEmpty()
        ? infos.stream()
        : Stream.concat(Stream.of(""), valuesOf(own, telling))
            .distinct()
            .flatMap(value -> byTelling.getOrDefault(value, List.of()).stream());
  }

  /** Notes, for each metric, the best of those that are known to be of the series' resource. */
  private List<Fit> fit(Labels own, Stream<Row> some, Map<String, Fit> best) {
    List<Fit> fits = some.map(info -> new Fit(info, own)).toList();
    for (Fit fit : fits) {
      budget.check();
      if (fit.differing == 0 && (!own.get(RESOURCE_LABEL).isEmpty() || fit.isRepeated())) {
        best.merge(fit.info.labels().metric(), fit, BinaryOperator.minBy(Fit.BEST_FIRST));
      }
    }
    return fits;
  }

  /** A series without a db, such as a sum, may be any db's, unless it has info without one too. */
  private static List<Row> ofTenant(Labels own, List<Row> infos) {
    List<Row> left = infos;
    for (String name : TENANT_LABELS) {
      String value = own.get(name);
      List<Row> same = left.stream().filter(info -> info.labels().get(name).equals(value)).toList();
      left =
          same.isEmpty()
              ? left.stream()
                  .filter(info -> value.isEmpty() || info.labels().get(name).isEmpty())
                  .toList()
              : same;
    }
    return left;
  }

  /** A point's attribute pushes its resource's aside, as {@code exported_NAME}. */
  private static Stream<String> valuesOf(Labels own, String name) {
    return Stream.iterate(name, each -> "exported_" + each)
        .map(own::get)
        .takeWhile(value -> !value.isEmpty());
  }
}
