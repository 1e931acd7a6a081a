package io.skerry.sim.cluster;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.rows.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The simulated devices: a few in each region, named by the label {@code d}. */
final class Fleet {
  private static final int DEVICES_PER_REGION = 3;

  private final Partitioner partitioner;
  private final List<List<Integer>> devices = new ArrayList<>();

  Fleet(ClusterSpec cluster) {
    partitioner = new Partitioner(cluster);
    for (int region = 0; region < cluster.regions(); region++) {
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

  List<Integer> devices(int region) {
    return devices.get(region);
  }
}
