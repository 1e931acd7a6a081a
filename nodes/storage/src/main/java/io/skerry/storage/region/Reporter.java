package io.skerry.storage.region;

import io.skerry.control.wire.RegionReport;
import io.skerry.control.wire.RegionReport.Phase;
import java.util.function.Consumer;

/** Tells the controller where this node stands with one region. */
final class Reporter {
  private final int region;
  private final Consumer<RegionReport> controller;
  private RegionReport last;

  Reporter(int region, Consumer<RegionReport> controller) {
    this.region = region;
    this.controller = controller;
    last = RegionReport.of(region, Phase.CLOSED, 0);
  }

  void report(Phase phase, long epoch) {
    send(RegionReport.of(region, phase, epoch));
  }

  void declined(long epoch, String cause) {
    send(RegionReport.declined(region, epoch, cause));
  }

  void following(boolean level, boolean hasManifest) {
    RegionReport report =
        level
            ? RegionReport.of(region, Phase.FOLLOWING, 0)
            : hasManifest
                ? RegionReport.replayingAsFollower(region)
                : RegionReport.of(region, Phase.CATCHING_UP, 0);
    send(report);
  }

  void awaitingStore(Leader leader, String cause) {
    if (!last.awaitsStore()) {
      send(RegionReport.awaitingStore(region, leader.epoch(), cause));
    }
  }

  void damaged(String cause) {
    send(RegionReport.damaged(region, cause));
  }

  void leading(Leader leader, boolean held) {
    send(
        leader.open()
            ? RegionReport.leading(
                    region, leader.epoch(), leader.pauseNanos() / 1_000, leader.replaying(), held)
                .stuckFor(leader.data().loss())
            : RegionReport.of(region, Phase.OPENING, leader.epoch()));
  }

  /**
   * Reports again if the leader has finished the replay that it last reported, or is stuck or
   * freed.
   */
  void afterReplay(Leader leader, boolean held) {
    if ((last.replaying() && !leader.replaying())
        || (last.phase() == Phase.LEADING && !last.cause().equals(leader.data().loss()))) {
      leading(leader, held);
    }
  }

  private void send(RegionReport report) {
    last = report;
    controller.accept(report);
  }
}
