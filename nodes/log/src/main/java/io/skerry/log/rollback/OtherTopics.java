package io.skerry.log.rollback;

import io.skerry.log.members.Directory;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.raft.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The topics that are no {@link Neighbours}, as witnesses. If one is rolled back as this topic
 * starts, then all log nodes are probably on old disks, and the latest are yet to be put back.
 */
final class OtherTopics {
  /** A topic of which nothing is heard for this long may be down, and is no proof. */
  private static final int PATIENCE_TICKS = 50;

  private static final int TICKS_BETWEEN_REQUESTS = 2;

  private final Replica replica;
  private final Set<Integer> sound = new HashSet<>();

  /** When each was last said to be rolled back. */
  private final Map<Integer, Long> rolledBack = new TreeMap<>();

  private final Map<String, List<Integer>> behindOn = new TreeMap<>();
  private boolean asking;
  private boolean cleared;
  private long ticks;

  OtherTopics(Replica replica) {
    this.replica = replica;
    cleared = replica.stored() == null;
  }

  void tick() {
    if (asking && !cleared) {
      ticks++;
      rolledBack.values().removeIf(heard -> ticks - heard > PATIENCE_TICKS);
      if (ticks % TICKS_BETWEEN_REQUESTS == 0) {
        ask();
      }
    }
  }

  /** A commit is on two disks, so two voters that lack one prove as much as all three. */
  void onStandings(String voter, PeerMessage.Standings standings) {
    behindOn.put(voter, standings.behindHere());
    standings.behindHere().stream()
        .filter(topic -> behindOn.values().stream().filter(it -> it.contains(topic)).count() > 1)
        .forEach(topic -> rolledBack.put(topic, ticks));
    sound.addAll(standings.sound());
    standings.rolledBack().forEach(topic -> rolledBack.put(topic, ticks));
    rolledBack.keySet().removeAll(sound);
  }

  /** Whether none is rolled back, and each has been judged or has had its time. */
  boolean allow() {
    cleared =
        cleared || (rolledBack.isEmpty() && (ticks >= PATIENCE_TICKS || votersToAsk().isEmpty()));
    if (!cleared && !asking) {
      asking = true;
      ask();
    }
    return cleared;
  }

  Optional<Integer> rolledBack() {
    return rolledBack.keySet().stream().findFirst().filter(_ -> !cleared);
  }

  private void ask() {
    for (String voter : votersToAsk()) {
      replica.send(voter, new PeerMessage.StandingsRequest());
    }
  }

  private List<String> votersToAsk() {
    Directory directory = replica.host().directory();
    List<String> own = replica.membership().voters();
    return directory
        .layout()
        .liveTopics()
        .filter(
            topic ->
                topic != replica.log().topic()
                    && directory.stored(topic) != null
                    && !sound.contains(topic))
        .mapToObj(topic -> directory.membership(topic).voters())
        .filter(voters -> !(voters.contains(replica.id()) && own.containsAll(voters)))
        .flatMap(voters -> replica.othersAmong(voters).stream())
        .distinct()
        .toList();
  }
}
