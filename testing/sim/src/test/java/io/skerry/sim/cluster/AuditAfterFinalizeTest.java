package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.log.LogSettings;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * At the finalize, one delete's expression is in clear in a page, and another's in the settings.
 */
final class AuditAfterFinalizeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String NAME = "alicewonder";

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 1, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimStore store = world.store();
  private final SimStore backups = emptyStore();

  @BeforeEach
  void deleteAtLevel2() throws IOException {
    world.cluster().format(store);
    startAt(2);
    backUp();
    delete(NAME + ".*");
    purge();
    delete(".*" + NAME);
    backUp();
    assertThat(cluster.placesThatHold(NAME)).anyMatch(key -> key.startsWith(AuditLog.PREFIX));
  }

  @Test
  void aPurgeIsAnsweredOnceNoLineHasThem() throws IOException {
    store.failPuts(AuditLog.pages(store)::contains);
    finalizeUpgrade();
    world.after(Duration.ofSeconds(20), () -> store.failPuts(_ -> false));
    purge();
    assertThat(cluster.placesThatHold(NAME)).isEmpty();
    assertThat(AuditLog.load(store, 0)).hasSize(4);
    assertThat(AuditLog.erasures(store)).hasSize(2);
  }

  @Test
  void theyAreHiddenUnaskedAndPastADamagedPage() throws IOException {
    String damaged = AuditLog.PREFIX + "0000000000000001-00000000";
    store.put(damaged, Slice.of(new byte[20]));
    finalizeUpgrade();
    world.runFor(Duration.ofSeconds(5));
    store.delete(damaged);
    assertThat(AuditLog.load(store, 0).toString()).doesNotContain(NAME);
  }

  @Test
  void aLineCountsOnceThoughABackupHasItInClear() throws IOException {
    finalizeUpgrade();
    purge();
    SimStore restored = emptyStore();
    Restore restore =
        new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.of(1), false);
    restore.erasures().learnFrom(store);
    SimStore successor = store.copy();
    successor.delete("cluster/spec");
    restore.erasures().learnFrom(successor);
    restore.run("new", world.cluster().founders());

    List<Long> ids = AuditLog.erasures(store).stream().map(AuditLine::id).toList();
    assertThat(restore.erasures().ids()).isEqualTo(ids);
    assertThat(AuditLog.linesOf(restored, AuditLog.pages(restored).getFirst())).hasSize(4);
  }

  @Test
  void aBackupLeavesTheAuditReadableForThoseOfTheLastRelease() throws IOException {
    List<AuditLine> shared = AuditLog.load(backups, 0);
    finalizeUpgrade();
    backUp();
    assertThat(AuditLog.load(backups, 0)).containsAll(shared);
  }

  @Test
  void onceThoseArePrunedTheNextBackupHidesThemInItsCopyOfTheAudit() throws IOException {
    finalizeUpgrade();
    Backup backup = new Backup(new Copier(store, backups, Workforce.SERIAL));
    backup.run(0);
    backup.prune(1);
    backUp();
    assertThat(AuditLog.load(backups, 0).toString()).contains("H{").doesNotContain(NAME);
    assertThat(new Backups(backups).verify(3, Workforce.SERIAL).problems()).isEmpty();
  }

  private void finalizeUpgrade() throws IOException {
    world.hosts().forEach(SimHost::losePower);
    new LevelStore(store).format(new Levels(1, 3));
    startAt(3);
  }

  private void startAt(int level) {
    world.hosts().forEach(host -> host.setFormatLevel(level));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  private void backUp() throws IOException {
    new Backup(new Copier(store, backups, Workforce.SERIAL)).run(0);
  }

  private SimStore emptyStore() {
    return new SimWorld(0, world.cluster()).store();
  }

  private void delete(String expression) {
    Selector selector = new Selector(List.of(new Condition(Matcher.Type.REGEX, "a", expression)));
    call(new AdminRequest.Delete(new Deletion(List.of(selector), 0, 1), Deletes.Reach.EVERYWHERE));
  }

  private void purge() {
    call(new AdminRequest.Purge());
  }

  private void call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(request, replies::add);
    world.await("an answer", PATIENCE, () -> replies.contains(new AdminReply.Done()));
  }
}
