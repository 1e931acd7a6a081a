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
 * a lost node or a deleted file excuses the second.
 */
final class ExportScenarios {
  /** About 10 MB of JSON a series, which is more than the buffers on its way hold. */
  private static final int ROWS = 1_000_000;

  private static final Ledger.Shape SHAPE = new Ledger.Shape("long", 4, 1, 2, 100_000);
  private static final int QUICK_BYTES_MAX = 30 << 20;
  private static final int EXPORTS = 3;

  /** Odd, so that an amendment both corrects rows and adds rows between them, in one request. */
  private static final int AMENDMENT_STEP = 997;

  private static final int LARGE_FILE_BYTES = 250_000;
  private static final Duration PAST_THE_DELETION_DELAY = Duration.ofSeconds(3);
  private static final Duration DOWNTIME = Duration.ofSeconds(3);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;
  private final Ledger ledger;

  private enum Outcome {
    WHOLE,
    WHOLE_OR_BROKEN
  }

  ExportScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = random;
    this.ledger = new Ledger(cluster, SHAPE, random.nextLong());
  }

  List<Scenario> all() {
    return List.of(
        during("move", INVISIBLE, Outcome.WHOLE, this::moveEveryRegion),
        during("flush", INVISIBLE, Outcome.WHOLE, this::amendAndFlush),
        new Scenario("export-merge", INVISIBLE, this::exportThroughMerge),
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
    return new Scenario("export-" + name, expectation, () -> exportThrough(fault, allowed));
  }

  private void exportThrough(Scenario.Action fault, Outcome allowed) throws Exception {
    prepare();
    amend();
    List<HeldExport> exports = new ArrayList<>();
    try {
      for (int index = 0; index < EXPORTS; index++) {
        // A follower may lag, but the first edit, which alone is not atomic, is long flushed.
        exports.add(index == 0 ? open("follower", 1) : open("leader", ledger.acknowledged()));
      }
      for (HeldExport export : exports) {
        export.awaitSlowPart();
      }
      fault.run();
    } finally {
      exports.forEach(HeldExport::release);
    }
    List<IOException> breaks = new ArrayList<>();
    for (HeldExport export : exports) {
      export.awaitEnd().ifPresent(breaks::add);
    }
    System.out.printf(
        "  %d exports whole, %d broken off%n", EXPORTS - breaks.size(), breaks.size());
    ledger.checkNow();
    if (allowed == Outcome.WHOLE && !breaks.isEmpty()) {
      throw new AssertionError("an export broke off: " + breaks);
    }
  }

  private HeldExport open(String readFrom, int oldest) throws IOException {
    StoreClient gateway = new StoreClient(List.of(exportingGateway().url()), null);
    var body = gateway.open("GET", ledger.exportPath() + "&read_from=" + readFrom);
    return new HeldExport(ledger, oldest, body, random.nextInt(QUICK_BYTES_MAX));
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
   * The first file may be too large ever to be merged. So the exports also get two to read that are
   * like those which follow.
   */
  private void exportThroughMerge() throws Exception {
    prepare();
    flushQuarter(0);
    flushQuarter(3);
    exportThrough(this::mergeAndDelete, Outcome.WHOLE_OR_BROKEN);
  }

  /** Adds files until one of the large ones that the exports read has been deleted. */
  private void mergeAndDelete() throws InterruptedException {
    Thread.sleep(PAST_THE_DELETION_DELAY);
    StoredFiles store = new StoredFiles(cluster);
    List<StoredFiles.File> read = store.ofAtLeast(LARGE_FILE_BYTES);
    Await.until(
        "a large file is merged and deleted",
        () -> {
          flushQuarter(random.nextInt(4));
          return !store.ofAtLeast(0).containsAll(read);
        });
  }

  private void flushQuarter(int quarter) throws IOException, InterruptedException {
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
    List<StoredFiles.File> files = new StoredFiles(cluster).ofAtLeast(LARGE_FILE_BYTES);
    return cluster.regionLeader(files.get(random.nextInt(files.size())).region());
  }
}
