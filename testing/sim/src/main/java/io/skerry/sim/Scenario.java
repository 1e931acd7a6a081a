package io.skerry.sim;

import io.skerry.log.store.LogSettings;
import io.skerry.sim.faults.Ailments;
import io.skerry.sim.faults.BadLinks;
import io.skerry.sim.faults.CrossedChores;
import io.skerry.sim.faults.DeepLog;
import io.skerry.sim.faults.Slowdowns;
import io.skerry.sim.history.FailedRead;
import java.util.List;

/** What a run subjects the cluster to. */
public enum Scenario {
  /** Overlapping faults of every kind. Only safety is required until they end. */
  CHAOS,
  /** Moves, drains and flushes with no fault: every write is acknowledged within a second. */
  MOVES,
  /** A move's old leader freezes for 15 s at a random step: writes pause for 2 s at most. */
  FROZEN_LEADER,
  /** A move's target, the controller or a log node dies at a random step: 10 s at most. */
  DEATH_MID_MOVE,
  /** The object store fails until memory and spills are full: refusals, but no write in doubt. */
  STORE_OUTAGE,
  /** A leader loses only the gateways, one way or both: writes resume within 10 s. */
  CUT_FROM_GATEWAYS,
  /** A paused log node is started again elsewhere, and wakes beside a peer that is behind. */
  TWIN_LOG_NODE,
  /** Unflushed entries are damaged on each log node in turn, and then all of them are needed. */
  LATENT_DAMAGE,
  /** Chaos, while clocks jump by years and an operator removes points. */
  REMOVALS,
  /** Every log disk goes back to one moment: nothing flushed is lost, and no read is short. */
  ROLLED_BACK_LOG,
  /** Every disk is lost, and a new cluster is made from a backup or from the store alone. */
  RESTORE,
  /** One log node has been dead for 5 s, and another restarts on any disk: 5 s at most. */
  RESTART_BESIDE_DEAD_LOG_NODE,
  /** Two of five log nodes are lost for good, 10 s apart: 10 s at most, with no operator. */
  TWO_LOG_NODES_LOST,
  /** Faults are aimed at the log's changes of voters. Only safety is required until they end. */
  VOTER_CHURN,
  /** A leader's link to the store fails or crawls for 40 s: no region stops for 15 s. */
  SICK_NODE,
  /** A leader pauses for 2 s while the store is down: no region stops for 4 s. */
  PAUSE_IN_OUTAGE,
  /** A log leader's network, disk or process limps: after 5 s no write waits for it. */
  SLOW_LOG_LEADER,
  /** A machine with a third of the storage nodes limps: after 10 s no write waits for it. */
  SLOW_STORAGE_MACHINE,
  /** All nodes, a gateway or one link are slow, or a node pauses or is busy: none is set aside. */
  NOBODY_IS_SLOW,
  /**
   * Ten times the reads that nodes can serve: writes and rules wait 1 s at most, and none moves.
   */
  READ_STORM,

  /** A region kills whichever node loads it: it is held after a few deaths. */
  POISONED_REGION,

  /** A gateway's frames arrive after it has given their writes up, and must overwrite nothing. */
  LATE_FRAMES,
  /** Any node dies at a random step of a split: writes pause for 10 s at most. */
  DEATH_MID_SPLIT,
  /** One chore begins in a window of another, while calls are paused, repeated and undone. */
  CROSSED_CHORES,
  /** Uploads crawl while regions split, so deletes come between a seal and the children's data. */
  DELETE_MID_SPLIT,
  /** Corrected points expire, and retention is lengthened: no earlier value returns. */
  LENGTHENED_RETENTION,
  /** Every log disk goes back too little for the store to show it, so the writers must. */
  BRIEF_ROLLBACK,
  /** A log node returns on its disk from before a forced recovery: no later write is lost. */
  DISK_FROM_BEFORE_FORCE,
  /** The log is started on old disks, and then on the latest but for one: nothing is lost. */
  UNDONE_ROLLBACK,
  /** Many regions fail over at once with a deep log on slow disks: no refusal, and 3 s at most. */
  DEEP_LOG,
  /** One link between any two roles is cut, one way or both: clients go on within 10 s. */
  CUT_LINK,
  /** Chaos or a restore, while old points are rolled up: whole buckets answer as they did. */
  ROLLUPS,
  /** Two log nodes end together, and one starts on any disk: 5 s at most if that is the latest. */
  REJOIN,

