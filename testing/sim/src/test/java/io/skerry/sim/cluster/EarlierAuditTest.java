package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.log.store.LogSettings;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLine.Masked;
import io.skerry.series.retention.AuditLine.MaskedCondition;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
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
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A cluster of an earlier release has one delete's expression in clear in a page of the audit, and
 * another's in the settings.
 */
final class EarlierAuditTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String NAME = "alicewonder";

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 1, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimStore store = world.store();
  private final SimStore backups = emptyStore();

  @BeforeEach
  void deleteAsAnEarlierRelease() throws IOException {
    world.cluster().format(store);
    new LevelStore(store).format(Levels.OF_THIS_RELEASE);
    start();
    backUp();
    delete(NAME + ".*");
    purge();
    delete(".*" + NAME);
    world.hosts().forEach(SimHost::losePower);

    String page = AuditLog.pages(store).getFirst();
    List<AuditLine> paged = AuditLog.pageAt(store, page).lines();
    store.delete(page);
    // An earlier release keeps no copy of a page.
    store.delete(page.replace(AuditLog.PREFIX, "cluster/audit-copies/"));
    AuditLog.store(store, inClear(paged, NAME + ".*"));
    SettingsStore.update(
        store,
        settings ->
            settings
                .with(AuditLog.RECENT, inClear(settings.get(AuditLog.RECENT).lines(), ".*" + NAME))
                .with(AuditLog.MASKED_IN, ""));
    assertThat(cluster.placesThatHold(NAME)).anyMatch(key -> key.startsWith(AuditLog.PREFIX));
  }

  private AuditLog.Page inClear(List<AuditLine> lines, String expression) {
    var condition =
        new MaskedCondition(new Condition(Matcher.Type.REGEX, "a", expression), List.of());
    var clear =
        new Masked(world.cluster().id(), List.of(new MaskedSelector(List.of(condition))), 0, 1);
    return new AuditLog.Page(
        lines.stream()
            .map(
                line ->
                    new AuditLine(
                        line.id(),
                        line.askedAtMillis(),
                        line.asker(),
                        line.deleted().map(_ -> clear)))
            .toList());
  }

  @Test
  void aPurgeIsAnsweredOnceNoLineHasThem() throws IOException {
    store.failPuts(AuditLog.pages(store)::contains);
    start();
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
    start();
    world.runFor(Duration.ofSeconds(5));
    store.delete(damaged);
    assertThat(AuditLog.load(store, 0).toString()).doesNotContain(NAME);
  }

  @Test
  void aLineCountsOnceThoughABackupHasItInClear() throws IOException {
    for (String page : AuditLog.pages(store)) {
      backups.put(page, Slice.of(store.get(page).orElseThrow()));
    }
    start();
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
    assertThat(AuditLog.pageAt(restored, AuditLog.pages(restored).getFirst()).lines()).hasSize(4);
  }

  @Test
  void aPurgeWaitsForTheOldVersionThatTheMaskingLeaves() throws IOException {
    start();
    purge();
    world.hosts().forEach(SimHost::losePower);
    SettingsStore.update(store, settings -> settings.with(AuditLog.MASKED_IN, ""));
    store.setOldVersions(Optional.of(new ObjectStore.OldVersions(1, 1)));
    start();
    assertThat(call(new AdminRequest.Purge()))
        .isInstanceOfSatisfying(
            AdminReply.Failed.class, failed -> assertThat(failed.cause()).contains("old versions"));

    store.setOldVersions(Optional.empty());
    purge();
  }

  private void start() {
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
    var request =
        new AdminRequest.Delete(new Deletion(List.of(selector), 0, 1), Deletes.Reach.EVERYWHERE);
    assertThat(call(request)).isEqualTo(new AdminReply.Done());
  }

  private void purge() {
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
