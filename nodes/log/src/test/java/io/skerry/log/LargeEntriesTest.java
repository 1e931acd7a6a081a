package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that take seconds to cross a link, or that are a good part of a node's heap. */
class LargeEntriesTest {
  private static final int TOPICS = 6;
  private static final int LARGE = 5 << 20;

  /** A large entry takes 4 s. */
  private static final long SLOW_LINK = LARGE / 4;

  /** One large entry fits in a share of the heap, and two do not. */
  private static final LogSettings SETTINGS = LogSettings.defaults().withHeapBytes(128 << 20);

  private final LogCluster cluster = new LogCluster(1, 2 * TOPICS, TOPICS, SETTINGS);
  private final History history = new History(cluster.world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client bystander = new Client(cluster, history, "s2");

  @BeforeEach
  void start() {
    cluster.awaitReady();
  }

  /** From now on, how many large entries' worth the messages that are sent add up to. */
  private double[] countCopies(ToLongFunction<Object> bytes) {
    double[] copies = {0};
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              copies[0] += (double) bytes.applyAsLong(message) / LARGE;
              return true;
            });
    return copies;
  }

  private static long entryBytes(Object message) {
    return switch (message) {
      case LogMessage.Append append -> append.records().length();
      case LogMessage.Batch batch -> batch.runs().length();
      case LogMessage.Entries page -> page.entries().length();
      case PeerMessage.Envelope envelope -> entryBytes(envelope.body());
      case PeerMessage.AppendEntries append ->
          append.entries().stream().mapToLong(entry -> entry.weight()).sum();
      case PeerMessage.PullEntriesResponse pulled ->
          pulled.entries().stream().mapToLong(entry -> entry.weight()).sum();
      case PeerMessage.FetchRegionResponse fetched -> fetched.entries().length();
      default -> 0;
    };
  }

  private List<Client.Lease> claimAll() {
    return IntStream.range(0, 2 * TOPICS).mapToObj(client::claim).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryCrossesEachSlowLinkOnceAndDeposesNobody(boolean inABatch) {
    Client.Lease lease = client.claim(0);
    Client.Lease other = bystander.claim(1);
    client.write(lease, inABatch ? 3 : 0, 10);
    double elections = cluster.sum("skerry_log_elections_total");
    double[] copies = countCopies(LargeEntriesTest::entryBytes);
    cluster.world.network().limitBandwidth(SLOW_LINK);

    client.run(() -> lease.append(LARGE));
    for (int i = 0; i < 100; i++) {
      bystander.run(() -> other.append(10));
      cluster.world.runFor(Duration.ofMillis(100));
    }
    assertThat(lease.settled() && other.settled()).isTrue();
    assertThat(copies[0]).isBetween(3.0, 3.1);
    assertThat(cluster.sum("skerry_log_elections_total")).isEqualTo(elections);
    assertThat(cluster.leaderStatus(0).voters()).hasSize(3);
  }

  @Test
  void anEntryIsNotSentAgainWhileSlowDisksSyncIt() {
    Client.Lease lease = client.claim(0);
    double[] copies = countCopies(LargeEntriesTest::entryBytes);
    cluster.ids().forEach(id -> cluster.host(id).disk().setWriteCost(Duration.ofMillis(400)));
    client.write(lease, 1, LARGE);
    assertThat(copies[0]).isBetween(3.0, 3.1);
  }

  @Test
  void aLeaderThatStopsWhileItSendsAnEntryIsReplacedAsSoonAsEver() {
    Client.Lease lease = client.claim(0);
    String leader = cluster.leader(0);
    cluster.world.network().limitBandwidth(SLOW_LINK);
    client.run(() -> lease.append(LARGE));
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.host(leader).pause();
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.leader(0)).isNotEmpty().isNotEqualTo(leader);
    client.settle();
  }

  @Test
  void pagesCrossASlowLinkOnce() {
    client.write(client.claim(0), 2, LARGE);
    double[] copies = countCopies(LargeEntriesTest::entryBytes);
    cluster.world.network().limitBandwidth(SLOW_LINK);
    assertThat(bystander.readAll(0, 1 << 20)).isEqualTo(2);
    assertThat(copies[0]).isBetween(2.0, 2.1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaCatchesUpOverASlowLinkWithOneCopy(boolean fromTheLeadersMemory) {
    Client.Lease lease = client.claim(0);
    SimHost node = cluster.host(cluster.followers(0).getFirst());
    if (fromTheLeadersMemory) {
      node.losePower();
    }
    client.write(lease, 1, fromTheLeadersMemory ? LARGE / 2 : LARGE);
    cluster.world.runFor(Duration.ofMillis(300));
    if (!fromTheLeadersMemory) {
      node.losePower();
      node.disk().wipe();
    }
    double[] copies = countCopies(LargeEntriesTest::entryBytes);
    cluster.world.network().limitBandwidth(SLOW_LINK);
    cluster.start(node.id());
    cluster.awaitReady();
    assertThat(copies[0] * (fromTheLeadersMemory ? 2 : 1)).isBetween(1.0, 1.1);
  }

  /** One for each topic would fill the heap, however slowly they came. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noTopicKeepsItsLastEntryInMemory(boolean inBatches) {
    List<Client.Lease> leases = claimAll();
    if (inBatches) {
      leases.forEach(lease -> client.write(lease, 2, 10));
    }
    List<WeakReference<byte[]>> arrays = new ArrayList<>();
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof PeerMessage.Envelope envelope
                  && envelope.body() instanceof PeerMessage.AppendEntries append) {
                for (Entry entry : append.entries()) {
                  if (entry.command() instanceof Command.Appends appends) {
                    Slice records = appends.records();
                    arrays.add(new WeakReference<>(records.array()));
                  }
                }
              }
              return true;
            });
    leases.forEach(lease -> client.write(lease, 1, LARGE));
    cluster.world.runFor(Duration.ofSeconds(3));

    System.gc();
    assertThat(arrays).hasSizeGreaterThanOrEqualTo(TOPICS).allMatch(array -> array.refersTo(null));
  }

  @Test
  void manyAtOnceWaitTheirTurnAtTheClient() {
    List<Client.Lease> leases = claimAll();
    cluster.ids().forEach(id -> cluster.host(id).disk().setWriteCost(Duration.ofSeconds(1)));
    double[] replicated =
        countCopies(message -> message instanceof PeerMessage.Envelope ? entryBytes(message) : 0);
    client.run(() -> leases.forEach(lease -> lease.append(LARGE)));
    cluster.world.runFor(Duration.ofMillis(900));
    assertThat(replicated[0]).as("one for each leading node, to two followers").isBetween(2.0, 6.1);

    cluster.ids().forEach(id -> cluster.host(id).disk().setWriteCost(Duration.ZERO));
    client.settle();
    leases.forEach(lease -> assertThat(bystander.readAll(lease.region, 1 << 20)).isEqualTo(1));
  }

  @Test
  void aRebuildFetchesNoFasterThanItsDiskWrites() {
    claimAll().forEach(lease -> client.write(lease, 1, LARGE));
    cluster.world.runFor(Duration.ofSeconds(1));
    SimHost node = cluster.host("l3");
    node.losePower();
    node.disk().wipe();
    node.disk().setWriteCost(Duration.ofMillis(100));
    cluster.start(node.id());
    List<Double> unwritten = new ArrayList<>();
    cluster.await(
        "the rebuild",
        () -> {
          double fetched = node.metrics().sum("skerry_log_fetched_bytes_total");
          unwritten.add(fetched - node.disk().usedBytes());
          return cluster.node(node.id()).ready();
        });
    assertThat(node.metrics().sum("skerry_log_fetched_bytes_total"))
        .isGreaterThan(2.0 * TOPICS * LARGE);
    assertThat(unwritten).allMatch(bytes -> bytes < SETTINGS.heapShareBytes() + LARGE);
  }

  @Test
  void largeEntriesAreReadFromTheDiskOneAtATime() {
    List<Client.Lease> leases = List.of(client.claim(0), client.claim(1));
    leases.forEach(lease -> client.write(lease, 1, LARGE));
    for (String id : cluster.ids()) {
      cluster.restart(id);
    }
    cluster.awaitReady();
    SimDisk disk = cluster.host(cluster.leader(0)).disk();
    disk.setReadCost(Duration.ZERO, 20L * LARGE);
    List<Long> readsAtAnswer = new ArrayList<>();
    for (Client.Lease lease : leases) {
      client.host.post(
          () ->
              client.log.read(
                  lease.region,
                  1,
                  1 << 20,
                  page -> {
                    history.onRead(lease.region, 1, page.entries().getFirst());
                    readsAtAnswer.add(disk.reads());
                  }));
    }
    cluster.world.runFor(Duration.ofMillis(40));
    long readsDuringTheFirst = disk.reads();
    assertThat(readsAtAnswer).isEmpty();
    cluster.await("the pages", () -> readsAtAnswer.size() == 2);
    assertThat(readsAtAnswer.getLast()).isGreaterThan(readsDuringTheFirst);
  }
}
