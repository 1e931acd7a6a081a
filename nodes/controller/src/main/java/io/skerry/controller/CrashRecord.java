package io.skerry.controller;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known against a region whose leaders have died. */
final class CrashRecord {
  /** The death of one of its leaders. */
  record Death(Member node, Member.Incarnation process, long at, boolean duringReplay) {
    /** A process that comes back was only paused or cut off. */
    boolean real() {
      return !node.up() || !process.equals(node.process);
    }
  }

  final List<Death> deaths = new ArrayList<>();

  /** Whether an earlier controller had it held, for deaths that this one does not know. */
  boolean inherited;

  /** How many regions with a case its last leader had, itself included. */
  int company;

  @Nullable Member trialNode;
  long retryTicks;
  long retryAt;

  int trialLimit() {
    return Math.max(1, company / 2);
  }
}
