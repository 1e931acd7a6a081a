package io.skerry.sim.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.sim.promises.NoReadFails;
import io.skerry.sim.promises.Promise;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that finds a spilled file lost begins again, and its client sees only a delay. */
final class LostSpillTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void noReadFails(long seed) {
    var cluster = new SimCluster(seed, new Shape(3, 3, 1, 1, 3, 1, 0, 64 << 10, 0));
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(ofSeconds(20));
    new Operator(cluster).awaitSettled(ofSeconds(20));
    world.store().failPuts(key -> key.endsWith(".data"));
    var clients = new Clients(cluster);
    clients.start();
    world.await("spills", ofSeconds(60), () -> cluster.count("skerry_storage_spills_total") > 30);
    for (SimHost host : world.hosts(Role.STORAGE)) {
      host.disk().fileNames().stream()
          .filter(name -> name.contains("local"))
          .forEach(host.disk()::lose);
    }
    clients.readEachRegion();
    world.runFor(ofSeconds(3));

    assertThat(cluster.count("skerry_storage_spills_lost_total")).isPositive();
    new NoReadFails(_ -> false).check(cluster.history());
    Promise.SAFETY.forEach(promise -> promise.check(cluster.history()));
  }
}
