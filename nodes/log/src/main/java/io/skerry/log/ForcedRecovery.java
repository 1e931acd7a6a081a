package io.skerry.log;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.members.StoredMembership;
import io.skerry.logclient.Baseline;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The operator's override for a topic that has lost its quorum for good. It goes through the object
 * store alone, since the controller's own state may be in the lost topic.
 */
public final class ForcedRecovery {
  /** Makes a topic's baseline, and may store what that needs. */
  public interface BaselineSource {
    Baseline prepare() throws IOException;
  }

  private ForcedRecovery() {}

  /** The voters of each topic that has started. Blocks. */
  public static Map<Integer, List<String>> voters(ObjectStore store) throws IOException {
    Map<Integer, List<String>> voters = new TreeMap<>();
    StoredMembership.latest(store, Map.of())
        .forEach((topic, stored) -> voters.put(topic, stored.membership().voters()));
    return voters;
  }

  /**
   * The members of each topic that has started and still has regions: its voters, and then any
   * learner, which may be a demoted voter with the only copy that is left. Blocks.
   */
  public static Map<Integer, List<String>> members(ObjectStore store, ClusterSpec cluster)
      throws IOException {
    RegionLayout layout = RegionLayout.load(cluster, store);
    Map<Integer, List<String>> members = new TreeMap<>();
    StoredMembership.latest(store, Map.of())
        .forEach((topic, stored) -> members.put(topic, stored.membership().members()));
    members.keySet().removeIf(topic -> topic < layout.topics() && !layout.hasTopic(topic));
    return members;
  }

  /**
   * Each topic's survivors: its members that are named, or all of them if no node is.
   *
   * @throws IllegalArgumentException if that would pass over a named node, or a topic cannot go on
   *     with them
   */
  public static Map<Integer, List<String>> plan(
      Map<Integer, List<String>> members, List<String> named) {
    List<String> known = members.values().stream().flatMap(List::stream).distinct().toList();
    for (String node : named) {
      if (!known.contains(node)) {
        throw new IllegalArgumentException(
            "%s holds no replica. The members are %s".formatted(node, String.join(", ", known)));
      }
    }
    Map<Integer, List<String>> plan = new TreeMap<>();
    members.forEach(
        (topic, all) -> {
          List<String> left =
              all.stream().filter(node -> named.isEmpty() || named.contains(node)).toList();
          if (left.isEmpty()) {
            throw new IllegalArgumentException(
                "name a survivor for topic %d, if only on an empty directory: one of %s"
                    .formatted(topic, String.join(", ", all)));
          } else if (left.size() > ClusterSpec.REPLICAS) {
            throw new IllegalArgumentException(
                ("topic %d can go on with three of %s. Force it first, with --topic and"
                        + " --survivors. Leave out a node whose disk is lost, or if none is, %s")
                    .formatted(topic, String.join(", ", left), left.getLast()));
          }
          plan.put(topic, left);
        });
    return plan;
  }

  /**
   * Makes the given members a topic's only voters. They go on from the best log among them, and
   * from the baseline where that log is behind the store. So whatever only the others held, and was
   * not flushed, is lost. The others must be stopped. Blocks.
   *
   * @param baseline is asked only once the survivors are found to be members
   * @throws IllegalArgumentException if the topic is unknown or a survivor is not a member of it
   */
  public static void force(
      ObjectStore store, int topic, List<String> survivors, BaselineSource baseline)
      throws IOException {
    StoredMembership current = StoredMembership.latest(store, Map.of()).get(topic);
    if (current == null) {
      throw new IllegalArgumentException("topic " + topic + " does not exist or has never started");
    }
    List<String> voters = survivors.stream().distinct().toList();
    List<String> members = current.membership().members();
    if (voters.isEmpty() || voters.size() > ClusterSpec.REPLICAS || !members.containsAll(voters)) {
      throw new IllegalArgumentException(
          "the survivors of topic %d must be one to three of its members: %s"
              .formatted(topic, String.join(", ", members)));
    }
    baseline.prepare().store(store, topic);
    StoredMembership forced = current.forcedTo(voters);
    if (!forced.store(store, topic)
        || StoredMembership.latest(store, Map.of()).getOrDefault(topic, current).forcedVersion()
            != forced.version()) {
      throw new IOException("the members of topic " + topic + " have just changed; look again");
    }
  }
}