  /** Beside another scenario, flushed files wait on the nodes' disks, and are harmed there. */
  SPILLS,
  /** Storage nodes and gateways die, stall and restart while the store is away: 6 s at most. */
  FAULTS_IN_OUTAGE;

  /** Whether regions are split too, as in a third of the seeds of each scenario with many moves. */
  boolean splits(long seed) {
    return switch (this) {
      case DEATH_MID_SPLIT, DELETE_MID_SPLIT, CROSSED_CHORES -> true;
      case CHAOS,
          MOVES,
          REMOVALS,
          ROLLED_BACK_LOG,
          BRIEF_ROLLBACK,
          RESTORE,
          VOTER_CHURN,
          ROLLUPS,
          FAULTS_IN_OUTAGE ->
          Math.floorMod(seed / (2L * values().length), 3) == 2;
      default -> false;
    };
  }

  /** Whether an HA pair writes too, as in half the seeds of scenarios that remove no point. */
  boolean hasPair(long seed) {
    return switch (this) {
      case CHAOS,
          MOVES,
          FROZEN_LEADER,
          DEATH_MID_MOVE,
          DEATH_MID_SPLIT,
          CUT_FROM_GATEWAYS,
          LATE_FRAMES,
          VOTER_CHURN ->
          Long.bitCount(seed) % 2 == 1;
      default -> false;
    };
  }

  /** Whether messages are delayed or lost at random, so that any node may really be slow. */
  boolean chaotic() {
    return this == ROLLED_BACK_LOG
        || this == RESTORE
        || this == CHAOS
        || this == ROLLUPS
        || this == REMOVALS
        || this == VOTER_CHURN;
  }

  /** Any read may fail where the store or a quorum is away, or clocks jump past its deadline. */
  boolean mayFail(FailedRead read) {
    return switch (this) {
      case MOVES,
          LATE_FRAMES,
          SLOW_LOG_LEADER,
          NOBODY_IS_SLOW,
          READ_STORM,
          RESTART_BESIDE_DEAD_LOG_NODE,
          TWO_LOG_NODES_LOST ->
          false;
      case FROZEN_LEADER,
          DEATH_MID_MOVE,
          DEATH_MID_SPLIT,
          CUT_FROM_GATEWAYS,
          CUT_LINK,
          SLOW_STORAGE_MACHINE,
          DEEP_LOG ->
          read.cutShort();
      case POISONED_REGION -> Ailments.poisonMayFail(read);
      default -> true;
    };
  }

  LogSettings log() {
    return this == DEEP_LOG ? DeepLog.LOG : slows() ? Slowdowns.LOG : LogSettings.tiny();
  }

  boolean slows() {
    return this == SLOW_LOG_LEADER || this == SLOW_STORAGE_MACHINE || this == NOBODY_IS_SLOW;
  }

  boolean removesPoints() {
    return this == REMOVALS
        || this == FAULTS_IN_OUTAGE
        || this == DELETE_MID_SPLIT
        || this == CROSSED_CHORES;
  }

  /**
   * Even seeds take the scenarios in turn. One odd seed in four crosses chores, and the rest are
   * chaos.
   */
  static Scenario of(long seed) {
    if (seed % 2 == 0) {
      return values()[Math.floorMod(seed / 2, values().length)];
    }
    return Math.floorMod(seed, 8) == 7 ? CROSSED_CHORES : CHAOS;
  }

  /** The seeds of {@link #SPILLS} take the scenarios that it runs beside in turn. */
  static Scenario besideSpills(long seed) {
    List<Scenario> others = List.of(CHAOS, REMOVALS, CROSSED_CHORES, ROLLUPS, DELETE_MID_SPLIT);
    return others.get(
        Math.floorMod(
            seed / (2L * values().length) + seed % (2L * values().length), others.size()));
  }

  /** The seeds that cut a link take the kinds in turn. */
  static int kindOfCut(long seed) {
    return Math.floorMod(seed / (2L * values().length), BadLinks.KINDS);
  }

  /** The seeds that cross chores take the pairs in turn. */
  static int pairOfChores(long seed) {
    return Math.floorMod(seed / 8, CrossedChores.PAIRS);
  }
}
