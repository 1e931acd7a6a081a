package io.skerry.control;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.HashRange;
import io.skerry.base.cluster.RegionLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The splits that a gateway knows of, and so which region owns each partition. It learns of a split
 * from the parent's leader, sooner than a {@link RegionLayout} shows it as finished.
 */
public final class RegionTree {
  /** The look-up table has at most this many slots for each region. */
  private static final int SLOTS_PER_REGION = 4;

  private static final int DEEPER = -1;

  private final int formatted;
  private final BitSet leaves = new BitSet();
  private int[] firstChildren;

  /** For each of equal stretches of the hash, its owner, or {@link #DEEPER} if it has several. */
  private int[] owners = {};

  private int depth;
  private boolean anySplit;
  private @Nullable RegionTree snapshot;

  RegionTree(int formatted) {
    this.formatted = formatted;
    firstChildren = new int[formatted];
    leaves.set(0, formatted);
  }

  /** Runs for each row, so it costs a multiplication and at most one array read, nearly always. */
  public int regionOf(int partition) {
    long position = HashRange.positionOf(partition, formatted);
    if (!anySplit) {
      return (int) (position >>> 32);
    }
    if (owners.length == 0) {
      tabulate();
    }
    int owner = owners[(int) (position >>> (32 - depth))];
    return owner != DEEPER ? owner : RegionLayout.descend(partition, this::firstChild, formatted);
  }

  /** A copy that never changes, and that any thread may read. It is the same until a split. */
  public RegionTree snapshot() {
    if (snapshot == null) {
      snapshot = new RegionTree(formatted);
      snapshot.firstChildren = firstChildren.clone();
      snapshot.leaves.clear();
      snapshot.leaves.or(leaves);
      snapshot.anySplit = anySplit;
      snapshot.tabulate();
    }
    return snapshot;
  }

  /** Whether the region owns partitions now. */
  public boolean isLeaf(int region) {
    return leaves.get(region);
  }

  public boolean isSplit(int region) {
    return firstChild(region) != RegionLayout.UNSPLIT;
  }

  /** The regions that own what this one did. */
  public IntStream leavesUnder(int region) {
    return RegionLayout.leavesUnder(region, this::firstChild);
  }

  void split(int parent, int firstChild) {
    Invariant.check(isLeaf(parent) && firstChild > parent, "a leaf is split into later regions");
    if (parent >= firstChildren.length) {
      firstChildren = Arrays.copyOf(firstChildren, 2 * parent);
    }
    firstChildren[parent] = firstChild;
    leaves.clear(parent);
    leaves.set(firstChild, firstChild + 2);
    owners = new int[0];
    anySplit = true;
    snapshot = null;
  }

  private int firstChild(int region) {
    return region < firstChildren.length ? firstChildren[region] : RegionLayout.UNSPLIT;
  }

  private void tabulate() {
    depth = 31 - Integer.numberOfLeadingZeros(SLOTS_PER_REGION * leaves.cardinality() / formatted);
    owners = new int[formatted << depth];
    for (int region = 0; region < formatted; region++) {
      fill(region, region << depth, 1 << depth);
    }
  }

  private void fill(int region, int first, int slots) {
    if (!isSplit(region) || slots == 1) {
      Arrays.fill(owners, first, first + slots, isSplit(region) ? DEEPER : region);
    } else {
      fill(firstChild(region), first, slots / 2);
      fill(firstChild(region) + 1, first + slots / 2, slots / 2);
    }
  }
}
