package io.skerry.systemtests.queries;

import static io.skerry.systemtests.queries.Timed.get;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Loads both stores, asks them the same queries in turn, and compares every answer. */
@CommandLine.Command(
    name = "query-latency",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class QueryLatency implements Callable<Integer> {
  private static final int SAMPLES_MIN = 3;
  private static final int EXPORTS = 9;
  private static final int WARM_UP_CLIENTS = 5;

  @Option(names = "--devices", description = "Devices, each with ten series.")
  private int devices = 200_000;

  @Option(names = "--up", description = "Options of `skerry up`.")
  private String upOptions = "--storage 3 --regions 48 --write-buffer 1536MiB --topic-budget 8GiB";

  @Option(names = "--seconds", description = "Time spent on each kind of query.")
  private double seconds = 2;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--cold", description = "Instead, time first reads from S3 (a local MinIO).")
  private boolean cold;

  @Option(names = "--exports", description = "Instead, time exports of short and long series.")
  private boolean exports;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new QueryLatency()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path dir = Files.createTempDirectory("query-latency");
    long today = Instant.now().getEpochSecond() / GridDay.DAY_SECONDS * GridDay.DAY_SECONDS;
    var day = new GridDay(devices, today - GridDay.DAY_SECONDS, seed);
    try {
      if (cold) {
        ColdReads.run(dir, upOptions, day);
      } else {
        sideBySide(dir, day);
      }
    } finally {
      Programs.run("rm", "-rf", dir.toString());
    }
    return 0;
  }

  private void sideBySide(Path dir, GridDay day) throws Exception {
    URI peer = URI.create("http://127.0.0.1:" + Programs.freePort());
    try (LocalCluster cluster = LocalCluster.start(dir, upOptions);
        var _ = Programs.start(dir.resolve("peer.log"), peerCommand(dir, peer))) {
      Await.until("VictoriaMetrics is up", () -> get(peer, "/health").body().length > 0);
      if (exports) {
        timeExports(cluster, peer);
        return;
      }
      Future<Integer> loadingPeer =
          Background.call(
              () -> {
                day.writeTo(peer);
                return 0;
              });
      day.writeTo(cluster.url());
      List<Future<?>> warming = new ArrayList<>();
      for (int client = 0; client < WARM_UP_CLIENTS; client++) {
        warming.add(
            Background.call(
                () -> {
                  Question.warmUp(day, cluster.url());
                  return 0;
                }));
      }
      for (Future<?> client : warming) {
        client.get();
      }
      loadingPeer.get();
      get(peer, "/internal/force_flush");
      awaitMerges(peer);
      compare("buffers", day, cluster, peer);
      cluster.client().post("/admin/flush");
      Question.warmUp(day, cluster.url());
      compare("files", day, cluster, peer);
      compareExports(day, cluster.url(), peer);
    }
  }

  private void timeExports(LocalCluster cluster, URI peer) throws Exception {
    List<SeriesSet> sets = ExportSpeed.shapes(seed);
    for (SeriesSet set : sets) {
      set.write(cluster.url(), _ -> true, 0);
      set.write(peer, _ -> true, 0);
    }
    cluster.client().post("/admin/flush");
    Await.until(
        "VictoriaMetrics shows every point",
        () -> {
          get(peer, "/internal/force_flush");
          return ExportSpeed.countPoints(peer, sets.getLast()) == sets.getLast().allPoints();
        });
    awaitMerges(peer);
    ExportSpeed.compare(sets, cluster.url(), peer);
  }

  private static List<String> peerCommand(Path dir, URI url) {
    return List.of(
        "victoria-metrics",
        "-storageDataPath=" + dir.resolve("peer"),
        "-httpListenAddr=" + url.getAuthority(),
        "-retentionPeriod=20y",
        "-search.disableCache",
        "-search.maxUniqueTimeseries=100000000",
        "-search.maxQueryDuration=5m");
  }

  private static void awaitMerges(URI peer) throws InterruptedException {
    Await.until(
        "VictoriaMetrics has finished merging",
        () ->
            new String(get(peer, "/metrics").body(), UTF_8)
                .lines()
                .filter(line -> line.startsWith("vm_active_merges"))
                .allMatch(line -> line.endsWith(" 0")));
  }

  private static long bufferedBytes(LocalCluster cluster) throws IOException {
    return cluster
        .client()
        .get("/admin/regions")
        .valueStream()
        .mapToLong(region -> region.get("buffer_bytes").asLong())
        .sum();
  }

  private void compare(String phase, GridDay day, LocalCluster cluster, URI peer)
      throws IOException {
    URI skerry = cluster.url();
    System.out.printf(
        "From %s (%d MB buffered): p50 and p90 ms of Skerry and VictoriaMetrics, ratio%n",
        phase, bufferedBytes(cluster) / 1_000_000);
    var random = new Random(seed + phase.length());
    for (Question question : Question.about(day)) {
      for (URI store : List.of(skerry, peer)) {
        long warmUntil = System.nanoTime() + (long) (seconds * 0.5e9);
        do {
          get(store, question.path().apply(random));
        } while (System.nanoTime() < warmUntil);
      }
      List<Double> ours = new ArrayList<>();
      List<Double> theirs = new ArrayList<>();
      long until = System.nanoTime() + (long) (seconds * 1e9);
      while (ours.size() < SAMPLES_MIN || System.nanoTime() < until) {
        String path = question.path().apply(random);
        Timed our = get(skerry, path);
        Timed their = get(peer, path);
        requireSame(path, our.body(), their.body());
        ours.add(our.millis());
        theirs.add(their.millis());
      }
      report(question.name(), ours, theirs);
    }
  }

  /** Both stores write the same lines in different orders, so the sorted lines must be equal. */
  private static void compareExports(GridDay day, URI skerry, URI peer) throws IOException {
    List<Double> ours = new ArrayList<>();
    List<Double> theirs = new ArrayList<>();
    for (int zone = 0; zone < Math.min(EXPORTS, day.devices() / GridDay.DEVICES_PER_ZONE); zone++) {
      String path = "/api/v1/export?match%5B%5D=" + StoreClient.escape("{zone=\"z" + zone + "\"}");
      Timed our = get(skerry, path);
      Timed their = get(peer, path);
      if (!sortedLines(our).equals(sortedLines(their))) {
        throw new IOException(path + " differs from the peer's");
      }
      ours.add(our.millis());
      theirs.add(their.millis());
    }
    report("export of a zone, day", ours, theirs);
  }

  private static List<String> sortedLines(Timed answer) {
    return new String(answer.body(), UTF_8).lines().sorted().toList();
  }

  private static void report(String name, List<Double> ours, List<Double> theirs) {
    System.out.printf(
        "%-27s%7.2f%7.2f%8.2f%8.2f%6.2f%n",
        name,
        quantile(ours, 0.5),
        quantile(ours, 0.9),
        quantile(theirs, 0.5),
        quantile(theirs, 0.9),
        quantile(ours, 0.5) / quantile(theirs, 0.5));
  }

  private static double quantile(List<Double> values, double fraction) {
    return values.stream().sorted().toList().get((int) (fraction * values.size()));
  }

  static void requireSame(String path, byte[] ours, byte[] theirs) throws IOException {
    Map<String, Double> expected = points(theirs);
    Map<String, Double> actual = points(ours);
    if (expected.isEmpty() || !expected.keySet().equals(actual.keySet())) {
      throw new IOException(
          "%s: %d points against the peer's %d".formatted(path, actual.size(), expected.size()));
    }
    for (var point : expected.entrySet()) {
      double value = actual.getOrDefault(point.getKey(), Double.NaN);
      if (!(Math.abs(value - point.getValue()) <= 1e-9 * Math.abs(value))) {
        throw new IOException("%s: %s against the peer's %s".formatted(path, value, point));
      }
    }
  }

  /** Each value by its labels and time. VictoriaMetrics keeps some names that PromQL drops. */
  private static Map<String, Double> points(byte[] answer) {
    Map<String, Double> points = new HashMap<>();
    JsonNode result = JsonMapper.shared().readTree(answer).at("/data/result");
    for (JsonNode series : result) {
      Map<String, String> labels = new TreeMap<>();
      series.get("metric").forEachEntry((name, value) -> labels.put(name, value.asString()));
      if (result.size() == 1) {
        labels.remove("__name__");
      }
      String prefix = labels.toString();
      for (JsonNode point :
          series.has("values") ? series.get("values") : List.of(series.get("value"))) {
        points.put(prefix + point.get(0).asLong(), Double.parseDouble(point.get(1).asString()));
      }
    }
    return points;
  }
}
