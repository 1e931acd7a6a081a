package io.skerry.query.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.query.node.ScanPhases.Phase;
import io.skerry.query.node.WideScanMeter.Reading;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WideScanMeterTest {
  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private final Loop loop = world.addHost(Role.STORAGE, "s1").start(NodeContext::loop);
  private final WideScanMeter meter = new WideScanMeter(loop, 2);
  private final ScanPhases scan = new ScanPhases(loop, meter);

  @Test
  void countsOnlyTheNodesOwnQueuesAndThreads() {
    spend(Phase.PINNING, 400);
    spend(Phase.LANE, 200);
    spend(Phase.SCANNING, 400);
    scan.end();
    assertThat(meter.take()).isEqualTo(new Reading(200, 600_000));

    spend(Phase.SCANNING, 1_000);
    assertThat(meter.take()).as("after its end").isEqualTo(new Reading(0, 0));
  }

  @Test
  void aScanThatHasNeededTheStoreCountsNoMore() {
    spend(Phase.STORE, 100);
    spend(Phase.SCANNING, 900);
    assertThat(meter.take()).isEqualTo(new Reading(0, 0));
  }

  @Test
  void aScanThatIsStuckShowsBeforeItEnds() {
    spend(Phase.SCANNING, 1_000);
    assertThat(meter.take()).isEqualTo(new Reading(500, 1_000_000));
  }

  private void spend(Phase phase, int millis) {
    scan.enter(phase);
    world.runFor(Duration.ofMillis(millis));
  }
}
