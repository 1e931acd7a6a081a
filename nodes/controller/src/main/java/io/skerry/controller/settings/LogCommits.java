package io.skerry.controller.settings;

import io.skerry.control.wire.ControlMessage.Wiped;
import io.skerry.control.wire.TopicCommit;
import io.skerry.controller.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each topic had got once a purge was done in the store. A replica cannot tell by itself
 * that it lags, and one that is short of this may yet be sent erased entries.
 */
final class LogCommits {
  private final Map<String, Wiped> firstAnswers = new HashMap<>();

  /** A ready node's first answer stays, so that the goal does not run away from a slow replica. */
  void onAnswer(Member node, Wiped answer) {
    if (!hasAnswered(node, answer.askedThroughId())
        || node.process == null
        || !node.process.ready) {
      firstAnswers.put(node.id(), answer);
    }
  }

  boolean hasAnswered(Member node, long purgedThrough) {
    Wiped answer = firstAnswers.get(node.id());
    return answer != null && answer.askedThroughId() >= purgedThrough;
  }

  /** The furthest commit of each topic that one of these nodes has told of. */
  List<TopicCommit> furthest(List<Member> nodes) {
    Map<Integer, TopicCommit> byTopic = new TreeMap<>();
    for (Member node : nodes) {
      Wiped answer = firstAnswers.get(node.id());
      if (answer != null && !node.down()) {
        for (TopicCommit commit : answer.commits()) {
          byTopic.merge(commit.topic(), commit, (one, other) -> one.isBefore(other) ? other : one);
        }
      }
    }
    return List.copyOf(byTopic.values());
  }
}
