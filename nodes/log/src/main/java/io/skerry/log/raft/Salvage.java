package io.skerry.log.raft;

import io.skerry.log.state.Graft;
import io.skerry.log.state.Position;
import io.skerry.log.store.RegionIndex;
import io.skerry.log.store.Remnant;
import io.skerry.log.store.TopicLog;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * In a forced {@link Recovery}, joins a {@link Remnant} to the best log. Only the voter whose
 * remnant reaches furthest does so, and the others wait. The result is in a new term, so they then
 * take it as the best log.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private final Replica replica;
  private final TopicLog log;
  private @Nullable Graft graft;
  private int copying;

  Salvage(Replica replica, TopicLog log) {
    this.replica = replica;
    this.log = log;
  }

  /** Where its remnant ends. */
  Optional<Position> reach() {
    return log.remnant().map(Remnant::last);
  }

  /** The voter with a remnant that reaches beyond the best log. Each voter finds the same. */
  Optional<String> holder(Map<String, PeerMessage.RecoveryResponse> responses, Position best) {
    Map<String, Optional<Position>> reaches = new TreeMap<>(Map.of(replica.id(), reach()));
    responses.forEach((id, response) -> reaches.put(id, response.remnant()));
    Optional<String> holder = Optional.empty();
    Position furthest = best;
    for (Map.Entry<String, Optional<Position>> voter : reaches.entrySet()) {
      if (voter.getValue().filter(furthest::isBefore).isPresent()) {
        holder = Optional.of(voter.getKey());
        furthest = voter.getValue().get();
      }
    }
    return holder;
  }

  /** Whether entries are being written that lie ahead of the log. */
  boolean copying() {
    return copying > 0;
  }

  /** The copies are then cut off, like any that were fetched ahead. */
  void abandon() {
    graft = null;
  }

  /** Copies the remnant's entries to files of their own. The log must be the best. */
  void begin() {
    Graft begun = log.remnant().orElseThrow().graftOn(log);
    graft = begun;
    for (Graft.Run run : begun.runs()) {
      RegionIndex region = Objects.requireNonNull(log.region(run.region()));
      copying++;
      replica.host().store().keepCopy(region, run.from(), run.entries().slice(), this::onCopied);
    }
  }

  private void onCopied(boolean kept) {
    copying--;
    if (!kept) {
      abandon();
    }
  }

  /** If the copies are durable, has the log go on with them, in a term above the given one. */
  void finish(long peersTerm) {
    if (graft != null && !copying()) {
      long remnantsTerm = log.remnant().orElseThrow().last().term();
      log.raiseTerm(Math.max(Math.max(peersTerm, remnantsTerm), log.term()) + 1);
      log.commit(log.lastIndex(), TopicLog.Listener.NONE);
      log.install(graft.snapshot(log.term()));
      graft = null;
      replica.backfill().search();
      LOG.warn(
          "topic {} gives up the damaged part of its journal, and keeps the writes behind it",
          log.topic());
    }
  }
}
