package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RetentionGaps;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimHost;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the controller does not allow of retention and deletes. */
class RemovalLimitsTest {
  private final ModelCluster cluster = ModelCluster.running(1, 4, 2, ControllerSettings.defaults());

  @Test
  void theControllersOwnClockCannotEvenSpeedRetentionUp() {
    RetentionChange change = RetentionChange.period(Duration.ofHours(1).toMillis());
    cluster.call(new AdminRequest.ChangeRetention(change, true, false));
    long start = retention().clock().timeMillis();
    cluster.activeController().jumpClock(Duration.ofMinutes(5));
    cluster.run(30_000);
    assertThat(retention().clock().timeMillis() - start).isBetween(25_000L, 31_000L);
  }

  @Test
  void clocksThatGoBackPastTheGraceUncoverNothingThatFilesCouldDrop() {
    var change =
        new RetentionChange(
            Optional.empty(), Optional.of(3_600_000L), false, Optional.of(1_000L), false);
    cluster.call(new AdminRequest.ChangeRetention(change, true, false));
    cluster.await("the grace has passed", 30_000, () -> retention().replaced().isEmpty());
    cluster.run(10_000);
    assertThat(Lapses.inForce(cluster.gateway.settings())).isEqualTo(Lapses.NONE);
    long dropped = retention().purgeable().latestNanos();

    cluster.world.hosts().forEach(host -> host.jumpClock(Duration.ofHours(-2)));
    cluster.await("the cutoff falls", 30_000, () -> retention().visible().latestNanos() < dropped);
    cluster.run(10_000);
    ClusterSettings settings = cluster.gateway.settings();
    assertThat(Lapses.inForce(settings).list())
        .singleElement()
        .satisfies(
            lapse ->
                assertThat(lapse.cutoffs().latestNanos())
                    .isBetween(dropped, dropped + Duration.ofSeconds(5).toNanos()));
    assertThat(RetentionGaps.of(settings).warningFor(dropped - 1, dropped - 1)).isPresent();
  }

  @Test
  void aShorterPeriodWaitsForConfirmation() {
    var reply =
        cluster.call(new AdminRequest.ChangeRetention(RetentionChange.period(1), false, false));
    assertThat(((AdminReply.RetentionState) reply).applied()).isFalse();
    assertThat(retention()).isEqualTo(Retention.KEEP_ALL);
  }

  /** The model's storage nodes never finish a delete. */
  @Test
  void deletesThatPileUpStartAPurgeAndAreThenRefused() {
    Selector selector = Selector.of(List.of(Matcher.equal("id", "x".repeat(100_000))));
    IntFunction<AdminRequest> delete =
        end ->
            new AdminRequest.Delete(
                new Deletion(List.of(selector), 0, end), Deletes.Reach.EVERYWHERE);
    int fitting = (4 << 20) / 100_006;
    IntStream.range(0, fitting).mapToObj(delete).forEach(cluster::send);
    cluster.run(2_000);
    Deletes deletes = cluster.gateway.settings().get(Deletes.SETTING);
    assertThat(deletes.list()).hasSize(fitting);
    assertThat(deletes.purgeThrough()).isPositive();
    assertThat(((AdminReply.Failed) cluster.call(delete.apply(fitting))).kind())
        .isEqualTo(AdminReply.Failed.Kind.UNAVAILABLE);
  }

  @Test
  void aNewControllerDoesNotDecodeAllWaitingDeletesForEachOne() {
    for (int delete = 0; delete < 40; delete++) {
      List<Selector> selectors =
          IntStream.range(delete * 500, (delete + 1) * 500)
              .mapToObj(id -> Selector.of(List.of(Matcher.equal("id", "" + id))))
              .toList();
      cluster.send(
          new AdminRequest.Delete(new Deletion(selectors, 0, 1), Deletes.Reach.EVERYWHERE));
    }
    cluster.run(2_000);
    long before = bytesAllocatedIn(3_000);
    SimHost controller = cluster.activeController();

    controller.kill();
    cluster.start(controller);

    assertThat(bytesAllocatedIn(3_000)).isLessThan(4 * before);
  }

  @Test
  void otherChangesDoNotWaitWhileANewControllerReadsTheAudit() throws IOException {
    var store = cluster.world.store();
    String page = AuditLog.store(store, new AuditLog.Page(List.of(AuditLine.ofPurge(1, 1, ""))));
    SettingsStore.update(store, old -> old.with(AuditLog.RECENT, AuditLog.Page.EMPTY.after(page)));
    cluster.restartControllers();
    cluster.run(10_000);
    store.delayGets(AuditLog::isPage, Duration.ofSeconds(4));

    var deletion = new Deletion(List.of(Selector.of(List.of(Matcher.equal("id", "x")))), 0, 1);
    cluster.send(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE));
    cluster.run(500);
    cluster.send(new AdminRequest.ChangeRetention(RetentionChange.period(3_600_000), true, false));
    cluster.await("the change", 2_000, () -> !retention().equals(Retention.KEEP_ALL));
    cluster.await(
        "the delete", 10_000, () -> cluster.gateway.settings().get(Deletes.SETTING).lastId() > 0);
  }

  private long bytesAllocatedIn(int millis) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    cluster.run(millis);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private Retention retention() {
    return cluster.gateway.settings().get(Retention.SETTING);
  }
}
