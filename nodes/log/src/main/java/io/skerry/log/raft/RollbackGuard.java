package io.skerry.log.raft;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.log.state.Command;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Sighting;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica from serving clients until it has seen its state reach the store's {@link
 * HighWaterMark}, and all that its {@link Witnesses} have seen.
 *
 * <p>Peers cannot tell that they were all rolled back together, but a rollback restarts them all.
 * So the mark is read once at each start and forced recovery, and neither elections nor flushes
 * wait for the store. A topic that is behind logs nothing and keeps its members, so the right disks
 * can still be put back.
 */
public final class RollbackGuard {
  /** How a replica's {@code waiting} starts while its topic is blocked. */
  public static final String BEHIND = "its log is behind the object store";

  /** The same, while only its clients have the proof. */
  public static final String BEHIND_CLIENTS = "its log is behind what its clients have seen";

  /** Is in every complaint that only an operator can end. */
  public static final String PUT_BACK = "Put back the log nodes' latest directories.";

  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);
  private static final int TICKS_AFTER_FAILURE = 5;
  private static final int TICKS_BETWEEN_READS_WHILE_BLOCKED = 100;

  /** A leader that has been replaced may be behind its clients too, but steps down sooner. */
  private static final int TICKS_UNTIL_COMPLAINT = 20;

  private final Replica replica;
  private final Witnesses witnesses;
  private final ProgressNotes notes;

  /** Those that have restarted since the topic last had a leader. */
  private final Set<String> restartedPeers = new HashSet<>();

  /** Null until it is read, and again once it is {@link #markReached}. */
  private @Nullable HighWaterMark mark;

  private boolean markReached;
  private long baselineEpoch;

  /** Whether the state has reached both the mark and the witnesses' sightings. */
  private boolean reached;

  /** What the witnesses have seen beyond the whole log of a leader that has logged nothing. */
  private List<Sighting> beyondTheLog = List.of();

  private int ticksContradicted;

  /** Counts the readings begun, so that only the last one is used. */
  private int readings;

  private boolean reading;
  private int ticksUntilReading;
  private boolean failing;

  /** The term in which this replica led, and so changed nothing, when the mark was asked for. */
  private long askedInTerm = -1;

  private long advancedInTerm = -1;
  private String complaint = "";

  RollbackGuard(Replica replica) {
    this.replica = replica;
    witnesses = new Witnesses(replica);
    notes = new ProgressNotes(replica);
  }

  /** Forgets what it knew, as at a start. */
  void restart() {
    mark = null;
    markReached = false;
    reached = false;
    witnesses.restart();
    complaint = "";
    askedInTerm = -1;
    read();
  }

  /** If every other voter has restarted, they may have been rolled back while this one lagged. */
  void onPeerRestarted(String peer) {
    if (restartedPeers.add(peer)
        && restartedPeers.containsAll(replica.othersAmong(replica.membership().voters()))) {
      restart();
    }
  }

  void onLeaderKnown() {
    restartedPeers.clear();
  }

  /**
   * Appends are spared the look-up: a client finds each new leader with another kind of request.
   */
  void onRequest(Address client, LogMessage.Request request) {
    if (!(request instanceof LogMessage.Append)) {
      witnesses.summon(client);
    }
  }

  /** A witness that was paused or cut off may be heard late, and then stops a topic that serves. */
  public void onTestimony(Address client, List<Sighting> seen) {
    witnesses.onTestimony(client, seen);
    reached = reached && witnesses.against(baselineEpoch).isEmpty();
  }

  void tick() {
    witnesses.tick(!reached);
    if (ticksUntilReading > 0 && --ticksUntilReading == 0 && !markReached) {
      read();
    }
  }

  /** Runs each tick of a leader, whose notes raise the mark to its state or to its witnesses'. */
  void noteProgress(Leader leader) {
    if (reached) {
      notes.tick();
      return;
    }
    List<Sighting> proof =
        markReached && leader.established() ? witnesses.against(baselineEpoch) : beyondTheLog;
    ticksContradicted = proof.isEmpty() ? 0 : ticksContradicted + 1;
    if (!proof.isEmpty()) {
      notes.tick(() -> Witnesses.noteOf(proof));
    }
    if (ticksContradicted == TICKS_UNTIL_COMPLAINT) {
      complaint =
          "%s, such as region %d at epoch %d and entry %d%s"
              .formatted(
                  BEHIND_CLIENTS,
                  proof.getFirst().region(),
                  proof.getFirst().epoch(),
                  proof.getFirst().nextSequence() - 1,
                  wayOut(replica));
      LOG.error("topic {} serves nothing: {}", replica.log().topic(), complaint);
    }
  }

  /** Whether it could judge its state without the store, and so is fit to lead. */
  boolean informed() {
    return markReached || mark != null;
  }

  boolean reached() {
    return reached;
  }

  /** Judges a new leader's log by the state that it leads to, before anything is added to it. */
  boolean mayLog() {
    beyondTheLog = List.of();
    if (reached || !informed()) {
      return reached;
    }
    TopicState state = replica.log().projected();
    if (mark != null) {
      baselineEpoch = mark.baselineEpoch();
      Optional<String> proof = mark.proofAgainst(state);
      if (proof.isPresent()) {
        hold(proof.get());
        return false;
      }
    }
    beyondTheLog =
        witnesses.against(baselineEpoch).stream()
            .filter(seen -> seen.isAheadOf(state.region(seen.region())))
            .toList();
    return witnesses.allHeard() && beyondTheLog.isEmpty();
  }

  /** Judges a leader's state. Says whether it has just been found fit to serve. */
  boolean review(Leader leader) {
    if (reached) {
      return false;
    } else if (mark != null) {
      compareWith(mark, leader);
    }
    reached = markReached && witnesses.allHeard() && witnesses.against(baselineEpoch).isEmpty();
    if (reached) {
      ticksContradicted = 0;
      complaint = "";
    }
    return reached;
  }

  private void compareWith(HighWaterMark stored, Leader leader) {
    TopicState state = replica.log().state();
    Optional<Command.Advance> advance = stored.advance(state);
    Optional<String> proof = stored.proofAgainst(state);
    if (advance.isEmpty() && proof.isEmpty()) {
      mark = null;
      markReached = true;
      baselineEpoch = stored.baselineEpoch();
      complaint = "";
    } else if (leader.established()) {
      advance.ifPresentOrElse(command -> propose(leader, command), () -> hold(proof.orElseThrow()));
    }
  }

  private void propose(Leader leader, Command.Advance advance) {
    if (advancedInTerm != replica.log().term() && !leader.transferring()) {
      advancedInTerm = replica.log().term();
      LOG.info("topic {} goes on from the object store's manifests", replica.log().topic());
      leader.propose(advance);
    }
  }

  /** A listing taken while the topic ran may have missed a manifest, so it asks again first. */
  private void hold(String proof) {
    if (askedInTerm != replica.log().term()) {
      askedInTerm = replica.log().term();
      mark = null;
      read();
    } else if (ticksUntilReading == 0 && !reading) {
      ticksUntilReading = TICKS_BETWEEN_READS_WHILE_BLOCKED;
      int topic = replica.log().topic();
      complaint = BEHIND + ", which holds " + proof + wayOut(replica);
      LOG.error("topic {} serves nothing: {}", topic, complaint);
    }
  }

  /** What to do about a topic whose log is lost, or older than it should be. */
  static String wayOut(Replica replica) {
    return (". %s Or, to keep all that was flushed and give up the rest, stop the storage nodes,"
            + " controllers and gateways and run: skerry force-recovery --store STORE --topic %d"
            + " --survivors %s --accept-data-loss")
        .formatted(
            PUT_BACK, replica.log().topic(), String.join(",", replica.membership().members()));
  }

  private void read() {
    int number = ++readings;
    reading = true;
    ticksUntilReading = 0;
    NodeContext context = replica.host().context();
    int topic = replica.log().topic();
    boolean born = replica.stored() != null;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> HighWaterMark.read(context.store(), context.cluster(), topic, born),
            result -> {
              failing = false;
              if (number == readings) {
                reading = false;
                mark = markReached ? null : result;
              }
            },
            failure -> {
              if (!failing) {
                LOG.warn("topic {} cannot list its manifests: {}", topic, failure.toString());
              }
              failing = true;
              if (number == readings) {
                reading = false;
                ticksUntilReading = TICKS_AFTER_FAILURE;
              }
            });
  }

  /** Why a leader serves nothing yet. */
  String waiting() {
    return complaint.isEmpty()
        ? "comparing its log with the object store and its clients"
        : complaint;
  }
}
