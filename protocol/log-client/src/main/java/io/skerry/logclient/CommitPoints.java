package io.skerry.logclient;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The {@link CommitPoint}s to which a process can testify: the last of each of a topic's latest
 * terms. A later term may be of another history, and so does not stand in for an earlier one.
 */
public final class CommitPoints {
  private static final int TERMS_KEPT = 16;

  private final Map<Integer, NavigableMap<Long, CommitPoint>> byTopic = new HashMap<>();

  public void addAll(List<CommitPoint> points) {
    for (CommitPoint point : points) {
      var byTerm = byTopic.computeIfAbsent(point.topic(), _ -> new TreeMap<>());
      byTerm.merge(point.term(), point, (one, other) -> one.index() > other.index() ? one : other);
      if (byTerm.size() > TERMS_KEPT) {
        byTerm.pollFirstEntry();
      }
    }
  }

  public List<CommitPoint> of(int topic) {
    var byTerm = byTopic.get(topic);
    return byTerm == null ? List.of() : List.copyOf(byTerm.values());
  }

  Optional<CommitPoint> latest(int topic) {
    return Optional.ofNullable(byTopic.get(topic)).map(byTerm -> byTerm.lastEntry().getValue());
  }
}
