package io.skerry.promql.vector;

import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How well an info series fits a series of its job and instance. To Prometheus all of those
 * describe one target, at different times. But several dbs can have that job, and so can many OTLP
 * resources without an instance. A resource's series repeat each of its labels that does not only
 * describe it.
 */
final class InfoFit {
  static final String RESOURCE_LABEL = "otel_resource";

  private static final List<String> TENANT_LABELS = List.of("db", "rp");
  private static final List<String> NAMING_LABELS = List.of("db", "rp", "instance", "job");

  /** Resources with one hash have the same descriptions, so the series' own lacks only those. */
  private static final Comparator<InfoFit> BEST_FIRST =
      Comparator.<InfoFit>comparingInt(fit -> fit.lacking).thenComparingInt(fit -> -fit.shared);

  private final Row info;
  private int lacking;
  private int shared;
  private int differing;

  private InfoFit(Row info, Labels own) {
    this.info = info;
    info.labels().without(Labels.METRIC_NAME).forEach((name, value) -> count(own, name, value));
  }

  /** Those of a target's info series that may describe a series, in their order. */
  static List<Row> candidates(Labels own, List<Row> infos) {
    List<Row> ofTenant = ofTenant(own, infos);
    List<InfoFit> fits = new ArrayList<>();
    Map<String, InfoFit> best = new HashMap<>();
    boolean hasHash = !own.get(RESOURCE_LABEL).isEmpty();
    for (Row info : ofTenant) {
      var fit = new InfoFit(info, own);
      if (fit.differing == 0 || info.labels().get(RESOURCE_LABEL).isEmpty()) {
        fits.add(fit);
      }
      if (fit.differing == 0 && (hasHash || fit.isRepeated())) {
        best.merge(info.labels().metric(), fit, (a, b) -> BEST_FIRST.compare(a, b) <= 0 ? a : b);
      }
    }
    return fits.stream()
        .filter(fit -> fit.isAsGoodAs(best.get(fit.info.labels().metric())))
        .map(fit -> fit.info)
        .toList();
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

  /** Whether the series has all of its labels, and those say more than the target's name. */
  private boolean isRepeated() {
    return lacking == 0
        && shared
            > NAMING_LABELS.stream().filter(name -> !info.labels().get(name).isEmpty()).count();
  }

  private boolean isAsGoodAs(@Nullable InfoFit best) {
    return best == null || (differing == 0 && BEST_FIRST.compare(this, best) == 0);
  }

  /** A point's attribute pushes its resource's aside, as {@code exported_NAME}. */
  private void count(Labels own, String name, String value) {
    if (own.get(name).isEmpty()) {
      lacking++;
      return;
    }
    String found = name;
    while (!own.get(found).isEmpty() && !own.get(found).equals(value)) {
      found = "exported_" + found;
    }
    if (own.get(found).isEmpty()) {
      differing++;
    } else {
      shared++;
    }
  }
}
