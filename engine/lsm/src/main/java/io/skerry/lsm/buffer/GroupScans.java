package io.skerry.lsm.buffer;

import static java.util.Objects.requireNonNull;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import org.jspecify.annotations.Nullable;

/**
 * The scans of the groups that some streams are in. All are named before any is read.
 *
 * <p>A scan takes some hundred bytes, which is much if each metric has a group. So among very many
 * groups, those of which little is wanted are <em>brief</em>: only the last few stay open.
 */
final class GroupScans {
  private static final int OPEN_MAX = 1024;
  private static final int BRIEF_STREAMS_MAX = 4;
  private static final int BRIEF_FIELDS_MAX = 16;

  /** For each wanted group: its place in the list, and its array but for the slots. */
  private static final int WANTED_BYTES = 32;

  private final BufferContents contents;
  private final long minNanos;
  private final long maxNanos;
  private final ScanScope scope;

  private final ScanScope briefScope;

  // By group.
  private final boolean[] @Nullable [] wanted;
  private final char[] wantedCounts;
  private final @Nullable GroupScan[] scans;

  private final IntList wantedGroups = new IntList();
  private final IntList openBrief = new IntList();

  GroupScans(BufferContents contents, long minNanos, long maxNanos, ScanGuard guard) {
    this.contents = contents;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
    scope = new ScanScope(guard);
    briefScope = new ScanScope(guard);
    guard.reserve((long) (Long.BYTES + Character.BYTES) * contents.groupCount);
    wantedCounts = new char[contents.groupCount];
    wanted = new boolean[contents.groupCount][];
    scans = new GroupScan[contents.groupCount];
  }

  /** Forgets the streams, and gives back the memory of their scans. */
  void clear() {
    closeBrief();
    for (int index = 0; index < wantedGroups.size(); index++) {
      int group = wantedGroups.get(index);
      wanted[group] = null;
      wantedCounts[group] = 0;
      scans[group] = null;
    }
    wantedGroups.clear();
    scope.close();
  }

  void want(int stream) {
    int group = Streams.group(contents.records, stream);
    boolean[] slots = wanted[group];
    if (slots == null) {
      slots = new boolean[contents.groups[group].slotCount()];
      scope.reserve(WANTED_BYTES + slots.length);
      wanted[group] = slots;
      wantedGroups.add(group);
    }
    wantedCounts[group]++;
    slots[Streams.slot(contents.records, stream)] = true;
  }

  /** Whether the stream's scan may be opened anew, with other numbers for its parts and rows. */
  boolean mayReopen(int stream) {
    return wantedGroups.size() > OPEN_MAX && isSmall(Streams.group(contents.records, stream));
  }

  private boolean isSmall(int group) {
    return wantedCounts[group] <= BRIEF_STREAMS_MAX
        && contents.groups[group].fieldCount <= BRIEF_FIELDS_MAX;
  }

  GroupScan of(int stream) {
    int group = Streams.group(contents.records, stream);
    GroupScan scan = scans[group];
    return scan != null ? scan : open(group, mayReopen(stream));
  }

  private void closeBrief() {
    for (int index = 0; index < openBrief.size(); index++) {
      scans[openBrief.get(index)] = null;
    }
    openBrief.clear();
    briefScope.close();
  }

  private GroupScan open(int group, boolean brief) {
    if (brief) {
      if (openBrief.size() == OPEN_MAX) {
        closeBrief();
      }
      openBrief.add(group);
    }
    var scan =
        GroupScan.of(
            contents.groups[group],
            contents.rowCount,
            requireNonNull(wanted[group]),
            minNanos,
            maxNanos,
            brief ? briefScope : scope);
    scans[group] = scan;
    return scan;
  }
}
