package io.skerry.log.store;

import java.util.List;

/**
 * The {@link RegionIndex#floor} of each region of one replica.
 *
 * @param since the generation at which the replica began; earlier files hold nothing of it
 */
record Floors(int topic, long since, long[] sequences) {
  static Floors of(TopicLog log) {
    return new Floors(
        log.topic(),
        log.since(),
        log.unsortedRegions().stream().mapToLong(RegionIndex::floor).toArray());
  }

  void applyTo(long replicaSince, List<RegionIndex> regions) {
    for (int place = 0; replicaSince == since && place < sequences.length; place++) {
      regions.get(place).raiseFloor(sequences[place]);
    }
  }
}
