package io.skerry.controller.process;

import java.time.Duration;
import java.util.Optional;

/**
 * How a controller behaves. No safety rule depends on any of it.
 *
 * @param followers how many followers each region should have; empty for the cluster's stored
 *     number
 * @param balance whether to move regions to even out load
 * @param autoSplit whether to split regions unasked, while balancing
 * @param failureTimeout how long a node may be silent before its regions are given to others
 * @param replaceLogAfter how long a log node may be down before its replicas are rebuilt elsewhere
 * @param moveCooldown how long the balancer leaves a region alone after it has moved
 * @param snapshotEvery how many log entries to write between snapshots of the controller's state
 */
public record ControllerSettings(
    Optional<Integer> followers,
    boolean balance,
    boolean autoSplit,
    Duration failureTimeout,
    Duration replaceLogAfter,
    Duration moveCooldown,
    int snapshotEvery) {

  public static ControllerSettings defaults() {
    return new ControllerSettings(
        Optional.empty(),
        true,
        true,
        Duration.ofSeconds(1),
        Duration.ofSeconds(30),
        Duration.ofSeconds(30),
        2000);
  }

  public ControllerSettings withFollowers(int count) {
    return new ControllerSettings(
        Optional.of(count),
        balance,
        autoSplit,
        failureTimeout,
        replaceLogAfter,
        moveCooldown,
        snapshotEvery);
  }

  public ControllerSettings withBalance(boolean on) {
    return new ControllerSettings(
        followers, on, autoSplit, failureTimeout, replaceLogAfter, moveCooldown, snapshotEvery);
  }

  public ControllerSettings withAutoSplit(boolean on) {
    return new ControllerSettings(
        followers, balance, on, failureTimeout, replaceLogAfter, moveCooldown, snapshotEvery);
  }

  public ControllerSettings withFailureTimeout(Duration timeout) {
    return new ControllerSettings(
        followers, balance, autoSplit, timeout, replaceLogAfter, moveCooldown, snapshotEvery);
  }

  public ControllerSettings withReplaceLogAfter(Duration wait) {
    return new ControllerSettings(
        followers, balance, autoSplit, failureTimeout, wait, moveCooldown, snapshotEvery);
  }

  public ControllerSettings withMoveCooldown(Duration cooldown) {
    return new ControllerSettings(
        followers, balance, autoSplit, failureTimeout, replaceLogAfter, cooldown, snapshotEvery);
  }

  public ControllerSettings withSnapshotEvery(int entries) {
    return new ControllerSettings(
        followers, balance, autoSplit, failureTimeout, replaceLogAfter, moveCooldown, entries);
  }
}
