package io.skerry.query.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Address;
import io.skerry.control.RouteTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionsByLeaderTest {
  @Test
  void followsMovesAndSplits() {
    var random = new Random(1);
    var routes = new RouteTable(6);
    routes.hint(0, 1, new Address("s0", 1));
    var turned = new RegionsByLeader(routes);
    int nextChild = 7;
    for (int epoch = 2; epoch < 300; epoch++) {
      // A child may have a route before its split is known.
      int region = random.nextInt(nextChild + 2);
      if (random.nextInt(10) == 0 && routes.tree().isLeaf(region)) {
        routes.split(region, nextChild);
        nextChild += 2;
      } else {
        routes.hint(region, epoch, new Address("s" + random.nextInt(8), 1));
      }

      Map<Integer, Address> listed = new HashMap<>();
      turned
          .all()
          .forEach(
              (node, led) -> {
                assertThat(led).isNotEmpty();
                Arrays.stream(led).forEach(id -> assertThat(listed.put(id, node)).isNull());
              });
      assertThat(listed)
          .isEqualTo(
              IntStream.range(0, nextChild)
                  .filter(id -> routes.tree().isLeaf(id) && routes.leader(id) != null)
                  .boxed()
                  .collect(Collectors.toMap(id -> id, routes::leader)));
    }
    assertThat(nextChild).isGreaterThan(20);
  }
}
