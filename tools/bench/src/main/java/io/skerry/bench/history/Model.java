package io.skerry.bench.history;

import static java.util.Objects.requireNonNull;

import io.skerry.bench.grid.History;
import io.skerry.bench.store.StoreKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out the right answers. It keeps each site's sums, so a correction costs only one site. */
final class Model {
  private final StoreKind kind;
  private final Map<Integer, List<Integer>> metersBySite;
  private final Map<SiteSum, double[]> sums = new ConcurrentHashMap<>();
  private Loaded loaded;

  private record SiteSum(int site, Measure measure, Loaded.Days days) {}

  Model(Loaded loaded, StoreKind kind) {
    this.loaded = loaded;
    this.kind = kind;
    History history = loaded.history();
    metersBySite =
        IntStream.range(0, history.meters()).boxed().collect(Collectors.groupingBy(history::site));
  }

  Loaded loaded() {
    return loaded;
  }

  History history() {
    return loaded.history();
  }

  Set<Integer> sites() {
    return metersBySite.keySet();
  }

  List<Integer> metersAt(int site) {
    return requireNonNull(metersBySite.get(site));
  }

  /** Takes in the correction that ends the current round, and returns it. */
  Loader.Delivery correct() {
    int meter = loaded.meterOf(loaded.rounds());
    int day = loaded.dayOf(loaded.rounds());
    loaded = new Loaded(history(), loaded.rounds() + 1);
    sums.keySet().removeIf(sum -> sum.site == history().site(meter));
    return new Loader.Delivery(
        meter, day, loaded.corrections(meter, new Loaded.Days(day, day + 1))[0]);
  }

  /** Returns each series of an answer, with NaN at the steps where it has no value. */
  Map<Map<String, String>, double[]> answer(
      Scope scope, Measure measure, int meter, Loaded.Days days) {
    if (scope.isOneMeter()) {
      return Map.of(Scope.labelsOf(history(), meter), measure.of(loaded, meter, days, kind));
    }
    return List.copyOf(sites()).parallelStream()
        .filter(site -> scope.covers(site, history().site(meter)))
        .collect(
            Collectors.toMap(
                scope::groupOf,
                site -> sums.computeIfAbsent(new SiteSum(site, measure, days), this::compute),
                Model::add));
  }

  private double[] compute(SiteSum sum) {
    return metersAt(sum.site).stream()
        .map(meter -> sum.measure.of(loaded, meter, sum.days, kind))
        .reduce(Model::add)
        .orElseThrow();
  }

  private static double[] add(double[] left, double[] right) {
    double[] sum = left.clone();
    for (int step = 0; step < sum.length; step++) {
      if (!Double.isNaN(right[step])) {
        sum[step] = right[step] + (Double.isNaN(left[step]) ? 0 : left[step]);
      }
    }
    return sum;
  }
}
