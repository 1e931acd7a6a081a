package io.skerry.systemtests.faults;

import static java.util.stream.Collectors.toCollection;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.Promise;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A client that writes new series, deletes half of them, and writes some of those again. It repeats
 * each request until it succeeds, so it always knows exactly what a read must show. Every value is
 * its own, so a point that was stored under another series shows too.
 */
final class Deletions {
  private static final int DEVICES = 48;

  private final LocalCluster cluster;
  private final History history;
  private final long originSeconds = Instant.now().minus(Duration.ofHours(1)).getEpochSecond();
  private final Set<Point> expected = new HashSet<>();
  private int rounds;
  private long lastValue;

  private record Point(int round, int device, long second, long value) {
    boolean doomed() {
      return device % 2 == 0;
    }
  }

  Deletions(LocalCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  boolean round() throws InterruptedException {
    int round = ++rounds;
    String selector = "chore_n{round=\"%d\"}".formatted(round);
    write(round, 0, DEVICES);
    write(round, 1, DEVICES);
    post(
        "/api/v1/admin/tsdb/delete_series?match%5B%5D="
            + StoreClient.escape("chore_n{round=\"%d\",doomed=\"true\"}".formatted(round)));
    expected.removeIf(point -> point.round == round && point.doomed());
    check(cluster, selector, point -> point.round == round);
    write(round, 1, DEVICES / 2);
    check(cluster, selector, point -> point.round == round);
    return true;
  }

  void purge() throws InterruptedException {
    post("/api/v1/admin/tsdb/clean_tombstones");
  }

  /** The delete that stays unpurged is for another release to carry on with. */
  void purgeOneAndLeaveOne() throws InterruptedException {
    round();
    purge();
    round();
    checkAll();
  }

  void checkAll() throws InterruptedException {
    checkAllIn(cluster);
  }

  void checkAllIn(LocalCluster copy) throws InterruptedException {
    check(copy, "chore_n", _ -> true);
  }

  private void write(int round, long second, int devices) throws InterruptedException {
    expected.removeIf(old -> old.round == round && old.second == second && old.device < devices);
    StringBuilder lines = new StringBuilder();
    for (int device = 0; device < devices; device++) {
      Point point = new Point(round, device, second, ++lastValue);
      expected.add(point);
      lines.append(
          "chore,round=%d,device=%d,doomed=%b n=%di %d000000000\n"
              .formatted(round, device, point.doomed(), point.value, originSeconds + second));
    }
    Await.until("a write is taken", () -> cluster.write(lines.toString()).statusCode() == 204);
  }

  private void post(String path) throws InterruptedException {
    Await.until(
        path + " succeeds",
        () -> {
          cluster.client().open("POST", path).close();
          return true;
        });
  }

  private void check(LocalCluster from, String selector, Predicate<Point> selected)
      throws InterruptedException {
    long start = history.now();
    List<Point> shown = new ArrayList<>();
    Await.until(
        selector + " is read",
        () -> {
          shown.clear();
          try (ExportReader export = from.export(selector)) {
            while (export.next()) {
              addPoints(export, shown);
            }
          }
          return true;
        });
    Set<Point> missing = expected.stream().filter(selected).collect(toCollection(HashSet::new));
    shown.removeIf(missing::remove);
    history.add(
        new Event.Ruling(
            start,
            Promise.DELETES_IN_ORDER,
            missing.isEmpty() && shown.isEmpty(),
            "%s lacks %d points %s, and has %d too many %s"
                .formatted(
                    selector,
                    missing.size(),
                    missing.stream().limit(2).toList(),
                    shown.size(),
                    shown.stream().limit(2).toList())));
  }

  private void addPoints(ExportReader export, List<Point> points) {
    int round = Integer.parseInt(export.labels().getOrDefault("round", ""));
    int device = Integer.parseInt(export.labels().getOrDefault("device", ""));
    for (int index = 0; index < export.size(); index++) {
      long second = export.timestamp(index) / 1000 - originSeconds;
      points.add(new Point(round, device, second, (long) export.value(index)));
    }
  }
}
