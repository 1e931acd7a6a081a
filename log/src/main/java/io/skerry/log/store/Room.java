package io.skerry.log.store;

/** How much more a node's disk can take. */
public enum Room {
  PLENTY,
  /** Under twice the reserve is free: no new writes should be admitted. */
  LOW,
  /** Only the reserve is left, or writes fail. */
  NONE
}
