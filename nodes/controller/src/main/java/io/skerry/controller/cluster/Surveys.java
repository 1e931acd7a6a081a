package io.skerry.controller.cluster;

import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.ControllerContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Asks storage nodes about each of their regions, only when someone needs to know. */
public final class Surveys {
  private static final int TIMEOUT_TICKS = 5;

  private record Round(Set<Member> silent, long startedAt, Runnable onDone) {}

  private final ControllerContext around;
  private final RegionMap regions;
  private final List<Round> rounds = new ArrayList<>();

  public Surveys(ControllerContext around, RegionMap regions) {
    this.around = around;
    this.regions = regions;
  }

  /** Calls back when the regions' loads are fresh, or without the nodes that are slow to say. */
  public void ask(List<Member> nodes, Runnable onDone) {
    Set<Member> silent = new HashSet<>();
    for (Member node : nodes) {
      if (node.up() && node.process != null) {
        silent.add(node);
        around.link().send(node.address(), new ControlMessage.Survey(node.process.session));
      }
    }
    rounds.add(new Round(silent, around.ticks().now(), onDone));
  }

  public void onLoads(Member node, List<ControlMessage.RegionLoad> loads) {
    node.busiest = null;
    for (ControlMessage.RegionLoad load : loads) {
      Region region = regions.get(load.region());
      if (node.equals(region.holder)) {
        region.bytesPerSecond = load.bytesPerSecond();
        region.readsPerSecond = load.readsPerSecond();
        region.steadyBytesPerSecond = load.steadyBytesPerSecond();
        region.bufferBytes = load.bufferBytes();
        region.memoryBytes = load.memoryBytes();
        region.hotKey = load.hotKey();
        if (node.busiest == null || region.load() > node.busiest.load()) {
          node.busiest = region;
        }
      }
    }
    rounds.forEach(round -> round.silent.remove(node));
    finishRounds();
  }

  public void finishRounds() {
    while (!rounds.isEmpty() && isOver(rounds.getFirst())) {
      rounds.removeFirst().onDone.run();
    }
  }

  private boolean isOver(Round round) {
    return round.silent.isEmpty() || around.ticks().since(round.startedAt) > TIMEOUT_TICKS;
  }
}
