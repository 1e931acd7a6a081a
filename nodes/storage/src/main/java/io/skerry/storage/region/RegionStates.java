package io.skerry.storage.region;

import io.skerry.logclient.RegionState;

/** Orders what the log says of a region, since its answers may arrive in any order. */
final class RegionStates {
  private RegionStates() {}

  /** The later of two committed states. Epoch, sequence and checkpoint each only rise. */
  static RegionState latest(RegionState one, RegionState other) {
    boolean later =
        other.epoch() > one.epoch()
            || other.nextSequence() > one.nextSequence()
            || other.checkpoint().version() > one.checkpoint().version();
    return later ? other : one;
  }
}
