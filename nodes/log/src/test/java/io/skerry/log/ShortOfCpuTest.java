package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each request costs a log node time. Batches take a third of what the nodes have, and an append
 * for each topic would take twice all of it.
 */
final class ShortOfCpuTest {
  private static final int TOPICS = 18;
  private static final int CLIENTS = 6;
  private static final Duration TICK = Duration.ofMillis(20);
  private static final Duration REQUEST = Duration.ofMillis(1);

  private final List<Client> clients = new ArrayList<>();
  private final Map<String, Integer> unpaid = new HashMap<>();
  private LogCluster cluster;
  private int unbatched;

  @ParameterizedTest
  @CsvSource({"1, 1500", "2, 1500", "3, 5000"})
  void afterAStallClientsReturnToBatches(long seed, int stallMillis) {
    start(seed);
    write(Duration.ofSeconds(1));
    cluster.world.network().addFilter((_, to, message) -> charge(to, message));
    cluster.ids().forEach(this::work);

    cluster.ids().forEach(id -> unpaid.merge(id, stallMillis, Integer::sum));
    write(Duration.ofMillis(stallMillis));
    assertThat(unbatched).as("batches have spilled").isPositive();
    write(Duration.ofSeconds(3));

    unbatched = 0;
    write(Duration.ofSeconds(1));
    assertThat(unbatched).isZero();
    for (Client client : clients) {
      assertThat(client.leases.values()).allMatch(lease -> lease.appended - lease.committed < 10);
    }
  }

  @Test
  void followersAreSeldomAskedAboutALeaderThatIsBehind() {
    start(1);
    write(Duration.ofSeconds(1));
    for (String node : cluster.ids()) {
      Stream.of(LogMessage.Committed.class, LogMessage.Appended.class, LogMessage.Confirmed.class)
          .forEach(answer -> cluster.world.network().delay(node, answer, Duration.ofSeconds(10)));
    }
    write(Duration.ofSeconds(3));

    cluster
        .world
        .network()
        .addFilter(
            (_, to, message) -> !(message instanceof LogMessage.Confirm) || charge(to, message));
    write(Duration.ofSeconds(1));
    assertThat(unbatched).as("once for each replica").isBetween(1, 3 * TOPICS * CLIENTS);
  }

  private void start(long seed) {
    cluster = new LogCluster(seed, TOPICS * CLIENTS, TOPICS, LogSettings.defaults());
    cluster.awaitReady();
    History history = new History(cluster.world);
    for (int number = 0; number < CLIENTS; number++) {
      clients.add(new Client(cluster, history, "s" + number));
      for (int topic = 0; topic < TOPICS; topic++) {
        clients.getLast().claim(topic * CLIENTS + number);
      }
    }
  }

  private void write(Duration time) {
    for (long tick = 0; tick < time.dividedBy(TICK); tick++) {
      for (Client client : clients) {
        client.host.post(() -> client.leases.values().forEach(lease -> lease.append(0)));
      }
      cluster.world.runFor(TICK);
    }
  }

  private boolean charge(String node, Object message) {
    if (message instanceof LogMessage.Appends appends) {
      appends.forEach(append -> charge(node, append));
    } else if (message instanceof LogMessage.Request || message instanceof LogMessage.Batch) {
      unpaid.merge(node, 1, Integer::sum);
      unbatched += message instanceof LogMessage.Batch ? 0 : 1;
    }
    return true;
  }

  /** Has the node spend the time for what it has been sent, before it may see any more. */
  private void work(String node) {
    Duration owed = REQUEST.multipliedBy(unpaid.getOrDefault(node, 0));
    unpaid.remove(node);
    if (owed.isPositive()) {
      cluster.host(node).work(owed);
    }
    cluster.world.after(owed.plus(REQUEST), () -> work(node));
  }
}
