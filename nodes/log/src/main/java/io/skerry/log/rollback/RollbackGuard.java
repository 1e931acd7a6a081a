package io.skerry.log.rollback;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Guard;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.raft.Recovery;
import io.skerry.log.raft.Replica;
import io.skerry.log.rollback.Neighbours.Standing;
import io.skerry.log.state.Command;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.Position;
import io.skerry.log.state.TopicState;
import io.skerry.log.state.WitnessedCommits;
import io.skerry.logclient.LogMessage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica from serving clients until it has seen its state reach the store's {@link
 * HighWaterMark}, and all that its {@link Witnesses} have seen, and while its {@link Neighbours} or
 * the {@link OtherTopics} show its disks to be old.
 *
 * <p>Peers cannot tell that they were all rolled back together, but a rollback restarts them all.
 * So the mark is read once at each start and forced recovery, and neither elections nor flushes
 * wait for the store. A topic that is behind logs nothing and keeps its members, so the right disks
 * can still be put back.
 */
public final class RollbackGuard implements Guard {
  /** How a replica's {@code waiting} starts while its topic is blocked. */
  public static final String BEHIND = "its log is behind the object store";

  /** The same, while only its clients have the proof. */
  public static final String BEHIND_CLIENTS = "its log is behind what its clients have seen";

  /** The same, while another topic has it. */
  public static final String OLD_DISKS = "its log is on disks that are too old for topic ";

  /** One of these two is in every complaint that only an operator can end. */
  public static final String PUT_BACK = "Put back the log nodes' latest directories.";

