package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.faults.Ledger.Rows;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Faults during long exports. Each must end whole and right, or with a broken connection, and only
 * a lost node excuses the second.
 */
final class ExportScenarios {
  /** About 10 MB of JSON a series, which is more than the buffers on its way hold. */
  private static final int ROWS = 1_000_000;

  private static final Ledger.Shape SHAPE = new Ledger.Shape("long", 4, 1, 2, 100_000);
  private static final int QUICK_BYTES_MAX = 30 << 20;
  private static final List<String> MIXED = List.of("follower", "leader", "leader");

  /** Odd, so that an amendment both corrects rows and adds rows between them, in one request. */
  private static final int AMENDMENT_STEP = 997;

  private static final int LARGE_FILE_BYTES = 250_000;

  /** A flush of a quarter of the rows makes files of about 600 KB. */
  private static final int MERGED_FILE_BYTES = 1_000_000;

  private static final Duration PAST_THE_DELETION_DELAY = Duration.ofSeconds(3);
  private static final Duration DOWNTIME = Duration.ofSeconds(3);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;
  private final Ledger ledger;
  private final StoredFiles store;
  private int quartersFlushed;

  private enum Outcome {
    WHOLE,
    WHOLE_OR_BROKEN
  }

  ExportScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = random;
    this.ledger = new Ledger(cluster, SHAPE, random.nextLong());
    this.store = new StoredFiles(cluster);
  }

  List<Scenario> all() {
    return List.of(
        during("move", INVISIBLE, Outcome.WHOLE, this::moveEveryRegion),
        during("flush", INVISIBLE, Outcome.WHOLE, this::amendAndFlush),
        new Scenario("export-merge", INVISIBLE, () -> exportBesideMerges("leader")),
        new Scenario("export-merge-elsewhere", INVISIBLE, () -> exportBesideMerges("follower")),
        during("kill-storage", RESUMES_IN_10_S, Outcome.WHOLE_OR_BROKEN, this::killStorage),
        during("freeze-storage", RESUMES_IN_10_S, Outcome.WHOLE_OR_BROKEN, this::freezeStorage),
        during("terminate-storage", INVISIBLE, Outcome.WHOLE_OR_BROKEN, this::terminateStorage),
        during("kill-gateway", RESUMES_IN_10_S, Outcome.WHOLE_OR_BROKEN, this::killGateway));
  }

  /** Writes the long series, unless they are there. */
  void prepare() throws IOException, InterruptedException {
    if (ledger.acknowledged() == 0) {
      ledger.edit(new Rows(0, ROWS, 2));
      amendAndFlush();
    }
  }

  private Scenario during(
      String name, Expectation expectation, Outcome allowed, Scenario.Action fault) {
    return new Scenario("export-" + name, expectation, () -> exportThrough(MIXED, fault, allowed));
  }

  private void exportThrough(List<String> sources, Scenario.Action fault, Outcome allowed)
      throws Exception {
    prepare();
    amend();
    List<StalledExport> exports = new ArrayList<>();
    try {
      for (String source : sources) {
        // A follower may lag, but the first edit, which alone is not atomic, is long flushed.
        exports.add(open(source, source.equals("follower") ? 1 : ledger.acknowledged()));
      }
      for (StalledExport export : exports) {
        export.awaitSlowPart();
      }
      fault.run();
    } finally {
      exports.forEach(StalledExport::release);
    }
    List<IOException> breaks = new ArrayList<>();
    for (StalledExport export : exports) {
      export.awaitEnd().ifPresent(breaks::add);
    }
    System.out.printf(
        "  %d exports whole, %d broken off%n", exports.size() - breaks.size(), breaks.size());
    ledger.checkNow();
    if (allowed == Outcome.WHOLE && !breaks.isEmpty()) {
      throw new AssertionError("an export broke off: " + breaks);
    }
  }

  private StalledExport open(String readFrom, int oldest) throws IOException {
    StoreClient gateway = new StoreClient(List.of(exportingGateway().url()), null);
    var body = gateway.open("GET", ledger.exportPath() + "&read_from=" + readFrom);
    return new StalledExport(ledger, oldest, body, random.nextInt(QUICK_BYTES_MAX));
  }

  private NodeProcess exportingGateway() {
    return cluster.nodes("gateway").getLast();
  }

  private void amend() throws InterruptedException {
    ledger.edit(new Rows(random.nextInt(AMENDMENT_STEP), ROWS, AMENDMENT_STEP));
  }

  private void amendAndFlush() throws IOException, InterruptedException {
    amend();
    cluster.client().open("POST", "/admin/flush").close();
    amend();
  }

  private void moveEveryRegion() throws IOException, InterruptedException {
    List<NodeProcess> nodes = cluster.nodes("storage");
    for (var region : cluster.client().get("/admin/regions")) {
      int leader = nodes.indexOf(cluster.node(region.path("leader").asString("")));
      cluster.move(region.path("id").asInt(), nodes.get((leader + 1) % nodes.size()));
      amend();
    }
  }

  /**
   * A leader keeps the files that exports read on any node, and deletes them once they are done.
   */
  private void exportBesideMerges(String source) throws Exception {
    List<StoredFiles.File> read = flushFilesToMerge();
    exportThrough(
        List.of(source, source, source),
        () -> {
          mergeInEveryRegion();
          Thread.sleep(PAST_THE_DELETION_DELAY.multipliedBy(2));
          System.out.printf("  %d of %d merged files are kept%n", remaining(read), read.size());
          if (remaining(read) == 0) {
            throw new AssertionError("no merged file was kept for the exports");
          }
        },
        Outcome.WHOLE);
    Await.until("the merged files are deleted", () -> remaining(read) == 0);
  }

  /**
   * Earlier files may be too large ever to be merged. So the exports also get two to read in each
   * region that the next merge will take, and that are too few to start it.
   */
  private List<StoredFiles.File> flushFilesToMerge() throws IOException, InterruptedException {
    prepare();
    mergeInEveryRegion();
    List<StoredFiles.File> earlier = store.ofAtLeast(0);
    flushQuarter();
    flushQuarter();
    return store.ofAtLeast(LARGE_FILE_BYTES).stream().filter(f -> !earlier.contains(f)).toList();
  }

  private void mergeInEveryRegion() throws InterruptedException {
    List<StoredFiles.File> earlier = store.ofAtLeast(LARGE_FILE_BYTES);
    Await.until(
        "every region of the long series has merged",
        () -> {
          flushQuarter();
          List<StoredFiles.File> merged = new ArrayList<>(store.ofAtLeast(MERGED_FILE_BYTES));
          merged.removeAll(earlier);
          return regionsOf(merged).containsAll(regionsOf(earlier));
        });
  }

  private static List<Integer> regionsOf(List<StoredFiles.File> files) {
    return files.stream().map(StoredFiles.File::region).toList();
  }

  private long remaining(List<StoredFiles.File> files) {
    return store.ofAtLeast(0).stream().filter(files::contains).count();
  }

  private void flushQuarter() throws IOException, InterruptedException {
    int quarter = quartersFlushed++ % 4;
    ledger.repeat(new Rows(quarter * ROWS / 4, (quarter + 1) * ROWS / 4, 1));
    cluster.client().open("POST", "/admin/flush").close();
  }

  private void killStorage() throws IOException, InterruptedException {
    NodeProcess victim = leaderOfLongSeries();
    victim.kill();
    amend();
    recorder.endure(DOWNTIME);
    victim.start();
  }

  private void freezeStorage() throws IOException, InterruptedException {
    NodeProcess victim = leaderOfLongSeries();
    victim.freeze();
    try {
      amend();
      recorder.endure(DOWNTIME);
    } finally {
      victim.thaw();
    }
  }

  private void terminateStorage() throws IOException, InterruptedException {
    NodeProcess victim = leaderOfLongSeries();
    victim.terminate();
    victim.start();
  }

  private void killGateway() throws IOException, InterruptedException {
    exportingGateway().kill();
    exportingGateway().start();
  }

  /** The leader of a region that has long series, as the size of its files shows. */
  private NodeProcess leaderOfLongSeries() throws IOException {
    List<StoredFiles.File> files = store.ofAtLeast(LARGE_FILE_BYTES);
    return cluster.regionLeader(files.get(random.nextInt(files.size())).region());
  }
}
