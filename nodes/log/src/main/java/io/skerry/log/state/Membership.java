package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes that hold a topic. A voter is replaced in three steps: add a learner; once it has
 * caught up, remove the voter and nominate the learner; promote it. So there are never over three
 * voters.
 *
 * @param nominated whether the next membership may make the learner a voter
 */
public record Membership(
    long version, List<String> voters, Optional<String> learner, boolean nominated) {
  public static Membership of(long version, List<String> voters) {
    return new Membership(version, voters, Optional.empty(), false);
  }

  public static Membership founding(ClusterSpec cluster, int topic) {
    return of(1, cluster.founders().get(topic));
  }

  public Membership withLearner(Optional<String> newLearner) {
    return new Membership(version + 1, voters, newLearner, false);
  }

  public Membership nominatingLearnerBeside(List<String> staying) {
    return new Membership(version + 1, staying, learner, true);
  }

  public Membership promotingLearner() {
    return of(version + 1, members());
  }

  public int quorum() {
    return voters.size() / 2 + 1;
  }

  /** The voters, then the learner. */
  public List<String> members() {
    return Stream.concat(voters.stream(), learner.stream()).toList();
  }

  /** The nodes that can vote in this membership or the next, all of whom a recovery must hear. */
  public List<String> witnesses() {
    return nominated ? members() : voters;
  }
}
