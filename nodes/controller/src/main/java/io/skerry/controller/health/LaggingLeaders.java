package io.skerry.controller.health;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Topics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finds a log node whose topics all keep writes waiting, while other leaders' do not. Pings miss
 * one that is short of CPU, since its work explains them. A storage node's load would follow its
 * regions, but a leader's work is much the same on each, so another will do it better.
 */
final class LaggingLeaders {
  /** With fewer, one hot topic could make a node stand out. */
  private static final int MIN_TOPICS = 3;

  private static final int FACTOR = 3;
  private static final long MIN_EXCESS_MICROS = 150_000;

  /** The waits of one pause stay on the board for up to three reviews. */
  private static final int SECONDS = 4;

  private Map<Member, Integer> secondsLagging = Map.of();

  void everySecond(Topics topics, WaitBoard board, BiConsumer<Member, String> onSlow) {
    Map<Member, Long> waits = medianWaits(topics, board);
    long usual = WaitBoard.median(List.copyOf(waits.values()));
    Map<Member, Integer> before = secondsLagging;
    secondsLagging = new HashMap<>();
    waits.forEach(
        (leader, micros) -> {
          if (micros <= Math.max(FACTOR * usual, usual + MIN_EXCESS_MICROS)) {
            return;
          }
          int seconds = before.getOrDefault(leader, 0) + 1;
          secondsLagging.put(leader, seconds);
          if (seconds >= SECONDS) {
            onSlow.accept(
                leader,
                ("writes wait %d ms for the topics that it leads, against %d ms for other leaders."
                        + " It may be short of CPU")
                    .formatted(micros / 1000, usual / 1000));
          }
        });
  }

  /** A topic that lacks a replica waits for the follower too, so it says nothing of the leader. */
  private static Map<Member, Long> medianWaits(Topics topics, WaitBoard board) {
    Map<Member, List<Long>> byLeader = new LinkedHashMap<>();
    for (int topic = 0; topic < topics.count(); topic++) {
      Member leader = topics.leader(topic);
      long micros = board.topicMicros(topic);
      if (leader != null && micros > 0 && topics.inSync(topic).size() >= ClusterSpec.REPLICAS) {
        byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(micros);
      }
    }
    Map<Member, Long> medians = new LinkedHashMap<>();
    byLeader.forEach(
        (leader, waits) -> {
          if (waits.size() >= MIN_TOPICS) {
            medians.put(leader, WaitBoard.median(waits));
          }
        });
    return medians;
  }
}
