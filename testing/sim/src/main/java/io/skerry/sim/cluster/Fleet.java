package io.skerry.sim.cluster;

import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The simulated devices: a few in each region, named by the label {@code d}. */
final class Fleet {
  private static final int DEVICES_PER_REGION = 3;

  private final Partitioner partitioner;
  private final List<List<Integer>> devices = new ArrayList<>();

  Fleet(SimCluster cluster) {
    partitioner =
        new Partitioner(cluster.shape().ranges(), cluster.world().cluster().partitionBy());
    for (int region = 0; region < partitioner.regions(); region++) {
      List<Integer> found = new ArrayList<>();
      for (int device = 0; found.size() < DEVICES_PER_REGION; device++) {
        if (regionOf(device) == region) {
          found.add(device);
        }
      }
      devices.add(found);
    }
  }

  Partitioner partitioner() {
    return partitioner;
  }

  int regionOf(int device) {
    return partitioner.regionOf(Map.of("d", Integer.toString(device)));
  }

  /** The partition of one of a region's devices. */
  int partitionIn(int region) {
    return partitioner.partitionOf(Keys.encode(Map.of("d", devices(region).getFirst().toString())));
  }

  List<Integer> devices(int region) {
    return devices.get(region);
  }
}
