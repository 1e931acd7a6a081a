package io.skerry.log;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.TopicCommit;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.rollback.MarkTurns;
import io.skerry.log.service.Clients;
import io.skerry.log.service.Topic;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.Remnants;
import io.skerry.log.store.TopicLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on one node, which come and go as the object store's memberships say. */
final class Replicas implements LogStore.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  private final Map<Integer, Topic> byTopic = new TreeMap<>();

  /** The same, for the look-up that each stretch of a batch takes. */
  private @Nullable Topic[] byId = {};

  private final Clients clients;
  private final MarkTurns markTurns;

  /** The logs of another history. Their topics have no replica here until they are set aside. */
  private final Map<Integer, TopicLog> foreign = new TreeMap<>();

  Replicas(Clients clients, Loop loop) {
    markTurns = new MarkTurns(loop, byTopic::size);
    this.clients = clients;
  }

  Stream<Replica> all() {
    return byTopic.values().stream().map(Topic::replica);
  }

  @Nullable Topic topic(int topic) {
    return topic >= 0 && topic < byId.length ? byId[topic] : null;
  }

  @Nullable Replica of(int topic) {
    Topic held = topic(topic);
    return held == null ? null : held.replica();
  }

  boolean ready() {
    return foreign.isEmpty() && all().allMatch(Replica::ready);
  }

  List<TopicCommit> commits() {
    return all().filter(Replica::ready).map(Replica::committed).toList();
  }

  /** Whether no replica here is short of one of these. */
  boolean haveAll(List<TopicCommit> commits) {
    return commits.stream()
        .noneMatch(
            commit -> {
              Replica replica = of(commit.topic());
              return replica != null && replica.committed().isBefore(commit);
            });
  }

  void tick(Host host) {
    byTopic.values().forEach(Topic::tick);
    for (TopicLog log : foreign.values()) {
      if (host.store().aside().keep(log)) {
        host.directory().refresh();
      }
    }
  }

  /** Starts and ends replicas to match a fresh reading of the directory. */
  void reconcile(Host host) {
    String self = host.context().self().id();
    RegionLayout layout = host.directory().layout();
    for (TopicLog log : List.copyOf(host.store().topics())) {
      int topic = log.topic();
      StoredMembership stored = host.directory().stored(topic);
      if (foreign.containsKey(topic)) {
        if (host.store().aside().keep(log)) {
          foreign.remove(topic);
          drop(host, topic);
        }
      } else if (topic < layout.topics() && !layout.hasTopic(topic)) {
        LOG.info("dropping topic {}, which now has no regions", topic);
        drop(host, topic);
      } else if (stored != null && isForeign(log, stored, self)) {
        LOG.warn("the log of topic {} here is of another history, and is set aside", topic);
        close(host, topic);
        foreign.put(topic, log);
      } else if (stored != null && removed(log, stored, self)) {
        LOG.info("dropping topic {}, which now has {}", topic, stored.membership());
        drop(host, topic);
      }
    }
    for (int topic : layout.liveTopics().toArray()) {
      Replica replica = of(topic);
      if (replica != null) {
        replica.onDirectoryRead();
      } else if (!foreign.containsKey(topic)
          && host.directory().membership(topic).members().contains(self)) {
        Topic started = new Topic(host, host.store().open(topic), clients, markTurns);
        byTopic.put(topic, started);
        byId = Arrays.copyOf(byId, Math.max(byId.length, topic + 1));
        byId[topic] = started;
      }
    }
  }

  private void close(Host host, int topic) {
    Topic closed = byTopic.remove(topic);
    if (closed != null) {
      byId[topic] = null;
      closed.replica().close();
    }
    host.onChange().run();
  }

  private void drop(Host host, int topic) {
    close(host, topic);
    host.store().topics().stream()
        .filter(log -> log.topic() == topic)
        .forEach(log -> Remnants.discard(host.context(), log));
    host.store().drop(topic);
  }

  /**
   * Whether the log is from before a forced recovery that went on without it, or its replica has
   * found that its peers have another. One that has run since that recovery may still be copying
   * the entries from before it.
   */
  private boolean isForeign(TopicLog log, StoredMembership stored, String self) {
    Replica replica = of(log.topic());
    if (replica != null && replica.forked()) {
      return true;
    } else if (replica != null && replica.storedVersion() >= stored.forcedVersion()) {
      return false;
    }
    boolean member = stored.membership().members().contains(self);
    long term = log.lastIndex() > 0 ? log.last().term() : log.term();
    return term < (member ? stored.historyTerm() : stored.forcedTerm());
  }

  /** A reading that is older than the log does not prove it. */
  private static boolean removed(TopicLog log, StoredMembership stored, String self) {
    return !stored.membership().members().contains(self)
        && (stored.version() >= log.membership().version()
            || !log.membership().members().contains(self));
  }

  @Override
  public void onRelease() {
    for (Topic topic : byTopic.values()) {
      topic.replica().onRelease();
    }
  }

  @Override
  public void onDurable() {
    for (Topic topic : byTopic.values()) {
      topic.onDurable();
    }
  }
}
