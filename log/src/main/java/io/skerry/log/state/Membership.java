package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes that hold a topic. A voter is replaced in three steps: add a learner, remove the voter,
 * promote the learner. So there are never more than three voters.
 */
public record Membership(long version, List<String> voters, Optional<String> learner) {
  public static Membership founding(ClusterSpec cluster, int topic) {
    return new Membership(1, cluster.founders().get(topic), Optional.empty());
  }

  public Membership next(List<String> newVoters, Optional<String> newLearner) {
    return new Membership(version + 1, List.copyOf(newVoters), newLearner);
  }

  public int quorum() {
    return voters.size() / 2 + 1;
  }

  /** The voters, then the learner. */
  public List<String> members() {
    return Stream.concat(voters.stream(), learner.stream()).toList();
  }

  /**
   * The nodes that can vote in this membership or the next, all of whom a recovery must hear. The
   * learner is one only while there is a seat for it.
   */
  public List<String> witnesses() {
    return voters.size() < ClusterSpec.REPLICAS ? members() : voters;
  }
}
