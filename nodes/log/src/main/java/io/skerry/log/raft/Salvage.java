package io.skerry.log.raft;

import io.skerry.log.state.Patchwork;
import io.skerry.log.state.Position;
import io.skerry.log.state.SalvagedState;
import io.skerry.log.store.RegionIndex;
import io.skerry.log.store.Remnant;
import io.skerry.log.store.TopicLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * In a forced {@link Recovery}, joins every voter's {@link Remnant} to the best log. Only the voter
 * whose remnant reaches furthest does so, and the others wait. The result is in a new term, so they
 * then take it as the best log.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private static final int TICKS_PER_RESEND = 10;

  /** What has come of the remnant of one run of a peer. */
  private static final class Pull {
    final long incarnation;
    final Silence silence;
    final List<Patchwork.Piece> pieces = new ArrayList<>();
    boolean done;

    Pull(long incarnation, Silence silence) {
      this.incarnation = incarnation;
      this.silence = silence;
    }
  }

  private final Map<String, Pull> pulls = new TreeMap<>();
  private final Replica replica;
  private final TopicLog log;
  private @Nullable SalvagedState graft;
  private int copying;
  private boolean keeping;
  private boolean copyFailed;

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
    pulls.clear();
    keeping = false;
  }

  void tick() {
    pulls.forEach(
        (peer, pull) -> {
          if (!pull.done && pull.silence.tick(peer) >= TICKS_PER_RESEND) {
            ask(peer, pull);
          }
        });
  }

  private void ask(String peer, Pull pull) {
    pull.silence.end();
    replica.send(peer, new PeerMessage.PullRemnant(pull.pieces.size()));
  }

  void serve(String peer, int skipped) {
    int pageBytes = replica.host().settings().pageBytes();
    List<Patchwork.Piece> page =
        log.remnant().map(it -> it.page(skipped, pageBytes)).orElse(List.of());
    replica.send(peer, new PeerMessage.PullRemnantResponse(replica.incarnation(), skipped, page));
  }

  void onPulled(String peer, PeerMessage.PullRemnantResponse page) {
    Pull pull = pulls.get(peer);
    if (pull != null
        && pull.incarnation == page.incarnation()
        && pull.pieces.size() == page.skipped()) {
      pull.pieces.addAll(page.pieces());
      pull.done = page.pieces().isEmpty();
      if (!pull.done) {
        ask(peer, pull);
      }
    }
  }

  private Pull pullFrom(String peer, long incarnation) {
    Pull pull = pulls.get(peer);
    if (pull == null || pull.incarnation != incarnation) {
      pull = new Pull(incarnation, new Silence(replica.host()));
      pulls.put(peer, pull);
      ask(peer, pull);
    }
    return pull;
  }

  /**
   * Asks for the peers' remnants. Once it has them, copies the entries to files of their own. The
   * log must be the best.
   */
  void begin(Map<String, PeerMessage.RecoveryResponse> responses) {
    List<Pull> others =
        responses.entrySet().stream()
            .filter(peer -> peer.getValue().remnant().filter(log.last()::isBefore).isPresent())
            .map(peer -> pullFrom(peer.getKey(), peer.getValue().incarnation()))
            .toList();
    if (others.stream().anyMatch(pull -> !pull.done)) {
      return;
    }
    List<List<Patchwork.Piece>> copies = new ArrayList<>();
    copies.add(log.remnant().orElseThrow().pieces());
    others.forEach(pull -> copies.add(pull.pieces));
    SalvagedState begun = Remnant.of(copies).graftOn(log);
    graft = begun;
    copy(begun.runs());
  }

  /**
   * Copies out what the adopted log has committed of the remnant, since the peer's copies may be
   * damaged. Says whether that is over. Unless it must succeed, one attempt is enough.
   */
  boolean keepCommitted(boolean mustSucceed) {
    if (!copying() && (!keeping || (copyFailed && mustSucceed))) {
      keeping = true;
      copy(Remnant.runsCommittedBy(log, replica.cluster()));
    }
    return !copying() && !(copyFailed && mustSucceed);
  }

  private void copy(List<SalvagedState.Run> runs) {
    copyFailed = false;
    for (SalvagedState.Run run : runs) {
      RegionIndex region = Objects.requireNonNull(log.region(run.region()));
      copying++;
      replica.host().store().keepCopy(region, run.from(), run.entries().slice(), this::onCopied);
    }
  }

  private void onCopied(boolean kept) {
    copying--;
    if (!kept) {
      graft = null;
      copyFailed = true;
    }
  }

  /** If the copies are durable, has the log go on with them, in a term above the given one. */
  void finish(long peersTerm) {
    if (graft != null && !copying()) {
      long remnantsTerm = log.remnant().orElseThrow().last().term();
      log.raiseTerm(Math.max(Math.max(peersTerm, remnantsTerm), log.term()) + 1);
      log.commit(graft.baseIndex(), TopicLog.Listener.NONE);
      log.install(graft.snapshot(log.term()));
      abandon();
      replica.backfill().search();
      LOG.warn(
          "topic {} gives up the damaged part of its journal, and keeps the writes behind it",
          log.topic());
    }
  }
}
