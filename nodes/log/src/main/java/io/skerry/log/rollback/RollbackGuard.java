package io.skerry.log.rollback;

import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.log.raft.Guard;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.Command;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.LogMessage;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica from serving clients until it has seen its state reach the store's {@link
 * HighWaterMark}, and all that its {@link Witnesses} have seen. Each topic is judged alone.
 *
 * <p>Peers cannot tell that they were all rolled back together, but a rollback restarts them all.
 * So the mark is read once at each start and forced recovery, and neither elections nor flushes
 * wait for the store. A topic that is behind logs nothing and keeps its members, so the right disks
 * can still be put back.
 */
public final class RollbackGuard implements Guard {
  /** As {@link #BEHIND}, while only its clients have the proof. */
  public static final String BEHIND_CLIENTS = "its log is behind what its clients have seen";

  /** One of these two is in every complaint that only an operator can end. */
  public static final String PUT_BACK = "Put back the log nodes' latest directories.";

  public static final String DECIDE = "To decide, run: skerry unflushed --store STORE";

  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);

  /** A leader that has been replaced may be behind its clients too, but steps down sooner. */
  private static final int TICKS_UNTIL_COMPLAINT = 20;

  private final Replica replica;
  private final Witnesses witnesses;
  private final MarkReader mark;
  private final ProgressNotes notes;
  private final ProgressNotes checkpointNotes;
  private final BaselineAdvance baselineAdvance;
  private LossNotes losses;

  /** Those that have restarted since the topic last had a leader. */
  private final Set<String> restartedPeers = new HashSet<>();

  /** Whether the state has reached both the mark and the witnesses' sightings. */
  private boolean reached;

  /** What the witnesses have seen beyond the whole log of a leader that has logged nothing. */
  private Proof beyondTheLog = Proof.NONE;

  private int ticksContradicted;

  /** The term in which this replica led, and so changed nothing, when the mark was asked for. */
  private long askedInTerm = -1;

  private long advancedInTerm = -1;
  private String complaint = "";

  public RollbackGuard(Replica replica, Network.Channel<LogMessage> clients, MarkTurns turns) {
    this.replica = replica;
    witnesses = new Witnesses(replica, clients);
    mark = new MarkReader(replica, turns, witnesses::onCommitSeen);
    notes = ProgressNotes.ofEntries(replica);
    checkpointNotes = ProgressNotes.ofCheckpoints(replica);
    baselineAdvance = new BaselineAdvance(replica);
    losses = new LossNotes(replica);
  }

  @Override
  public void restart() {
    reached = false;
    witnesses.restart();
    complaint = "";
    askedInTerm = -1;
    mark.readAnew();
  }

  /** If every other voter has restarted, they may have been rolled back while this one lagged. */
  @Override
  public void onPeerRestarted(String peer) {
    if (restartedPeers.add(peer)
        && restartedPeers.containsAll(replica.othersAmong(replica.membership().voters()))) {
      restart();
    }
  }

  @Override
  public void onLeaderKnown() {
    restartedPeers.clear();
  }

  @Override
  public void onElected() {
    losses = new LossNotes(replica);
    notes.hurry();
  }

  /**
   * Appends are spared the look-up: a client finds each new leader with another kind of request.
   */
  public void onRequest(Address client, LogMessage.Request request) {
    if (!(request instanceof LogMessage.Append)) {
      witnesses.summon(client);
    }
  }

  /** A witness that was paused or cut off may be heard late, and then stops a topic that serves. */
  public void onTestimony(Address client, LogMessage.Testimony seen) {
    witnesses.onTestimony(client, seen);
    reached = reached && witnesses.against(mark.baselineEpoch()).isEmpty();
  }

  @Override
  public void tick() {
    witnesses.tick(!reached);
    mark.tick();
  }

  /** Runs each tick of a leader, whose notes raise the mark to its state or to its witnesses'. */
  @Override
  public void noteProgress(Leader leader) {
    if (reached) {
      checkpointNotes.tick();
      if (leader.established()) {
        notes.tick();
        losses.tick();
        proveProgressIfIdle(leader);
      }
      return;
    }
    Proof proof =
        mark.reached() && leader.established()
            ? witnesses.against(mark.baselineEpoch())
            : beyondTheLog;
    ticksContradicted = proof.isEmpty() ? 0 : ticksContradicted + 1;
    if (!proof.isEmpty()) {
      notes.tick(() -> proof);
    }
    if (ticksContradicted % MarkReader.TICKS_BETWEEN_READS == TICKS_UNTIL_COMPLAINT) {
      // Only the members in the store tell of a forced recovery.
      replica.host().directory().refresh();
      complaint = BEHIND_CLIENTS + ", such as " + proof.example() + wayOut();
      LOG.error("topic {} serves nothing: {}", replica.log().topic(), complaint);
    }
  }

  /**
   * Logs an empty entry for the next note to name. An idle topic's old disks would otherwise be as
   * good as its latest, and it would go on from them, so that the latest could not be put back.
   */
  private void proveProgressIfIdle(Leader leader) {
    if (notes.dueSoon()
        && notes.has(replica.log().last())
        && !leader.transferring()
        && replica.host().store().room().plenty()) {
      leader.propose(new Command.Noop());
    }
  }

  @Override
  public boolean informed() {
    return mark.informed();
  }

  /**
   * Any successor would repeat the reading that {@link #hold} asks for, so that one may be slow.
   */
  @Override
  public boolean lacksStore() {
    return !informed() && (mark.failing() || askedInTerm < 0);
  }

  @Override
  public boolean reached() {
    return reached;
  }

  @Override
  public boolean mayLog() {
    beyondTheLog = Proof.NONE;
    if (reached || !informed()) {
      return reached;
    }
    TopicState state = replica.log().projected();
    Optional<String> proof = mark.proofAgainst(state);
    if (proof.isPresent()) {
      hold(proof.get());
      return false;
    }
    beyondTheLog = witnesses.against(mark.baselineEpoch()).beyond(state);
    return witnesses.allHeard() && beyondTheLog.isEmpty();
  }

  @Override
  public boolean review(Leader leader) {
    if (reached) {
      return false;
    }
    mark.pending().ifPresent(stored -> compareWith(stored, leader));
    reached =
        mark.reached() && witnesses.allHeard() && witnesses.against(mark.baselineEpoch()).isEmpty();
    if (reached) {
      ticksContradicted = 0;
      complaint = "";
    }
    return reached;
  }

  private void compareWith(HighWaterMark stored, Leader leader) {
    TopicState state = replica.log().state();
    boolean belowBaseline = stored.isBelowBaseline(state);
    Optional<String> proof = stored.proofAgainst(state);
    if (!belowBaseline && proof.isEmpty()) {
      mark.onReached();
      complaint = "";
    } else if (leader.established() && !belowBaseline) {
      hold(proof.orElseThrow());
    } else if (leader.established()
        && advancedInTerm != replica.log().term()
        && !leader.transferring()) {
      baselineAdvance.prepare(stored, state).ifPresent(advance -> propose(leader, advance));
      complaint = baselineAdvance.complaint();
    }
  }

  private void propose(Leader leader, Command.Advance advance) {
    advancedInTerm = replica.log().term();
    LOG.info("topic {} goes on from the object store's manifests", replica.log().topic());
    leader.propose(advance);
  }

  /** A listing taken while the topic ran may have missed a manifest, so it asks again first. */
  private void hold(String proof) {
    if (askedInTerm != replica.log().term()) {
      askedInTerm = replica.log().term();
      mark.readAnew();
    } else if (mark.readAgainLater()) {
      replica.host().directory().refresh();
      int topic = replica.log().topic();
      complaint = BEHIND + ", which holds " + proof + wayOut();
      LOG.error("topic {} serves nothing: {}", topic, complaint);
    }
  }

  @Override
  public String wayOut() {
    return (". %s If it last served from other directories, skerry unflushed exports their writes."
            + " To keep all that was flushed and give up the rest, stop the storage nodes,"
            + " controllers and gateways and run: skerry force-recovery --store STORE --topic %d"
            + " --survivors %s --accept-data-loss")
        .formatted(
            PUT_BACK, replica.log().topic(), String.join(",", replica.membership().members()));
  }

  /** Why a leader serves nothing yet. */
  @Override
  public String waiting() {
    return complaint.isEmpty()
        ? "comparing its log with the object store and its clients"
        : complaint;
  }
}