  public static final String DECIDE = "To decide, run: skerry unflushed --store STORE";

  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);
  private static final int TICKS_AFTER_FAILURE = 5;
  private static final int TICKS_BETWEEN_READS_WHILE_BLOCKED = 100;

  /** A leader that has been replaced may be behind its clients too, but steps down sooner. */
  private static final int TICKS_UNTIL_COMPLAINT = 20;

  private record Reading(HighWaterMark mark, List<Position> witnessed) {}

  private final Replica replica;
  private final Witnesses witnesses;
  private final Neighbours neighbours;
  private final ProgressNotes notes;
  private final ProgressNotes checkpointNotes;
  private final BaselineAdvance baselineAdvance;
  private LossNotes losses;
  private OtherTopics others;

  /** Those that have restarted since the topic last had a leader. */
  private final Set<String> restartedPeers = new HashSet<>();

  /** Null until it is read, and again once it is {@link #markReached}. */
  private @Nullable HighWaterMark mark;

  private boolean markReached;
  private long baselineEpoch;

  /** Whether the state has reached both the mark and the witnesses' sightings. */
  private boolean reached;

  /** What the witnesses have seen beyond the whole log of a leader that has logged nothing. */
  private Proof beyondTheLog = Proof.NONE;

  /** Whether the topic has been seen to serve since the start, so that its disks passed. */
  private boolean inService;

  /** As judged in this tick, if a neighbour has asked. */
  private @Nullable Standing standing;

  private int ticksContradicted;

  /** Counts the readings begun, so that only the last one is used. */
  private int readings;

  private boolean reading;
  private int ticksUntilReading;
  private boolean failing;

  /** Whether the last failure was not the store's, so that waiting would not help. */
  private boolean markMalformed;

  /** The term in which this replica led, and so changed nothing, when the mark was asked for. */
  private long askedInTerm = -1;

  private long advancedInTerm = -1;
  private String complaint = "";

  /** {@code guards} gives those of all the replicas on the node. */
  public RollbackGuard(
      Replica replica,
      Network.Channel<LogMessage> clients,
      Supplier<Stream<RollbackGuard>> guards) {
    this.replica = replica;
    witnesses = new Witnesses(replica, clients);
    neighbours = new Neighbours(replica, guards);
    others = new OtherTopics(replica);
    notes = ProgressNotes.ofEntries(replica);
    checkpointNotes = ProgressNotes.ofCheckpoints(replica);
    baselineAdvance = new BaselineAdvance(replica);
    losses = new LossNotes(replica);
  }

  Replica replica() {
    return replica;
  }

  @Override
  public void restart() {
    mark = null;
    markReached = false;
    reached = false;
    inService = false;
    standing = null;
    witnesses.restart();
    neighbours.restart();
    others = new OtherTopics(replica);
    complaint = "";
    askedInTerm = -1;
    read();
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
  public void onStandings(String from, PeerMessage.Standings standings) {
    others.onStandings(from, standings);
  }

  @Override
  public void onElected() {
    losses = new LossNotes(replica);
  }

  @Override
  public void onInService() {
    inService = true;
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
    reached = reached && witnesses.against(baselineEpoch).isEmpty();
  }

  @Override
  public void tick() {
    standing = null;
    neighbours.tick();
    if (heedsNeighbours()) {
      others.tick();
    }
    witnesses.tick(!reached);
    if (ticksUntilReading > 0 && --ticksUntilReading == 0 && !markReached) {
      read();
    }
  }

  /** Runs each tick of a leader, whose notes raise the mark to its state or to its witnesses'. */
  @Override
  public void noteProgress(Leader leader) {
    if (reached) {
      notes.tick();
      checkpointNotes.tick();
      if (leader.established()) {
        losses.tick();
      }
      return;
    }
    Proof proof =
        markReached && leader.established() ? witnesses.against(baselineEpoch) : beyondTheLog;
    Optional<String> neighbour =
        proof.isEmpty() && heedsNeighbours() && standing() != Standing.BEHIND
            ? complaintOfAnother()
            : Optional.empty();
    ticksContradicted = proof.isEmpty() && neighbour.isEmpty() ? 0 : ticksContradicted + 1;
    if (!proof.isEmpty()) {
      notes.tick(() -> proof);
    }
    if (ticksContradicted % TICKS_BETWEEN_READS_WHILE_BLOCKED == TICKS_UNTIL_COMPLAINT) {
      // Only the members in the store tell of a forced recovery.
      replica.host().directory().refresh();
      complaint =
          neighbour.orElseGet(() -> BEHIND_CLIENTS + ", such as " + proof.example() + wayOut());
      LOG.error("topic {} serves nothing: {}", replica.log().topic(), complaint);
    }
  }

  /** Only that topic's own nodes can tell a rollback from one old disk beside a late node. */
  private String complaintOfTopic(int topic) {
    List<String> nodes = replica.host().directory().membership(topic).voters();
    return ("it waits for topic %d, whose disks seem old, since its own may be as old. Start each"
            + " of that topic's nodes: %s. If this lasts once they all run, their logs say what"
            + " to do. If it last served from other directories, skerry unflushed exports their"
            + " writes")
        .formatted(topic, String.join(", ", nodes));
  }

  private Optional<String> complaintOfAnother() {
    return neighbours
        .with(Standing.BEHIND)
        .map(other -> OLD_DISKS + other.log().topic() + wayOut(other))
        .or(() -> others.rolledBack().map(this::complaintOfTopic));
  }

  @Override
  public boolean informed() {
    return markReached || mark != null;
  }

  /**
   * Any successor would repeat the reading that {@link #hold} asks for, so that one may be slow.
   */
  @Override
  public boolean lacksStore() {
    return !informed() && (failing || askedInTerm < 0);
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
    if (mark != null) {
      Optional<String> proof = mark.proofAgainst(state);
      if (proof.isPresent()) {
        hold(proof.get());
        return false;
      }
    }
    beyondTheLog = witnesses.against(baselineEpoch).beyond(state);
    return witnesses.allHeard() && beyondTheLog.isEmpty() && neighboursAllow();
  }

  private boolean neighboursAllow() {
    return !heedsNeighbours() || (others.allow() && neighbours.allow());
  }

  /** An operator who forces a topic has accepted its disks. */
  private boolean heedsNeighbours() {
    StoredMembership stored = replica.stored();
    return !inService && stored != null && !stored.forced();
  }

  /**
   * A voter that has recovered holds the best log that its topic has, so it can judge the disks
   * without leading. If it merely lags, the leader's entries soon clear it.
   */
  Standing standing() {
    if (standing == null) {
      standing = heedsNeighbours() ? judge() : Standing.SOUND;
    }
    return standing;
  }

  public boolean sound() {
    return standing() == Standing.SOUND;
  }

  /** Whether the disks have gone back, as opposed to being lost. */
  public boolean rolledBack() {
    return standing() == Standing.BEHIND
        && !(replica.phase() instanceof Recovery recovery && recovery.disksLost());
  }

  /** Whether it awaits another voter, and its own disk lacks what was committed. */
  public boolean behindHere() {
    return standing() == Standing.PENDING
        && replica.log().whole()
        && mark != null
        && mark.proofAgainst(replica.log().projected()).isPresent();
  }

  private Standing judge() {
    if (replica.phase() instanceof Recovery recovery) {
      if (recovery.awaitsWitness()) {
        return Standing.PENDING;
      }
      return recovery.disksTooOld() ? Standing.BEHIND : Standing.UNKNOWN;
    } else if (!informed()) {
      return markMalformed ? Standing.UNKNOWN : Standing.PENDING;
    }
    TopicState state = replica.log().projected();
    if (mark != null && mark.proofAgainst(state).isPresent()) {
      if (ticksUntilReading == 0 && !reading && !(replica.phase() instanceof Leader)) {
        ticksUntilReading = TICKS_BETWEEN_READS_WHILE_BLOCKED;
      }
      return Standing.BEHIND;
    } else if (!witnesses.against(baselineEpoch).beyond(state).isEmpty()) {
      return Standing.BEHIND;
    }
    return witnesses.allHeard() ? Standing.SOUND : Standing.UNKNOWN;
  }

  @Override
  public boolean review(Leader leader) {
    if (reached) {
      return false;
    } else if (mark != null) {
      compareWith(mark, leader);
    }
    reached =
        markReached
            && witnesses.allHeard()
            && witnesses.against(baselineEpoch).isEmpty()
            && neighboursAllow();
    if (reached) {
      inService = true;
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
      mark = null;
      markReached = true;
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
      mark = null;
      read();
    } else if (ticksUntilReading == 0 && !reading) {
      ticksUntilReading = TICKS_BETWEEN_READS_WHILE_BLOCKED;
      int topic = replica.log().topic();
      complaint = BEHIND + ", which holds " + proof + wayOut();
      LOG.error("topic {} serves nothing: {}", topic, complaint);
    }
  }

  @Override
  public String wayOut() {
    return wayOut(replica);
  }

  private static String wayOut(Replica replica) {
    return (". %s If it last served from other directories, skerry unflushed exports their writes."
            + " To keep all that was flushed and give up the rest, stop the storage nodes,"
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
            () ->
                new Reading(
                    HighWaterMark.read(context.store(), context.cluster(), topic, born),
                    born ? WitnessedCommits.load(context.store(), topic) : List.of()),
            result -> {
              failing = false;
              if (number == readings) {
                reading = false;
                onRead(result);
              }
            },
            failure -> {
              if (!failing) {
                LOG.warn("topic {} cannot list its manifests: {}", topic, failure.toString());
              }
              failing = true;
              markMalformed = !(failure instanceof IOException);
              if (number == readings) {
                reading = false;
                ticksUntilReading = TICKS_AFTER_FAILURE;
              }
            });
  }

  private void onRead(Reading result) {
    if (!markReached) {
      mark = result.mark;
      baselineEpoch = result.mark.baselineEpoch();
      result.witnessed.forEach(witnesses::onCommitSeen);
    }
  }

  /** Why a leader serves nothing yet. */
  @Override
  public String waiting() {
    if (!complaint.isEmpty()) {
      return complaint;
    }
    return neighbours
        .with(Standing.PENDING)
        .filter(_ -> heedsNeighbours())
        .map(other -> "waiting for topic " + other.log().topic() + " to check the same disks")
        .orElse("comparing its log with the object store and its clients");
  }
}
