package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.Setting;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How the cluster's settings are stored and reach the nodes. */
class SettingsTest {
  private static final Setting<Long> SIZE = Setting.of("size", Long.class, 5L);
  private static final Setting<String> COLOUR = Setting.of("colour", String.class, "");

  private final ModelCluster cluster = ModelCluster.running(1, 4, 2, ControllerSettings.defaults());
  private final ObjectStore store = cluster.world.store();

  @Test
  void aChangeIsOnEveryNodeWhenItIsAnsweredAndOutlivesItsController() {
    cluster.start(cluster.world.addHost(Role.GATEWAY, "g2"));
    cluster.run(1_000);
    assertThat(cluster.gateway.settings().get(SIZE)).isEqualTo(5);
    assertThat(cluster.call(AdminRequest.Configure.of(SIZE, 7L))).isEqualTo(new AdminReply.Done());
    assertThat(cluster.gateways.values()).allMatch(link -> link.settings().get(SIZE) == 7);

    cluster.activeController().kill();
    cluster.call(AdminRequest.Configure.of(COLOUR, "red"));
    assertThat(cluster.gateway.settings().get(SIZE)).isEqualTo(7);
    assertThat(cluster.gateway.settings().get(COLOUR)).isEqualTo("red");
  }

  @Test
  void aChangeMadeInTheStoreReachesARunningCluster() {
    set(SIZE, 9L);
    cluster.await("the change", 11_000, () -> cluster.gateway.settings().get(SIZE) == 9);
  }

  @Test
  void aWriterThatOthersOvertookLosesNeitherTheirChangesNorItsOwn() throws IOException {
    AtomicBoolean overtaken = new AtomicBoolean();
    SettingsStore.update(
        store,
        old -> {
          if (!overtaken.getAndSet(true)) {
            set(SIZE, 1L);
            set(SIZE, 2L);
          }
          return old.with(COLOUR, "blue");
        });
    ClusterSettings stored = SettingsStore.load(store);
    assertThat(stored.get(SIZE)).isEqualTo(2);
    assertThat(stored.get(COLOUR)).isEqualTo("blue");
    assertThat(store.list("cluster/settings/")).hasSize(1);
  }

  @Test
  void theAuditListsARecentPurgeOfAnOldDelete() throws IOException {
    AuditLine recent = AuditLine.ofPurge(2_000, 9_000, "");
    for (AuditLine line :
        List.of(AuditLine.ofPurge(1_000, 1_500, ""), AuditLine.ofPurge(2_000, 2_500, ""), recent)) {
      AuditLog.store(store, new AuditLog.Page(List.of(line)));
    }
    List<AuditLine> listed = new ArrayList<>();
    AuditLog.readSince(store, 8_000, listed::add);
    assertThat(listed).containsExactly(recent);
  }

  @Test
  void aLargeAuditIsStoredAndReadInPages() throws IOException {
    List<AuditLine> lines =
        LongStream.range(1, 40)
            .mapToObj(id -> AuditLine.ofPurge(id / 3, id, "x".repeat(100_000)))
            .toList();
    AuditLog.storeInPages(store, lines);
    assertThat(AuditLog.pages(store)).hasSize(4);
    // As when a controller ends in the middle of a move.
    AuditLog.store(store, new AuditLog.Page(lines.subList(8, 25)));
    assertThat(AuditLog.load(store, 0))
        .extracting(AuditLine::askedAtMillis)
        .isEqualTo(lines.stream().map(AuditLine::askedAtMillis).toList());

    String oldest = AuditLog.pages(store).getFirst();
    assertThatThrownBy(() -> AuditLog.readFrom(store, 0, _ -> store.delete(oldest)))
        .as("the oldest page is read after the newest lines are given")
        .isInstanceOf(NoSuchFileException.class);
  }

  /** A second line, without the selectors, would stand for the erasure in the next restore. */
  @Test
  void anErasureThatARestoreAppliedGetsNoSecondAuditLine() throws IOException {
    Deletion all = new Deletion(List.of(Selector.of(List.of())), 0, 1);
    Deletes erased = Deletes.NONE.with(1, 7, all, Deletes.Reach.EVERYWHERE);
    set(Deletes.SETTING, Deletes.NONE.restored(erased.list(), 7));
    cluster.send(new AdminRequest.Delete(all, Deletes.Reach.EVERYWHERE));
    cluster.run(2_000);
    long latest = SettingsStore.load(store).get(Deletes.SETTING).lastId();
    assertThat(latest).isGreaterThan(7);
    assertThat(AuditLog.load(store, 0)).extracting(AuditLine::id).containsExactly(latest);
  }

  private <T> void set(Setting<T> setting, T value) {
    try {
      SettingsStore.update(store, old -> old.with(setting, value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
