package io.skerry.log;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.raft.StoredMembership;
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
