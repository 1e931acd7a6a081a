package io.skerry.logclient;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Looks for a topic's leader with empty confirmations, which only a leader with a quorum answers.
 * They are tiny, so a slow log is not buried under copies of the appends that wait for it. Every
 * client searches for every topic at once, so a node that is behind is asked less and less often.
 */
final class LeaderSearch {
  private static final long FIRST_GAP_NANOS = 25_000_000;
  private static final long LONGEST_GAP_NANOS = 150_000_000;

  /** After this many rounds the replicas may all have changed, so every log node is asked. */
  private static final int ROUNDS_BEFORE_ALL = 10;

  /** These take about a third of a second. */
  private static final int ROUNDS_UNTIL_IN_VAIN = 4;

  /** A node that has not answered is asked again at doubling intervals, up to this. */
  private static final long LONGEST_PATIENCE_NANOS = 1_000_000_000;

  private record Unanswered(long firstNanos, long nextNanos) {}

  private final Map<Address, Unanswered> unanswered = new HashMap<>();
  private final int topic;
  private final Loop loop;
  private final LogNodes nodes;
  private final Set<Address> askedThisRound = new LinkedHashSet<>();
  private List<Address> replicas = List.of();
  private long probeId;
  private long nextRoundNanos;
  private int rounds;

  LeaderSearch(int topic, Loop loop, LogNodes nodes) {
    this.loop = loop;
    this.topic = topic;
    this.nodes = nodes;
  }

  /** Starts a search, or its next round if that is due. */
  void proceed() {
    long nowNanos = loop.nowNanos();
    if (rounds == 0) {
      probeId = nodes.nextRequestId();
    } else if (nowNanos - nextRoundNanos < 0) {
      return;
    }
    nextRoundNanos = nowNanos + Math.min(LONGEST_GAP_NANOS, FIRST_GAP_NANOS * (rounds + 1));
    rounds++;
    askedThisRound.clear();
    replicas().forEach(this::ask);
    if (askedThisRound.isEmpty() || rounds % ROUNDS_BEFORE_ALL == 0) {
      nodes.refresh();
      nodes.all().forEach(this::ask);
    }
  }

  /** The topic's replicas as they were last named, which may be none. */
  List<Address> replicas() {
    return replicas.isEmpty() ? nodes.founders(topic) : replicas;
  }

  void learnReplicas(List<Address> named) {
    if (!named.isEmpty()) {
      replicas = named;
    }
  }

  boolean inVain() {
    return rounds > ROUNDS_UNTIL_IN_VAIN;
  }

  boolean isProbe(long requestId) {
    return rounds > 0 && requestId == probeId;
  }

  void onRedirect(LogMessage.Redirect redirect) {
    learnReplicas(redirect.replicas());
    if (rounds > 0) {
      redirect.leader().ifPresent(this::ask);
    }
  }

  /** The node has said that it does not lead, or its connection has broken. */
  void expectNoAnswerFrom(Address node) {
    unanswered.remove(node);
  }

  void end() {
    unanswered.clear();
    rounds = 0;
  }

  private void ask(Address node) {
    long nowNanos = loop.nowNanos();
    Unanswered last = unanswered.getOrDefault(node, new Unanswered(nowNanos, nowNanos));
    if (askedThisRound.add(node) && nowNanos - last.nextNanos >= 0) {
      long patienceNanos =
          Math.clamp(nowNanos - last.firstNanos, LONGEST_GAP_NANOS, LONGEST_PATIENCE_NANOS);
      unanswered.put(node, new Unanswered(last.firstNanos, nowNanos + patienceNanos));
      nodes.send(node, new LogMessage.Confirm(topic, probeId, new int[0]));
    }
  }
}
