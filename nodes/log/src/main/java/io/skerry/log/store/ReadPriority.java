package io.skerry.log.store;

/** Whom a read of the log's files is for. The earlier kinds go first, and appends before all. */
public enum ReadPriority {
  /** A storage node, whose queries wait for it. */
  REPLAY,
  /** Another replica that catches up or repairs damage, or a side file here. */
  UPKEEP
}
