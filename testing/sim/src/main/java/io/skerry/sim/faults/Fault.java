package io.skerry.sim.faults;

/** The kinds of fault. A run draws a subset, so that rare mixes are not drowned by common ones. */
public enum Fault {
  KILL,
  POWER_LOSS,
  POWER_LOSS_INSIDE_JOB,
  POWER_LOSS_OF_ALL_LOG_NODES,
  ORDERLY_RESTART,
  PAUSE,
  ISOLATION,
  ONE_WAY_CUT,
  SPLIT,
  /**
   * A log node, a storage node and a gateway sleep through a split, and wake still believing each
   * other.
   */
  SLEEPING_ISLAND,
  /** A gateway hears nothing from storage nodes, so it sends again what is already stored. */
  LOST_ACKNOWLEDGEMENTS,
  BAD_NETWORK,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  /** A paused node is started again on another machine, and later wakes. */
  TWIN,
  /** A copy of the store and the disks runs beside the cluster. */
  COPIED_CLUSTER,
  FULL_DISK,
  CLOCK_JUMP,
  STORE_ERRORS,
  /** The object store serves few calls a second, and queues or refuses the rest. */
  TIGHT_STORE,
  /** A volume in the object store is deleted, or has a bit flipped. */
  DAMAGED_VOLUME,
  /** One host loses the object store, or reaches it through a slow link. */
  BAD_STORE_LINK,
  SLOW_JOBS,
  /** One host's network or disk drags for long enough that its work is taken away. */
  SLOW_MACHINE
}
