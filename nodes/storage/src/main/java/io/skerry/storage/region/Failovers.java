package io.skerry.storage.region;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Counts the regions that are failing over to this node, and take no writes yet. A shuffled write
 * waits for the last of them, so those that are claimed first do not replay meanwhile: pages and
 * the flushes that they cause would take the cores, the log and the store that the rest need.
 */
public final class Failovers {
  /** A region that cannot be opened holds up the others' reads for no longer than this. */
  private static final long LONGEST_NANOS = 1_500_000_000;

  /** With fewer failovers, vouching would take as long as loading their manifests. */
  private static final int MANY = 3;

  /**
   * After the last claim, the writes that waited come all at once, and other heirs may be a little
   * behind. They get this long for each region that was under way here, up to a limit.
   */
  private static final long GRACE_NANOS_EACH = 4_000_000;

  private static final long GRACE_NANOS_MAX = 500_000_000;

  /** The log's requests for flushes wait for a replay no longer than this. */
  private static final long RECOVERY_NANOS = 10_000_000_000L;

  /** So many at once mean a restart or a death, after which the store has little to spare. */
  private static final int CROWD = 16;

  private static final long CROWD_NANOS = 60_000_000_000L;

  private final Loop loop;
  private final ActiveGatewayCheck vouching;
  private final Set<Region> claimed = new LinkedHashSet<>();

  /** Those that have failed over, and have not been seen to be level with the log since. */
  private final SequencedSet<Region> recovering = new LinkedHashSet<>();

  private int underWay;
  private int mostUnderWay;
  private long beganNanos;
  private long graceEndNanos;
  private long crowdEndNanos;

  public Failovers(Loop loop, ActiveGatewayCheck vouching) {
    this.loop = loop;
    this.vouching = vouching;
    graceEndNanos = loop.nowNanos();
    crowdEndNanos = loop.nowNanos();
  }

  /** Whether so many have lately come at once that regions are to be opened from own copies. */
  boolean areCrowd() {
    return loop.nowNanos() - crowdEndNanos < 0;
  }

  ActiveGatewayCheck vouching() {
    return vouching;
  }

  /** Whether a region that fails over is to be claimed before its manifest is loaded. */
  boolean claimsEarly(boolean storeIsAway) {
    return (underWay >= MANY || storeIsAway) && vouching.isPossible();
  }

  /** Whether any region is being claimed here, or is replaying after its claim. */
  boolean anyOwesReplay() {
    return claimed.stream().anyMatch(Region::owesReplay);
  }

  void onChange(Region region, Role last, Role next) {
    if (next instanceof Role.Claiming || next instanceof Leader) {
      claimed.add(region);
    } else {
      claimed.remove(region);
    }
    if (next instanceof Leader leader && leader.claim().from().isEmpty()) {
      recovering.add(region);
    } else {
      recovering.remove(region);
    }
    if (underWay == 0) {
      beganNanos = loop.nowNanos();
      mostUnderWay = 0;
    }
    underWay += count(next) - count(last);
    mostUnderWay = Math.max(mostUnderWay, underWay);
    if (count(last) > 0 && mostUnderWay >= MANY && loop.nowNanos() - beganNanos < LONGEST_NANOS) {
      graceEndNanos = loop.nowNanos() + Math.min(GRACE_NANOS_EACH * mostUnderWay, GRACE_NANOS_MAX);
    }
    if (mostUnderWay >= CROWD) {
      crowdEndNanos = loop.nowNanos() + CROWD_NANOS;
    }
    Invariant.check(underWay >= 0, "no more failovers end than have begun");
  }

  /**
   * Whether flushes that only trim the log should wait. The keys that heirs log in full use up a
   * topic's budget in seconds, and flushing all of its regions would take the cores from the replay
   * that ends this.
   */
  boolean holdUpTrimming() {
    while (!recovering.isEmpty() && !isRecovering(recovering.getFirst())) {
      recovering.removeFirst();
    }
    return !recovering.isEmpty();
  }

  private boolean isRecovering(Region region) {
    return region.role() instanceof Leader leader
        && loop.nowNanos() - leader.claim().sinceNanos() < RECOVERY_NANOS
        && leader.intake().behind()
        && region.canReplay();
  }

  boolean holdUpReplay() {
    return (underWay > 0 && loop.nowNanos() - beganNanos < LONGEST_NANOS)
        || loop.nowNanos() - graceEndNanos < 0;
  }

  private static int count(Role role) {
    boolean claims = role instanceof Role.Claiming claiming && claiming.from().isEmpty();
    return claims || role instanceof Role.Loading ? 1 : 0;
  }
}
