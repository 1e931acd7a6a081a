package io.skerry.gateway;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.RouteTable;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Watches the routes that are ahead of the controller's.
 *
 * <p>A node may win an epoch, tell the gateways, and then die or be told to let go, before the
 * controller or the old leader has heard of it. The old leader then gets no more writes, so nothing
 * shows it that it is fenced. A probe does: it asks the log, and reports to the controller.
 */
final class UnconfirmedRoutes {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Loop loop;
  private final RouteTable routes;
  private final BiConsumer<Address, int[]> probe;
  private final BitSet watched = new BitSet();

  UnconfirmedRoutes(Loop loop, RouteTable routes, BiConsumer<Address, int[]> probe) {
    this.loop = loop;
    this.routes = routes;
    this.probe = probe;
  }

  /** Takes note of a region whose route has changed. */
  void watch(int region) {
    if (!routes.confirmed(region)) {
      if (watched.isEmpty()) {
        loop.after(PATIENCE, this::probeOldLeaders);
      }
      watched.set(region);
    }
  }

  private void probeOldLeaders() {
    int[] regions = watched.stream().toArray();
    watched.clear();
    Map<Address, BitSet> byOldLeader = new LinkedHashMap<>();
    for (int region : regions) {
      watch(region);
      Address named = routes.namedByController(region);
      if (named != null && !routes.confirmed(region)) {
        byOldLeader.computeIfAbsent(named, _ -> new BitSet()).set(region);
      }
    }
    byOldLeader.forEach((node, led) -> probe.accept(node, led.stream().toArray()));
  }
}
