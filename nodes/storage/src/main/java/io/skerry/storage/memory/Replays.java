package io.skerry.storage.memory;

import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Role;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node's leaders have yet to replay, at one moment. A flooded region cannot be read until
 * its new leader has flushed some of it, so it leaves the room to those that then need not wait.
 */
final class Replays {
  private record Size(long wholeBytes, long leftBytes) {}

  private final long ordinaryBytesMax;
  private final List<Size> sizes = new ArrayList<>();

  /** A replay of up to {@code ordinaryBytesMax} gives way to none. */
  Replays(List<Region> led, long ordinaryBytesMax) {
    this.ordinaryBytesMax = ordinaryBytesMax;
    for (Region region : led) {
      Size size = sizeOf(region);
      if (size.leftBytes > 0 && !region.held() && !region.data().unreadable()) {
        sizes.add(size);
      }
    }
  }

  /** The room that a region must leave for smaller replays. */
  long bytesAheadOf(Region region) {
    long own = region.role() instanceof Leader ? sizeOf(region).wholeBytes : 0;
    return own <= ordinaryBytesMax
        ? 0
        : sizes.stream().filter(size -> size.wholeBytes < own).mapToLong(Size::leftBytes).sum();
  }

  /** The size of a region's buffers that hold entries which another node took in. */
  static long inheritedBytes(Region region) {
    RegionData data = region.data();
    if (!(region.role() instanceof Leader leader)) {
      return region.role() instanceof Role.Following ? 0 : data.bytes();
    }
    long bytes = 0;
    long through = data.checkpoint().sequence();
    for (FrozenEntries frozen : data.buffers().frozen()) {
      bytes += through < leader.inherited() ? frozen.bytes() : 0;
      through = frozen.lastSequence();
    }
    return bytes + (through < leader.inherited() ? data.buffers().liveBytes() : 0);
  }

  /** The log tells only the count of entries, so the rest are taken to be like those applied. */
  private static Size sizeOf(Region region) {
    RegionData data = region.data();
    long applied = data.applied() - data.checkpoint().sequence();
    long left = Math.max(0, region.wantedSequence() - data.applied());
    long leftBytes = applied == 0 ? 0 : data.bytes() / applied * left;
    return new Size(data.bytes() + leftBytes, leftBytes);
  }
}
