package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.NodeProcess.Scrape;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A storage node stays within the resident size that docs/storage.md gives, and recovers. */
class MemoryBoundTest {
  private static final long MIB = 1 << 20;
  private static final long BUFFER_MIB = Scale.pick(16, 2048);
  private static final long HEAP_MIB = 2 * BUFFER_MIB + Scale.pick(192, 1024);
  private static final long TABLES_MIB = BUFFER_MIB * 3 / 4;
  private static final long OUTSIDE_HEAP_MIB = 768;
  private static final String CLUSTER =
      Scale.pick("--small --regions 8", "--regions 80")
          + " --storage 1 --controllers 1 --topic-budget 3GiB"
          + " --spill "
          + BUFFER_MIB / 8
          + "MiB --write-buffer "
          + BUFFER_MIB
          + "MiB";
  private static final Duration OUTAGE = Duration.ofSeconds(Scale.pick(6, 600));

  @TempDir private Path dir;

  @Test
  void withTheStoreDown() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER + " --partition-by site")) {
      NodeProcess storage = storageOnTightHeap(cluster);
      // Even over all regions, or one region would reach its own limit of 40% while the others are
      // spilled.
      Bench bench =
          cluster.bench(
              Scale.pick("--series 50k --rate 800k", "--series 5M --rate 2M")
                  + " --even --shuffled --no-retry --no-flush --duration 1h");
      Path store = cluster.dataDir().resolve("store");
      Path away = Files.move(store, dir.resolve("away"));
      Load writing = Load.start(bench);
      Thread.sleep(OUTAGE);
      // Until the disk is full and files fill the buffer, each flush makes room again.
      Await.until(
          "writes have stopped",
          () -> storage.metric("skerry_storage_spilled_bytes") > 0 && hasStopped(bench, storage));
      // A gateway that is short of CPU refuses writes too, long before the buffer is full.
      Await.until("the node holds writes back", () -> holdsBack(storage.scrape()));
      long earlier = refusals(bench);
      Await.until("a write is refused", () -> refusals(bench) > earlier);
      double used = bytesWhileHoldingBack(storage);
      assertThat(used).isBetween(0.6 * BUFFER_MIB * MIB, 1.0 * BUFFER_MIB * MIB);

      long pointsAtEnd = bench.tally().points();
      long backNanos = System.nanoTime();
      Files.move(away, store);
      Await.until("writes are taken again", () -> bench.tally().points() > pointsAtEnd);
      System.out.printf(
          "store down: %,.0f bytes buffered; writes resumed %.1f s after it was back%n",
          used, (System.nanoTime() - backNanos) / 1e9);
      Thread.sleep(OUTAGE.dividedBy(20));
      assertBoundedAndIntact("store down", bench, writing.finish());
    }
  }

  @Test
  void withAFloodOfNewSeries() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER + " --partition-by grid,zone")) {
      NodeProcess storage = storageOnTightHeap(cluster);
      String series = Scale.pick("600k", "100M");
      Bench bench =
          cluster.bench(
              "--series %s --points %s --fields 1 --even --shuffled --no-retry --duration 1h"
                  .formatted(series, series));
      Report report = bench.write();
      assertThat(storage.metric("skerry_storage_flushes_total"))
          .isGreaterThan(regions(storage.scrape(), "leading"));
      assertBoundedAndIntact("new series", bench, report);
    }
  }

  /** A small heap has room for the largest request, in which an overrun budget would go unseen. */
  private static NodeProcess storageOnTightHeap(LocalCluster cluster) throws Exception {
    NodeProcess storage = cluster.nodes("storage").getFirst();
    if (!Scale.full()) {
      storage.terminate();
      storage.start("--heap", HEAP_MIB + TABLES_MIB + "MiB");
      cluster.awaitHealthy();
      Await.until("it leads its regions again", () -> regions(storage.scrape(), "leading") == 8);
    }
    return storage;
  }

  private static double regions(Scrape scrape, String state) {
    return scrape.sum("skerry_storage_regions{state=\"" + state + "\"");
  }

  /** Both come from one scrape, since a flush can shrink a buffer even while the store is away. */
  private static double bytesWhileHoldingBack(NodeProcess storage) throws InterruptedException {
    var scrape = new AtomicReference<Scrape>();
    Await.until(
        "the node still holds writes back",
        () -> {
          scrape.set(storage.scrape());
          return holdsBack(scrape.get());
        });
    return scrape.get().sum("skerry_storage_memory_bytes");
  }

  private static boolean holdsBack(Scrape scrape) {
    return regions(scrape, "slowed") + regions(scrape, "closed") > 0;
  }

  /** Whether two seconds pass with no point taken and no buffer flushed. */
  private static boolean hasStopped(Bench bench, NodeProcess storage)
      throws InterruptedException, IOException {
    double flushes = storage.metric("skerry_storage_flush_seconds_count");
    long points = bench.tally().points();
    Thread.sleep(2_000);
    return bench.tally().points() == points
        && storage.metric("skerry_storage_flush_seconds_count") == flushes
        && holdsBack(storage.scrape());
  }

  private static long refusals(Bench bench) {
    return bench.tally().statuses().getOrDefault("503", 0L);
  }

  private static void assertBoundedAndIntact(String what, Bench bench, Report report)
      throws Exception {
    System.out.println(what + ":\n" + report.text());
    assertThat(report.statuses().keySet()).as("none in doubt").isSubsetOf("204", "503");
    assertThat(bench.tally().longestAttempt()).isLessThan(Duration.ofSeconds(30));
    assertThat(report.peakResidentBytes().get("storage"))
        .isLessThan((HEAP_MIB + OUTSIDE_HEAP_MIB) * MIB);
    Load.requireIntact(bench);
  }
}
