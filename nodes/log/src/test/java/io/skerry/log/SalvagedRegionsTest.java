package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only survivor has lost the first entries of all regions but the last. */
class SalvagedRegionsTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 2", "1, 30", "2, 30"})
  void theEmptyReplicasStillFetchTheLastRegion(long seed, int lost) throws IOException {
    LogCluster cluster = new LogCluster(seed, lost + 1, 1, LogSettings.defaults());
    Client client = new Client(cluster, new History(cluster.world), "s1");
    cluster.awaitReady();
    List<Client.Lease> leases = IntStream.rangeClosed(0, lost).mapToObj(client::claim).toList();
    for (int round = 0; round < 3; round++) {
      leases.forEach(lease -> client.write(lease, 1, 200));
      cluster.world.runFor(Duration.ofSeconds(1));
    }
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    List<String> empty = List.of("l1", "l2");
    empty.forEach(id -> cluster.host(id).disk().wipe());
    for (int region = 0; region < lost; region++) {
      Slice entry = History.entry(region, 1, 1, 200);
      byte[] bytes = Arrays.copyOfRange(entry.array(), entry.offset(), entry.end());
      assertThat(cluster.host("l3").disk().corruptEvery(bytes)).isPositive();
    }
    ForcedRecovery.force(
        cluster.world.store(), 0, cluster.ids(), () -> new Baseline(100, List.of()));
    empty.forEach(id -> cluster.world.network().slowLink(id, "l3", Duration.ofMillis(15)));
    cluster.ids().forEach(cluster::start);
    for (String id : empty) {
      cluster.await(
          id + " to fetch the sound region",
          () -> cluster.host(id).metrics().sum("skerry_log_fetched_bytes_total") > 0);
    }
    assertThat(client.takeOver(lost).committed).isEqualTo(3);
  }
}
