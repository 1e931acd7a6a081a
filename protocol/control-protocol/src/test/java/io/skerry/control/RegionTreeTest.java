package io.skerry.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Splits;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RegionTreeTest {
  /** A gateway routes by its tree, and a storage node filters shared files by ranges. */
  @Test
  void eachPartitionGoesToTheOneRegionWhoseRangeHoldsIt() {
    Random random = new Random(1);
    for (int formatted : List.of(1, 3, 24, 1_000)) {
      ClusterSpec cluster = new ClusterSpec("", formatted, List.of(), List.of(List.of()));
      RegionLayout layout = new RegionLayout(cluster, Splits.NONE);
      RegionTree tree = new RegionTree(formatted);
      int hot = random.nextInt();
      for (int step = 0; step < 80; step++) {
        int parent = tree.regionOf(random.nextBoolean() ? hot : random.nextInt());
        if (layout.range(parent).divisible()) {
          tree.split(parent, layout.idLimit());
          List<Integer> parents = List.of(parent);
          layout =
              new RegionLayout(
                  cluster, layout.splits().beginning(parents, List.of()).finishing(parents));
        }
        for (int partition : new int[] {0, -1, hot - 1, hot, hot + 1, random.nextInt()}) {
          RegionLayout now = layout;
          assertThat(now.leaves().filter(leaf -> now.range(leaf).contains(partition)))
              .containsExactly(tree.regionOf(partition))
              .containsExactly(now.regionOf(partition));
        }
      }
    }
  }
}
