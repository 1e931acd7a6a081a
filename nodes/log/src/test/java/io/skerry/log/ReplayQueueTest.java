package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow replay adds nothing to its own work, and is told apart from damage. */
class ReplayQueueTest {
  private static final int REGIONS = 12;
  private static final int ENTRIES = 12;
  private static final int PADDING = 500;
  private static final int ONE_ENTRY = 1;

  private final LogCluster cluster =
      new LogCluster(1, REGIONS, 1, LogSettings.tiny().withTopicBudgetBytes(256 << 10));
  private final History history = new History(cluster.world);
  private final Client client = new Client(cluster, history, "s1");
  private final List<Long> replayed = new ArrayList<>();

  @BeforeEach
  void writeWithoutFlushing() {
    cluster.awaitReady();
    for (int region = 0; region < REGIONS; region++) {
      Client.Lease lease = client.claim(region);
      lease.flushesWhenAsked = false;
      client.write(lease, ENTRIES, PADDING);
    }
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
  }

  @Test
  void slowDisksSendEachEntryOnceAndShareTheWork() {
    cluster.ids().forEach(id -> slowDown(id, Duration.ofMillis(20)));
    replayAll(client);
    cluster.await("the replays", () -> replayed.size() == REGIONS);

    assertThat(replayed).containsOnly((long) ENTRIES);
    assertThat(client.lost).isEmpty();
    double entryBytes = History.entry(0, 1, 1, PADDING).length() + 2;
    assertThat(cluster.sum("skerry_log_replayed_bytes_total"))
        .isLessThan(1.05 * REGIONS * ENTRIES * entryBytes);
    for (String id : cluster.ids()) {
      assertThat(cluster.host(id).metrics().sum("skerry_log_replayed_bytes_total"))
          .as("sent by " + id)
          .isGreaterThan(REGIONS * ENTRIES * entryBytes / 6);
    }
  }

  @Test
  void aLongQueueThatMovesIsWaitedForAndNotJoinedTwice() {
    List<Long> asked = new ArrayList<>();
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof LogMessage.Read read && read.replay()) {
                asked.add(read.id());
              }
              return true;
            });
    cluster.ids().forEach(id -> slowDown(id, Duration.ofMillis(10)));
    int readers = 60;
    for (int i = 0; i < readers; i++) {
      Client reader = new Client(cluster, history, "r" + i);
      reader.host.post(() -> reader.replay(0, ENTRIES - 3, ONE_ENTRY, 0, replayed::add));
    }
    cluster.await("the replays", () -> replayed.size() == readers);

    assertThat(asked).hasSize(3 * readers).doesNotHaveDuplicates();
  }

  @Test
  void smallPagesShareARoundTripAndTheRoomOfTwoPages() {
    int pageBytes = 64 << 10;
    client.run(() -> replayLastEntry(0, pageBytes));
    cluster.await("a small page", () -> replayed.size() == 1);
    List<LogMessage.Read> asked = new ArrayList<>();
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof LogMessage.Read read && read.replay()) {
                asked.add(read);
              }
              return true;
            });
    for (String id : cluster.ids()) {
      slowDown(id, Duration.ofMillis(5));
      cluster.world.network().delay(id, LogMessage.Entries.class, Duration.ofMillis(200));
    }
    client.run(
        () -> IntStream.range(0, REGIONS).forEach(region -> replayLastEntry(region, pageBytes)));
    cluster.world.runFor(Duration.ofMillis(390));

    assertThat(replayed).hasSize(1 + REGIONS).containsOnly(1L);
    assertThat(asked).hasSize(REGIONS);
    assertThat(asked.stream().mapToInt(LogMessage.Read::maxBytes).sum())
        .isLessThanOrEqualTo(2 * pageBytes);
  }

  /** Otherwise its client would never ask that node for a page of any topic again. */
  @Test
  void aProbeForATopicThatIsGoneIsAnswered() {
    List<LogMessage> answers = new ArrayList<>();
    var probe = new LogMessage.Read(7, 42, 0, 1, 0, 0, 0, 0, true);
    cluster
        .world
        .addHost(Role.STORAGE, "prober")
        .start(
            context -> {
              context
                  .network()
                  .open(LogMessage.PROTOCOL, (_, answer) -> answers.add(answer))
                  .send(cluster.host("l1").info().address(), probe);
              return context;
            });
    cluster.await("an answer", () -> !answers.isEmpty());

    assertThat(answers)
        .containsExactly(
            new LogMessage.Unserved(7, 42, LogMessage.Unserved.Cause.BEHIND, List.of()));
  }

  @Test
  void aReplicaWhoseDiskHangsHoldsUpNoReplay() {
    client.run(() -> client.replay(0, 1, ONE_ENTRY, 0, replayed::add));
    cluster.world.runUntil(
        LogCluster.PATIENCE, () -> cluster.sum("skerry_log_replayed_bytes_total") > 0);
    slowDown(cluster.leader(0), Duration.ofMinutes(10));
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(replayed).containsExactly((long) ENTRIES);
  }

  @Test
  void anEntryIsLostOnlyOnceEveryReplicaSaysSo() {
    List<String> followers = cluster.followers(0);
    cluster.world.network().isolate(followers.getLast());
    damage(cluster.leader(0));
    damage(followers.getFirst());
    client.run(() -> client.replay(0, 1, ONE_ENTRY, 0, replayed::add));
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(client.lost).isEmpty();

    damage(followers.getLast());
    cluster.world.network().heal();
    cluster.await("the loss to be known", () -> client.lost.contains(0));
    assertThat(replayed).isEmpty();
    assertThat(client.readAll(1, ONE_ENTRY)).isEqualTo(ENTRIES);
  }

  private void replayLastEntry(int region, int pageBytes) {
    var listener =
        new Log.ReplayListener() {
          @Override
          public void onTurn() {}

          @Override
          public void onPage(Log.Page page) {
            replayed.add((long) page.entries().size());
          }

          @Override
          public void onLost(long through) {}
        };
    var _ = client.log.replay(region, ENTRIES, pageBytes, 0, listener);
  }

  private void replayAll(Client reader) {
    reader.run(
        () ->
            IntStream.range(0, REGIONS)
                .forEach(region -> reader.replay(region, 1, ONE_ENTRY, 0, replayed::add)));
  }

  private void slowDown(String id, Duration perRead) {
    cluster.host(id).disk().setReadCost(perRead, 100 << 20);
  }

  private void damage(String id) {
    byte[] entry = History.entry(0, 1, ENTRIES, PADDING).toArray();
    assertThat(cluster.host(id).disk().corruptEvery(entry)).as("copies on " + id).isPositive();
  }
}
