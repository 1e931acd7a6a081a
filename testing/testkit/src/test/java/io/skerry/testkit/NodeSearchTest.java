package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeSearch;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeSearchTest {
  @Test
  void aLargeClustersSearchGrowsRareAndStillFindsANewNode() {
    SimWorld world = new SimWorld(1, SimWorld.spec(12_000, 60, 9));
    world.addHost(Role.CONTROLLER, "c1").start(context -> context);
    world.host("c1").kill();
    NodeSearch search =
        world
            .addHost(Role.STORAGE, "s1")
            .start(
                context -> {
                  var own = new NodeSearch(context, Role.CONTROLLER, List.of());
                  Runnable step =
                      () -> {
                        if (own.isDue()) {
                          context.loop().offload(Loop.Pool.IO, own::list, own::onListed, _ -> {});
                        }
                      };
                  var _ = context.loop().every(Duration.ofMillis(250), step);
                  return own;
                });
    List<String> calls = new ArrayList<>();
    world.store().watch(calls::add);
    world.runFor(Duration.ofMinutes(1));
    assertThat(calls).filteredOn("LIST incarnations/controller/"::equals).hasSizeBetween(8, 20);
    assertThat(calls).containsOnlyOnce("GET incarnations/controller/c1/1");

    world.addHost(Role.CONTROLLER, "c2").start(context -> context);
    world.await("the new node", Duration.ofSeconds(9), () -> search.known().size() == 2);
  }
}
