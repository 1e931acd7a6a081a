package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Waiver;
import io.skerry.testkit.SimHost;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every replica of the log lacks an entry of the controller's own region. */
class LostEntryTest {
  @Test
  void aControllerGoesOnOnlyOnceAForcedRecoveryHasGivenItUp() throws IOException {
    var cluster = ModelCluster.running(1, 12, 2, ControllerSettings.defaults());
    int region = cluster.world.cluster().controlRegion();
    List<SimHost> controllers = cluster.world.hosts(Role.CONTROLLER);
    controllers.forEach(SimHost::kill);
    cluster.run(1_000);
    long lost = cluster.log.state(region).checkpoint().sequence() + 1;
    long last = cluster.log.state(region).nextSequence() - 1;
    assertThat(last).isGreaterThanOrEqualTo(lost);
    cluster.log.setDamaged(region, true);
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof LogMessage.Read read
                    && read.region() == region
                    && read.fromSequence() == lost
                    && read.fromSequence() > cluster.log.state(region).checkpoint().sequence()
                    && read.maxBytes() > 0
                    && !read.replay()));
    controllers.forEach(cluster::start);
    cluster.run(20_000);
    assertThat(cluster.controllers.values()).noneMatch(ControllerNode::active);

    int topic = cluster.world.cluster().topicOf(region);
    new Baseline(100, List.of()).store(cluster.world.store(), topic);
    new Waiver(List.of(new Waiver.Region(region, last))).store(cluster.world.store(), topic, 100);
    cluster.await(
        "a snapshot", 30_000, () -> cluster.log.state(region).checkpoint().sequence() >= last);
    cluster.world.host("s1").kill();
    cluster.awaitServed(30_000);
    assertThat(cluster.ledBy("s2")).hasSize(12);
  }
}
