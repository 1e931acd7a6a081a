package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with many topics joins their runs, so that its index grows only as the regions do. */
class MergeTest {
  private static final int REGIONS_PER_TOPIC = 8;
  private static final int PAGE_BYTES = 64 << 10;

  /** Segments of 64 KiB, and eight extents a region. */
  private static final LogSettings SETTINGS = LogSettings.tiny().withTopicBudgetBytes(512 << 10);

  private LogCluster cluster;
  private Client client;
  private List<Client.Lease> leases;
  private int ticks;

  @ParameterizedTest
  @ValueSource(ints = {12, 24})
  void aRegionHasAsManyExtentsHoweverManyTopicsShareItsNode(int topics) {
    start(topics);
    write(450, 100);
    assertThat(extentsPerRegion()).isLessThan(12);
    restart();
    assertThat(extentsPerRegion()).isLessThan(12);
    assertAllIsRead();
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();
    assertThat(cluster.sum("skerry_log_fetched_bytes_total")).isZero();
  }

  @Test
  void entriesThatAreTooLargeToRegroupAreMergedToo() {
    start(12);
    write(45, 1_200);
    assertThat(extentsPerRegion()).isLessThan(12);
    restart();
    assertAllIsRead();
  }

  @Test
  void aNodeWithFewTopicsWritesNothingAgain() {
    start(2);
    write(450, 100);
    assertThat(cluster.sum("skerry_log_merged_bytes_total")).isZero();
  }

  @Test
  void flushesFreeMergedFilesAndTheirParts() {
    start(12);
    write(300, 100);
    assertThat(cluster.sum("skerry_log_merged_bytes_total")).isPositive();
    leases.forEach(client::flush);
    cluster.await(
        "every file of runs to go",
        () ->
            cluster.host("l1").disk().fileNames().stream()
                .noneMatch(name -> name.startsWith("copy-")));
  }

  @Test
  void damageIsNotCopiedUnderANewChecksum() {
    start(12);
    write(40, 100);
    assertThat(cluster.sum("skerry_log_merged_bytes_total")).isZero();
    int sequence = 1;
    for (String id : cluster.ids()) {
      byte[] entry = History.entry(7, 1, ++sequence, 100).toArray();
      assertThat(cluster.host(id).disk().corruptEvery(entry)).isPositive();
    }
    write(300, 100);
    restart();
    assertAllIsRead();
  }

  private void start(int topics) {
    cluster = new LogCluster(1, topics * REGIONS_PER_TOPIC, topics, SETTINGS);
    client = new Client(cluster, new History(cluster.world), "s1");
    cluster.awaitReady();
    leases = IntStream.range(0, topics * REGIONS_PER_TOPIC).mapToObj(client::claim).toList();
    leases.forEach(lease -> lease.flushesWhenAsked = false);
  }

  private void write(int count, int padding) {
    for (int tick = 0; tick < count; tick++, ticks++) {
      client.run(() -> leases.forEach(lease -> lease.append(padding)));
      client.settle();
      cluster.world.runFor(Duration.ofMillis(padding));
    }
    cluster.world.runFor(Duration.ofSeconds(3));
  }

  private void restart() {
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
  }

  private double extentsPerRegion() {
    return cluster.sum("skerry_log_extents") / cluster.ids().size() / leases.size();
  }

  private void assertAllIsRead() {
    for (int region = 0; region < leases.size(); region++) {
      assertThat(client.readAll(region, PAGE_BYTES)).isEqualTo(ticks);
    }
  }
}
