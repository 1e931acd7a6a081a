package io.skerry.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.CheckpointNote;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.rows.BatchBuilder;
import io.skerry.sim.history.History;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore or a forced recovery makes of a store that holds two manifests of a region. */
final class NewestManifestTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 1, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimStore store = world.store();

  @BeforeEach
  void flushOnce() throws IOException {
    world.cluster().format(store);
    cluster.setFlushAge(Duration.ofMinutes(1));
    cluster.setDeletionDelay(Duration.ofHours(1));
    start();
    write(0, 0);
    flush();
  }

  @Test
  void theLossOfTheManifestOfAnAnsweredFlushIsNamed() throws IOException {
    store.failPuts("log/checkpoints/0"::equals);
    write(1, 1);
    flush();
    assertLossOfNewestIsNamed();
  }

  @Test
  void soIsThatOfAFlushThatNobodyAskedFor() throws IOException {
    write(1, 1);
    world.await("a flush", Duration.ofMinutes(3), () -> manifests().size() == 2);
    world.runFor(Duration.ofSeconds(1));
    assertLossOfNewestIsNamed();
  }

  @Test
  void soIsThatOfAFlushThatTheLogHasYetToNote() throws IOException {
    write(1, 1);
    List<Object> checkpoints = new ArrayList<>();
    world
        .network()
        .addFilter(
            (from, _, message) ->
                !(from.equals("s1")
                    && message instanceof LogMessage.Publish
                    && checkpoints.add(message)));
    world.await("a checkpoint", Duration.ofMinutes(3), () -> !checkpoints.isEmpty());
    assertLossOfNewestIsNamed();
  }

  @Test
  void soIsThatOfAFirstFlushWhoseFlagIsStillThere() throws IOException {
    stop();
    String first = manifests().getFirst().key();
    store.delete(first);
    store.list("regions/0/").stream()
        .filter(ObjectKeys::isData)
        .forEach(file -> store.put(ObjectKeys.firstFlagOf(file), Slice.EMPTY));
    assertThatThrownBy(() -> filesRestored(false)).hasMessageContaining(first);
  }

  @Test
  void aFlushThatWasCutShortIsNoLoss() throws IOException {
    write(1, 1);
    store.failPuts(key -> key.startsWith(ManifestKey.PREFIX));
    world.await(
        "a second file",
        Duration.ofMinutes(3),
        () -> store.list("regions/0/").stream().filter(ObjectKeys::isData).count() == 2);
    world.runFor(Duration.ofSeconds(5));
    stop();
    // A failed put may have landed.
    manifests().stream().skip(1).map(ManifestKey::key).forEach(store::delete);
    assertThat(filesRestored(false)).isEqualTo(1);
    assertThat(RecoveryBaseline.lostObjects(store, world.cluster(), 0)).isEmpty();
  }

  @Test
  void aLossThatAForcedRecoveryHasAcceptedIsNotNamedAgain() throws IOException {
    write(1, 1);
    flush();
    stop();
    store.delete(manifests().getLast().key());
    force();
    assertThat(filesRestored(false)).isEqualTo(1);
  }

  @Test
  void aDamagedNoteStopsNoRestore() throws IOException {
    stop();
    store.list("log/checkpoints/").forEach(key -> store.put(key, Slice.of(new byte[20])));
    assertThat(filesRestored(false)).isEqualTo(1);
  }

  @Test
  void aFlushIsAnsweredThoughTheControllerCannotReachTheStore() {
    store.silence("c1", true);
    write(1, 1);
    flush();
    assertThat(manifests()).hasSize(2);
  }

  @Test
  void flushesShareOnePutWhileTheStoreHangsAndTheLastIsNotedAfterIt() throws IOException {
    List<String> puts = new ArrayList<>();
    store.failPuts(
        key -> {
          puts.add(key);
          return key.equals(CheckpointNote.ofTopic(0));
        });
    store.silence("c1", true);
    for (int second = 1; second <= 5; second++) {
      write(second, second);
      flush();
    }
    assertThat(puts).containsOnlyOnce(CheckpointNote.OF_FLUSH);

    String newest = manifests().getLast().key();
    store.silence("c1", false);
    world.runFor(PATIENCE);
    assertThat(CheckpointNote.committed(store, 0, Baseline.load(store, 0)))
        .anyMatch(key -> key.key().startsWith(newest));
  }

  @Test
  void aLeaderBacksOffWhileItsNoteFails() {
    List<String> tries = new ArrayList<>();
    store.failPuts(key -> key.equals(CheckpointNote.ofTopic(0)) && tries.add(key));
    write(1, 1);
    flush();
    world.runFor(Duration.ofMinutes(1));
    assertThat(tries).hasSizeBetween(6, 20);
  }

  /**
   * The salvaged log has the later claim, and lacks a checkpoint that its own history committed.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvagedLogKeepsTheWritesAfterAFlushAndAClaim(boolean checkpointDamaged)
      throws IOException {
    write("damaged", 0, 1);
    world.runFor(Duration.ofSeconds(1));
    flush();
    assertThatASalvageKeepsTheWritesAfterAClaim(checkpointDamaged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesAfterTwoFlushes(boolean checkpointDamaged) throws IOException {
    write("damaged", 0, 1);
    world.runFor(Duration.ofSeconds(1));
    flush();
    write("early", 1, 1);
    world.runFor(Duration.ofSeconds(1));
    flush();
    // As the deletion delay would.
    manifests().reversed().stream().skip(1).map(ManifestKey::key).forEach(store::delete);
    assertThatASalvageKeepsTheWritesAfterAClaim(checkpointDamaged);
  }

  private void assertThatASalvageKeepsTheWritesAfterAClaim(boolean checkpointDamaged)
      throws IOException {
    SimHost storage = world.hosts(Role.STORAGE).getFirst();
    world.runFor(Duration.ofSeconds(1));
    storage.losePower();
    cluster.start(storage);
    cluster.awaitReady(PATIENCE);
    write(1, 2);
    write(2, 3);
    world.runFor(Duration.ofSeconds(1));
    stop();

    List<SimHost> logs = world.hosts(Role.LOG);
    logs.stream().skip(1).forEach(host -> host.disk().wipe());
    String damaged = checkpointDamaged ? manifests().getLast().key() : "damaged";
    damageFirst(damaged, logs.getFirst());
    force();
    world.hosts().forEach(cluster::start);
    world.await("a question", PATIENCE, () -> !store.list("log/questions/").isEmpty());
    ReplayQuestion.open(store).get(0).answer(store, List.of());
    cluster.awaitReady(PATIENCE);

    History history = new History(1);
    new Readers(cluster, new Fleet(cluster), "kw", history).read(new int[] {0}, true, _ -> {});
    world.await("a read", PATIENCE, () -> !history.reads().isEmpty());
    assertThat(history.reads().getFirst().points().values()).containsExactlyInAnyOrder(0, 2, 3);
  }

  @Test
  void aLostEntryOfTheControllerSparesALaterDrain() throws IOException {
    for (String id : List.of("late-comer", "s2")) {
      cluster.start(world.addHost(Role.STORAGE, id));
      world.runFor(Duration.ofSeconds(2));
    }
    assertThat(call(new AdminRequest.Drain("s2"))).isEqualTo(new AdminReply.Done());
    assertThat(call(new AdminRequest.Drain("s1"))).isEqualTo(new AdminReply.Done());
    world.runFor(Duration.ofSeconds(1));
    stop();
    world.hosts(Role.LOG).forEach(log -> damageFirst("late-comer", log));

    force();
    start();

    assertThat(((AdminReply.Nodes) call(new AdminRequest.ListNodes())).nodes())
        .filteredOn(node -> node.state().startsWith("drain"))
        .map(AdminReply.NodeView::id)
        .containsExactlyInAnyOrder("s1", "s2");
    write(1, 1);
  }

  private static void damageFirst(String text, SimHost log) {
    SimDisk.Image image = log.disk().image();
    byte[] journal = image.files().get("journal-1");
    journal[new String(journal, ISO_8859_1).indexOf(text)] ^= 1;
    log.disk().restore(image);
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(request, replies::add);
    world.await("a reply", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void assertLossOfNewestIsNamed() throws IOException {
    stop();
    assertThat(filesRestored(false)).isEqualTo(2);
    String newest = manifests().getLast().key();
    store.delete(newest);
    assertThatThrownBy(() -> filesRestored(false)).hasMessageContaining(newest);
    assertThat(filesRestored(true)).isEqualTo(1);
    assertThat(RecoveryBaseline.lostObjects(store, world.cluster(), 0))
        .isEqualTo(Map.of(0, List.of(newest)));
  }

  private int filesRestored(boolean acceptLoss) throws IOException {
    SimStore target = new SimWorld(0, world.cluster()).store();
    new Restore(new Copier(store, target, Workforce.SERIAL), OptionalLong.empty(), acceptLoss)
        .run("new", world.cluster().founders());
    return StoredManifest.load(target, Baseline.load(target, 0).manifests().getFirst())
        .files()
        .size();
  }

  private List<ManifestKey> manifests() {
    return ManifestKey.among(store.list(ManifestKey.regionPrefix(0, 0))).stream()
        .sorted(ManifestKey.OLDEST_FIRST)
        .toList();
  }

  private void force() throws IOException {
    ForcedRecovery.force(
        store,
        0,
        world.hosts(Role.LOG).stream().map(SimHost::id).toList(),
        () -> RecoveryBaseline.prepare(store, world.cluster(), 0));
  }

  private void start() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  private void stop() {
    world.hosts().forEach(SimHost::losePower);
  }

  private void write(int second, double value) {
    write("kw", second, value);
  }

  private void write(String metric, int second, double value) {
    BatchBuilder points = new BatchBuilder();
    points.point(metric, Map.of("d", "0"), Writers.NOW_NANOS + second * 1_000_000_000L, value);
    Slice batch = points.build();
    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  private void flush() {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(new AdminRequest.FlushAll(), replies::add);
    world.await("a flush", PATIENCE, () -> replies.contains(new AdminReply.Done()));
  }
}
