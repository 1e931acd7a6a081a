package io.skerry.systemtests.queries;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.List;

/** Times exports of many short series and of few long ones, from both stores in turn. */
final class ExportSpeed {
  private static final int RUNS = 5;
  private static final int WARM_UP_RUNS = 2;

  private ExportSpeed() {}

  static List<SeriesSet> shapes(long seed) {
    return List.of(
        new SeriesSet("small", 100, 100, seed),
        new SeriesSet("single", 500_000, 1, seed),
        new SeriesSet("short", 100_000, 100, seed),
        new SeriesSet("daily", 1000, 10_000, seed),
        new SeriesSet("long", 10, 1_000_000, seed),
        new SeriesSet("longest", 1, 20_000_000, seed));
  }

  /**
   * Both stores must hold the sets. Skerry's are checked point by point, and the peer's counted.
   */
  static void compare(List<SeriesSet> sets, URI skerry, URI peer) throws IOException {
    System.out.println(
        "Series, points each; least, median and most ms of Skerry and VictoriaMetrics; ratio");
    var ours = new StoreClient(List.of(skerry), null);
    var theirs = new StoreClient(List.of(peer), null);
    for (SeriesSet set : sets) {
      try (ExportReader export = new ExportReader(ours.download(set.exportPath()))) {
        set.check(export, _ -> false);
      } catch (IOException e) {
        System.out.printf("%8d%9d  failed: %s%n", set.series(), set.points(), e.getMessage());
        continue;
      }
      if (countPoints(peer, set) != set.allPoints()) {
        throw new IOException("the peer lacks points of " + set);
      }
      double[] our = new double[RUNS];
      double[] their = new double[RUNS];
      int repeats = set.allPoints() < 100_000 ? 200 : 1;
      for (int run = -WARM_UP_RUNS; run < RUNS; run++) {
        our[Math.max(run, 0)] = millis(ours, set, repeats);
        their[Math.max(run, 0)] = millis(theirs, set, repeats);
      }
      Arrays.sort(our);
      Arrays.sort(their);
      System.out.printf(
          "%8d%9d%9.1f%8.1f%8.1f%9.1f%8.1f%8.1f%6.2f%n",
          set.series(),
          set.points(),
          our[0],
          our[RUNS / 2],
          our[RUNS - 1],
          their[0],
          their[RUNS / 2],
          their[RUNS - 1],
          our[RUNS / 2] / their[RUNS / 2]);
    }
  }

  static long countPoints(URI store, SeriesSet set) throws IOException {
    long points = 0;
    try (ExportReader export =
        new ExportReader(new StoreClient(List.of(store), null).download(set.exportPath()))) {
      while (export.next()) {
        points += export.size();
      }
    }
    return points;
  }

  private static double millis(StoreClient store, SeriesSet set, int repeats) throws IOException {
    byte[] ignored = new byte[256 << 10];
    long start = System.nanoTime();
    for (int repeat = 0; repeat < repeats; repeat++) {
      try (InputStream body = store.download(set.exportPath())) {
        while (body.read(ignored) >= 0) {
          // Only the time matters: the answer was checked before.
        }
      }
    }
    return (System.nanoTime() - start) / 1e6 / repeats;
  }
}
