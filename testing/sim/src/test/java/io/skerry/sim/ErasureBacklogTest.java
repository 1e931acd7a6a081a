package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What deletes cost while they await their purge, and what that purge waits for. */
final class ErasureBacklogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final SimCluster cluster = new SimCluster(1, new Shape(3, 3, 1, 2, 2, 1, 0, 1 << 20, 0));
  private final SimWorld world = cluster.world();
  private final Operator operator = new Operator(cluster);

  @BeforeEach
  void writeEveryRegion() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    new Clients(cluster).writeEveryRegion(PATIENCE);
  }

  @Test
  void tenThousandAreTakenAndOnlyTheirKeysGrowWithThem() throws IOException {
    int largest = 0;
    for (int round = 0; round < 100; round++) {
      List<AdminReply> replies = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        operator.call(erase(100 * round + index), replies::add);
      }
      world.await("the deletes", PATIENCE, () -> replies.size() == 100);
      assertThat(replies).containsOnly(new AdminReply.Done());
      int keyBytes = SettingsStore.load(world.store()).values().get("calls").length;
      // A key takes up to ten bytes and its hour three, and each has a tag.
      assertThat(keyBytes).isLessThan(1_000 + 15 * 100 * (round + 1));
      largest = Math.max(largest, largestUnder(SettingsStore.PREFIX) - keyBytes);
      largest = Math.max(largest, largestUnder(ManifestKey.PREFIX));
    }
    assertThat(SettingsStore.load(world.store()).get(Deletes.SETTING).purgeThrough()).isZero();
    assertThat(largest).as("all 10,000 would take 600 kB").isLessThan(40_000);
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(AuditLog.erasures(world.store())).hasSize(10_000);
  }

  @Test
  void aPurgeIsUnfinishedUntilANodeThatWasDownHasWipedItsDisk() {
    SimHost down = world.hosts(Role.LOG).getFirst();
    down.kill();
    call(erase(1));
    assertThat(call(new AdminRequest.Purge())).asString().contains("the disks of l1 (down");
    assertThat(lingering()).contains("l1");
    cluster.start(down);
    world.runFor(Duration.ofSeconds(10));
    assertThat(lingering()).isEmpty();
  }

  private String lingering() {
    return ((AdminReply.DeleteList) call(new AdminRequest.ListDeletes())).lingering();
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private int largestUnder(String prefix) {
    return world.store().list(prefix).stream()
        .mapToInt(key -> world.store().get(key).orElseThrow().length)
        .max()
        .orElse(0);
  }

  private static AdminRequest erase(int meter) {
    Selector selector = Selector.of(List.of(Matcher.equal("meter", "m" + meter)));
    return new AdminRequest.Delete(
        new Deletion(List.of(selector), Long.MIN_VALUE, Long.MAX_VALUE), Deletes.Reach.EVERYWHERE);
  }
}
