package io.skerry.controller.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is known against a region whose leaders have died. */
public final class CrashRecord {
  /** The death of one of its leaders. */
  public record Death(Member node, Member.Incarnation process, long at, boolean duringReplay) {
    /** A process that comes back was only paused or cut off. */
    public boolean real() {
      return !node.up() || !process.equals(node.process);
    }
  }

  public final List<Death> deaths = new ArrayList<>();

  /** Every node that went down while it led the region, even if it came back. */
  public final Set<Member> victims = new LinkedHashSet<>();

  /** How often that was another node than the time before, while the cluster had CPU to spare. */
  public int leadersLost;

  /** Whether an earlier controller had it held, for deaths that this one does not know. */
  public boolean inherited;

  /** How many regions with a case its last leader had, itself included. */
  public int company;

  /** For a region that kills late, how long a leader must live to clear it. */
  public long lateTicks;

  public @Nullable Member trialNode;
  public long retryTicks;
  public long retryAt;

  public int trialLimit() {
    return Math.max(1, company / 2);
  }
}
