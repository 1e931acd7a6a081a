package io.skerry.log.state;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Splits;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes that hold a topic: up to three voters, and a learner that is sent the log but counts in
 * no quorum. A voter is replaced by way of a pair, so there are never four.
 *
 * @param nominated whether the learner becomes a voter as soon as this is in the object store
 */
public record Membership(
    long version, List<String> voters, Optional<String> learner, boolean nominated) {
  public static Membership of(long version, List<String> voters) {
    return new Membership(version, voters, Optional.empty(), false);
  }

  /** An added topic's founders are not in the spec. Its birth in the object store names them. */
  public static Membership founding(ClusterSpec cluster, int topic) {
    return founding(new RegionLayout(cluster, Splits.NONE), topic);
  }

  public static Membership founding(RegionLayout layout, int topic) {
    return of(1, layout.founders(topic));
  }

  /** These founders under the same version, with one as the learner. */
  public Membership bornWithout(String founder) {
    return new Membership(version, votersWithout(founder), Optional.of(founder), false);
  }

  public Membership withLearner(Optional<String> newLearner) {
    Invariant.check(newLearner.filter(voters::contains).isEmpty(), "a learner is not a voter");
    return new Membership(version + 1, voters, newLearner, false);
  }

  /** The voter keeps its copy as the learner, in place of any other. */
  public Membership demoting(String voter) {
    return new Membership(version + 1, votersWithout(voter), Optional.of(voter), false);
  }

  /** The voter leaves, and the learner is nominated for its place. */
  public Membership replacing(String voter) {
    Invariant.check(learner.isPresent(), "only a learner replaces a voter");
    return new Membership(version + 1, votersWithout(voter), learner, true);
  }

  public Membership promotingLearner() {
    Invariant.check(hasVacancy() && learner.isPresent(), "a learner fills a vacancy");
    return of(version + 1, members());
  }

  /** What this membership amounts to once it is in the object store. */
  public Membership onceStored() {
    return nominated ? of(version, members()) : this;
  }

  public List<String> votersWithout(String voter) {
    return voters.stream().filter(id -> !id.equals(voter)).toList();
  }

  public boolean hasVacancy() {
    return voters.size() < ClusterSpec.REPLICAS;
  }

  /** With two voters a quorum is both, so each of them holds every committed entry. */
  public boolean isPair() {
    return voters.size() == 2;
  }

  public int quorum() {
    return voters.size() / 2 + 1;
  }

  /** The voters, then the learner. */
  public List<String> members() {
    return Stream.concat(voters.stream(), learner.stream()).toList();
  }
}
