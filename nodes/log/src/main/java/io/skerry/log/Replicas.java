package io.skerry.log;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.raft.StoredMembership;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.TopicLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on one node, which come and go as the object store's memberships say. */
final class Replicas implements LogStore.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  private final Map<Integer, Replica> byTopic = new TreeMap<>();

  Collection<Replica> all() {
    return byTopic.values();
  }

  @Nullable Replica of(int topic) {
    return byTopic.get(topic);
  }

  /** Starts and ends replicas to match a fresh reading of the directory. */
  void reconcile(Host host) {
    String self = host.context().self().id();
    RegionLayout layout = host.directory().layout();
    for (TopicLog log : List.copyOf(host.store().topics())) {
      StoredMembership stored = host.directory().stored(log.topic());
      boolean retired = log.topic() < layout.topics() && !layout.hasTopic(log.topic());
      if (retired || (stored != null && obsolete(log, stored, self))) {
        LOG.info(
            "dropping topic {}, which now has {}",
            log.topic(),
            retired ? "no regions" : host.directory().membership(log.topic()));
        Optional.ofNullable(byTopic.remove(log.topic())).ifPresent(Replica::close);
        host.store().drop(log.topic());
        host.onChange().run();
      }
    }
    for (int topic : layout.liveTopics().toArray()) {
      Replica replica = byTopic.get(topic);
      if (replica != null) {
        replica.onDirectoryRead();
      } else if (host.directory().membership(topic).members().contains(self)) {
        byTopic.put(topic, new Replica(host, host.store().open(topic)));
      }
    }
  }

  /**
   * Whether this node was removed, or holds entries from before a forced recovery that it took no
   * part in. A reading that is older than the log proves neither.
   */
  private static boolean obsolete(TopicLog log, StoredMembership stored, String self) {
    long logged = log.membership().version();
    if (!stored.membership().members().contains(self)) {
      return stored.version() >= logged || !log.membership().members().contains(self);
    }
    return !stored.survivors().contains(self)
        && log.lastIndex() > 0
        && log.term() < stored.forcedTerm();
  }

  @Override
  public void onRelease() {
    for (Replica replica : byTopic.values()) {
      replica.onRelease();
    }
  }

  @Override
  public void onDurable() {
    for (Replica replica : byTopic.values()) {
      replica.onDurable();
    }
  }
}
