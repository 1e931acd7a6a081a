package io.skerry.lsm.buffer;

import static java.util.Objects.requireNonNull;

import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The scans of the groups that some streams are in. All are named before any is read. */
final class GroupScans {
  private final BufferContents contents;
  private final long minNanos;
  private final long maxNanos;
  private final ScanScope scope;

  /** By group: its wanted slots until it is read, and from then on its scan. */
  private final boolean[] @Nullable [] wanted;

  private final @Nullable GroupScan[] scans;

  GroupScans(BufferContents contents, long minNanos, long maxNanos, ScanGuard guard) {
    this.contents = contents;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
    scope = new ScanScope(guard);
    guard.reserve((long) Long.BYTES * contents.groupCount);
    wanted = new boolean[contents.groupCount][];
    scans = new GroupScan[contents.groupCount];
  }

  /** Forgets the streams, and gives back the memory of their scans. */
  void clear() {
    Arrays.fill(wanted, null);
    Arrays.fill(scans, null);
    scope.close();
  }

  void want(int stream) {
    int group = Streams.group(contents.records, stream);
    boolean[] slots = wanted[group];
    if (slots == null) {
      slots = new boolean[contents.groups[group].slotCount()];
      wanted[group] = slots;
    }
    slots[Streams.slot(contents.records, stream)] = true;
  }

  GroupScan of(int stream) {
    int group = Streams.group(contents.records, stream);
    GroupScan scan = scans[group];
    return scan != null ? scan : open(group);
  }

  private GroupScan open(int group) {
    boolean[] slots = requireNonNull(wanted[group]);
    var scan =
        GroupScan.of(contents.groups[group], contents.rowCount, slots, minNanos, maxNanos, scope);
    wanted[group] = null;
    scans[group] = scan;
    return scan;
  }
}
