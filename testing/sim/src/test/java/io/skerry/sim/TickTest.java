package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a tick costs in messages and bytes, while rows with long keys reach every region. */
class TickTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int STORAGE_NODES = 3;
  private static final int LOG_NODES = 3;
  private static final int KEYS = 100;
  private static final int KEY_BYTES = 300;

  private SimCluster cluster;
  private SimWorld world;
  private Clients clients;
  private final List<Object> messages = new ArrayList<>();
  private final List<WriteResult> results = new ArrayList<>();
  private int writes;
  private long partsThatStandAlone;

  @BeforeEach
  void warmUp() {
    warmUpWith(LogSettings.tiny());
  }

  private void warmUpWith(LogSettings log) {
    cluster =
        new SimCluster(1, new Shape(LOG_NODES, STORAGE_NODES, 1, 2, 24, 12, 0, 64 << 20, 0), log);
    world = cluster.world();
    clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    write(40);
    world.network().addFilter((_, _, message) -> note(message));
  }

  @Test
  void aStorageNodeSendsEachLogNodeOneMessageWhateverItsTopics() {
    write(10);

    assertThat(count(LogMessage.Batch.class)).isBetween(10L, 10L * STORAGE_NODES * LOG_NODES);
    assertThat(count(LogMessage.Appends.class) + count(LogMessage.Append.class)).isZero();
    assertThat(count(LogMessage.Committed.class)).isLessThan(count(LogMessage.Batch.class) / 3);
  }

  @Test
  void aKnownKeyIsNotSentAgain() {
    long before = cluster.count("skerry_gateway_sent_bytes_total");
    write(10);

    long bytesPerRow = (cluster.count("skerry_gateway_sent_bytes_total") - before) / (10 * KEYS);
    assertThat(bytesPerRow).isBetween(1L, KEY_BYTES / 5L);
    assertThat(partsThatStandAlone).isZero();
  }

  @Test
  void aFlushMakesNoGatewayResend() {
    long before = cluster.count("skerry_gateway_resends_total");
    long bytes = cluster.count("skerry_gateway_sent_bytes_total");
    flushWhileWriting(() -> new Operator(cluster).flush(PATIENCE));

    assertThat(cluster.count("skerry_gateway_resends_total")).isEqualTo(before);
    assertThat(cluster.count("skerry_gateway_sent_bytes_total") - bytes)
        .isLessThan(100 * KEYS * KEY_BYTES / 10);
  }

  @Test
  void aNewTableMakesNoGatewayResend() {
    long before = cluster.count("skerry_gateway_resends_total");
    flushWhileWriting(this::purge);

    assertThat(cluster.count("skerry_gateway_resends_total")).isEqualTo(before);
  }

  @Test
  void aGatewayThatMissesTheNoticeOfANewTableSpellsItsKeysOut() {
    long before = cluster.count("skerry_gateway_resends_total");
    world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof WriteMessage.Reply reply
                    && reply.notices().stream().anyMatch(WriteMessage.Renumber.class::isInstance)));
    flushWhileWriting(this::purge);

    assertThat(cluster.count("skerry_gateway_resends_total")).isGreaterThan(before);
    assertThat(partsThatStandAlone).isPositive();
  }

  /** A small log asks for flushes, and a flush gives the log only a second to answer. */
  @Test
  void aLogThatAnswersLateIsStillSentBatches() {
    warmUpWith(LogSettings.defaults());
    for (SimHost log : world.hosts(Role.LOG)) {
      world.network().delay(log.id(), LogMessage.Committed.class, Duration.ofMillis(1_300));
    }
    write(300);

    assertThat(count(LogMessage.Appends.class) + count(LogMessage.Append.class)).isZero();
  }

  @Test
  void aFreshReadNeedsNoAnswerToABatch() {
    write(3);
    world.network().addFilter((_, _, message) -> !(message instanceof LogMessage.Committed));

    clients.readEveryRegion(Duration.ofMillis(200));

    assertThat(count(LogMessage.Hurry.class)).isZero();
  }

  private void purge() {
    Operator operator = new Operator(cluster);
    var first = new Deletion(List.of(Selector.of(List.of(Matcher.metric("load")))), 1, 1);
    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.Delete(first, Deletes.Reach.EVERYWHERE), replies::add);
    world.await("the delete", PATIENCE, () -> !replies.isEmpty());
    operator.call(new AdminRequest.Purge(), _ -> {});
    for (int tries = 0;
        tries < 500 && cluster.count("skerry_storage_tables_restarted_total") < 24;
        tries++) {
      write(1);
    }
    assertThat(cluster.count("skerry_storage_tables_restarted_total")).isEqualTo(24);
  }

  private void flushWhileWriting(Runnable flush) {
    long flushes = cluster.count("skerry_storage_flushes_total");
    for (int write = 0; write < 100; write++) {
      world.after(Duration.ofMillis(15L * write), this::sendOne);
    }
    flush.run();
    world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.count("skerry_storage_flushes_total")).isGreaterThan(flushes);
    assertAllStored();
  }

  private void write(int count) {
    for (int write = 0; write < count; write++) {
      sendOne();
      world.runFor(Duration.ofMillis(30));
    }
    assertAllStored();
  }

  private void assertAllStored() {
    world.await("the answers", PATIENCE, () -> results.size() == writes);
    assertThat(results).hasOnlyElementsOfType(WriteResult.Stored.class);
  }

  private void sendOne() {
    BatchBuilder batch = new BatchBuilder();
    writes++;
    for (int key = 0; key < KEYS; key++) {
      batch.point("load", Map.of("id", key + "x".repeat(KEY_BYTES)), writes, 1.5);
    }
    Slice rows = batch.build();
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    host.post(() -> ((GatewayNode) cluster.node(host)).write(rows, results::add));
  }

  private boolean note(Object message) {
    if (message instanceof WriteMessage.Numbered(var frame)) {
      NumberedFrameReader parts = new NumberedFrameReader(new Digests(1));
      parts.read(frame);
      partsThatStandAlone +=
          IntStream.range(0, parts.parts()).filter(part -> parts.knownTexts(part) == 0).count();
    }
    return messages.add(message);
  }

  private long count(Class<?> kind) {
    return messages.stream().filter(kind::isInstance).count();
  }
}
