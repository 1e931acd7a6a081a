package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.faults.Ledger.Rows;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Faults between the files of one merge. One region gets many short series, which correct each
 * other from flush to flush, and the fault strikes when the merge's first large file is stored.
 *
 * <p>The sizes suit {@code --small} nodes with a write buffer of 64 MiB: a flush makes a file of 2
 * to 3 MB, and a merge at least one of over 4 MB. Its others may be smaller than a flush's, on a
 * node that has yet to time a large upload.
 */
final class MergeScenarios {
  private static final int FLUSHES = 8;
  private static final int ROWS_PER_FLUSH = 36;
  private static final int CHANNELS = 1_000;
  private static final long INCOMPRESSIBLE = 100_000_000_000_000L;
  private static final long PART_BYTES_MIN = 4_000_000;
  private static final long INPUT_BYTES_MIN = 2_000_000;
  private static final long SMALL_PART_BYTES_MIN = 400_000;
  private static final Duration DOWNTIME = Duration.ofSeconds(4);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;
  private final StoredFiles store;
  private final List<Ledger> ledgers = new ArrayList<>();

  private interface Harm {
    void to(int region) throws IOException, InterruptedException;
  }

  MergeScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = random;
    this.store = new StoredFiles(cluster);
  }

  List<Scenario> all() {
    return List.of(
        during("move", INVISIBLE, this::move),
        during("kill-leader", RESUMES_IN_10_S, this::killLeader),
        during("freeze-leader", RESUMES_IN_10_S, this::freezeLeader),
        during("kill-everything", OUTAGE, _ -> OutageScenarios.restartTogether(cluster.nodes())));
  }

  private Scenario during(String name, Expectation expectation, Harm harm) {
    return new Scenario("merge-" + name, expectation, () -> mergeThrough(harm));
  }

  private void mergeThrough(Harm harm) throws Exception {
    var shape = new Ledger.Shape("wide" + ledgers.size(), 1, CHANNELS, 10, INCOMPRESSIBLE);
    Ledger ledger = new Ledger(cluster, shape, random.nextLong());
    ledgers.add(ledger);
    List<StoredFiles.File> earlier = store.ofAtLeast(0);
    Future<Integer> writing = Background.call(() -> writeAndFlush(ledger));
    Await.until("a merge has stored a file", () -> !partsBeside(earlier).isEmpty());
    StoredFiles.File first = partsBeside(earlier).getFirst();
    harm.to(first.region());
    writing.get();
    cluster.awaitHealthy();
    ledger.checkNow();

    // Had the merge been committed, its first file would stay and no later epoch would repeat it.
    Await.until(
        "a later epoch has merged into several files, and the broken merge's files are deleted",
        () -> {
          List<StoredFiles.File> parts = partsBeside(earlier);
          List<StoredFiles.File> small = smallPartsOf(first.region(), earlier);
          return !parts.isEmpty()
              && parts.size() + small.size() > 1
              && Stream.concat(parts.stream(), small.stream())
                  .allMatch(part -> part.epoch() > first.epoch());
        });
    Await.until(
        "the merge's inputs are deleted",
        () -> newFiles(INPUT_BYTES_MIN, earlier).size() < FLUSHES);
    System.out.printf("  the repeated merge wrote %d large files%n", partsBeside(earlier).size());
    // The new leader has nothing of these files in its caches.
    move(first.region());
    for (Ledger each : ledgers) {
      each.checkNow();
    }
  }

  private int writeAndFlush(Ledger ledger) throws InterruptedException {
    for (int flush = 0; flush < FLUSHES; flush++) {
      int end = (flush + 1) * ROWS_PER_FLUSH;
      Rows fresh = new Rows(end - ROWS_PER_FLUSH, end, 1);
      Rows correctedOnce = new Rows(flush, end, 2 * ROWS_PER_FLUSH);
      Rows correctedEveryTime = new Rows(0, 1, 1);
      ledger.edit(fresh, correctedOnce, correctedEveryTime);
      Await.until(
          "a flush succeeds",
          () -> {
            cluster.client().open("POST", "/admin/flush").close();
            return true;
          });
    }
    return FLUSHES;
  }

  private List<StoredFiles.File> partsBeside(List<StoredFiles.File> earlier) {
    return newFiles(PART_BYTES_MIN, earlier);
  }

  private List<StoredFiles.File> smallPartsOf(int region, List<StoredFiles.File> earlier) {
    List<StoredFiles.File> files = newFiles(SMALL_PART_BYTES_MIN, earlier);
    List<StoredFiles.File> larger = store.ofAtLeast(INPUT_BYTES_MIN);
    return files.stream().filter(f -> f.region() == region && !larger.contains(f)).toList();
  }

  private List<StoredFiles.File> newFiles(long bytes, List<StoredFiles.File> earlier) {
    return store.ofAtLeast(bytes).stream().filter(file -> !earlier.contains(file)).toList();
  }

  private void move(int region) throws IOException {
    List<NodeProcess> nodes = cluster.nodes("storage");
    int leader = nodes.indexOf(cluster.regionLeader(region));
    cluster.move(region, nodes.get((leader + 1) % nodes.size()));
  }

  private void killLeader(int region) throws IOException, InterruptedException {
    NodeProcess leader = cluster.regionLeader(region);
    leader.kill();
    recorder.endure(DOWNTIME);
    leader.start();
  }

  /** It wakes in the middle of its merge, when its successor is in the middle of the same. */
  private void freezeLeader(int region) throws IOException, InterruptedException {
    NodeProcess leader = cluster.regionLeader(region);
    leader.freeze();
    recorder.endure(DOWNTIME);
    leader.thaw();
  }
}
