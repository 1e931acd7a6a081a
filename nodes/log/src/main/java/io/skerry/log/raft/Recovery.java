package io.skerry.log.raft;

import io.skerry.base.Invariant;
import io.skerry.log.members.Directory;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Position;
import io.skerry.log.store.Remnants;
import io.skerry.log.store.TopicLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The phase in which every replica starts, since its disk may be old.
 *
 * <p>Its witnesses are the other voters in the object store. Every vote or acknowledgement of an
 * earlier run that still matters went to one of them, and at most one disk among them all is bad.
 * So once each has answered a fresh nonce, the highest term bounds its old votes, the best log
 * holds all that it helped to commit, and no leader still counts its old acknowledgements. It takes
 * on that term and that log, durably, before it votes or acknowledges. A learner has no witnesses.
 *
 * <p>Nor has a founder of an added topic that has been running since before the birth. No run votes
 * or acknowledges until it has read of the birth, so its earlier runs have promised nothing.
 *
 * <p>Nor has a replica whose log is {@linkplain TopicLog#trusted trusted}. It has forgotten nothing
 * but whom it voted for, so it abstains in its term and goes on as in plain Raft.
 *
 * <p>A witness whose disk an operator has said to be lost counts as it would on an empty one.
 */
final class Recovery implements Phase {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private static final int TICKS_PER_REFRESH = 10;
  private static final int TICKS_PER_COMPLAINT = 100;

  /** How long an added topic waits for its third founder. */
  private static final int TICKS_UNTIL_BORN_AS_PAIR = 50;

  private final Replica replica;
  private final TopicLog log;
  private final long nonce;
  private final @Nullable StoredMembership stored;
  private final List<String> witnesses;
  private final Map<String, PeerMessage.RecoveryResponse> responses = new TreeMap<>();
  private final Set<String> lost = new TreeSet<>();
  private @Nullable Adoption adoption;
  private boolean adopted;

  /** Whether it adopts a log only to join its remnant to it. */
  private boolean salvagesNext;

  private String obstacle = "";
  private int ticks;

  Recovery(Replica replica) {
    this(replica, false);
  }

  private Recovery(Replica replica, boolean promisedNothing) {
    this.replica = replica;
    log = replica.log();
    nonce = replica.random().nextLong();
    stored = replica.stored();
    List<String> all = replica.host().directory().membership(log.topic()).voters();
    if (stored == null || stored.forced()) {
      log.setTrusted(false);
    }
    witnesses =
        all.contains(replica.id()) && !promisedNothing && !log.trusted()
            ? replica.othersAmong(all)
            : List.of();
  }

  /** For a replica whose last reading of the store had the topic as yet to be born. */
  static Recovery afterBirth(Replica replica) {
    return new Recovery(replica, replica.storedVersion() == 1 && isUnusedAddedTopic(replica));
  }

  private static boolean isUnusedAddedTopic(Replica replica) {
    TopicLog log = replica.log();
    return log.topic() >= replica.host().context().cluster().topics()
        && log.whole()
        && log.lastIndex() == 0;
  }

  @Override
  public void enter() {
    replica.salvage().abandon();
    if (stored == null) {
      log.markWhole();
    } else {
      log.raiseTerm(stored.term());
    }
    ask();
    decide();
  }

  @Override
  public void tick() {
    if (++ticks % TICKS_PER_REFRESH == 0) {
      replica.host().directory().refreshWithLostDisks();
    }
    if (ticks % TICKS_PER_COMPLAINT == TICKS_PER_COMPLAINT / 2) {
      LOG.warn("topic {} is {}{}", log.topic(), waiting(), advice());
    }
    replica.salvage().tick();
    if (adoption != null) {
      adoption.tick();
      proceed();
    } else if (adopted) {
      proceed();
    } else {
      ask();
      decide();
      if (stored == null && ticks >= TICKS_UNTIL_BORN_AS_PAIR) {
        giveBirthAsPair();
      }
    }
  }

  /** With topic 0 stopped, the node's own log may be all that an operator has. */
  private String advice() {
    return stored != null && !stored.forced() && silent().size() == 1 && lost.isEmpty()
        ? ". If that node's disk is gone for good, run: skerry lost-disk " + silent().getFirst()
        : "";
  }

  @Override
  public boolean outOfRoom() {
    return adoption != null && adoption.outOfRoom();
  }

  @Override
  public List<String> sources() {
    if (adoption != null) {
      return List.of(adoption.source());
    }
    return adopted ? witnesses : List.of();
  }

  private void ask() {
    witnesses.forEach(witness -> replica.send(witness, new PeerMessage.RecoveryRequest(nonce)));
  }

  @Override
  public void onMessage(String from, PeerMessage message) {
    if (adoption != null) {
      adoption.onMessage(from, message);
      proceed();
    } else if (adopted
        && message instanceof PeerMessage.InstallSnapshot install
        && witnesses.contains(from)) {
      log.learnFrom(install.snapshot());
    } else if (!adopted
        && message instanceof PeerMessage.RecoveryResponse response
        && response.nonce() == nonce
        && witnesses.contains(from)) {
      if (response.storedVersion() > (stored == null ? 0 : stored.version())) {
        replica.host().directory().refresh();
      } else {
        responses.put(from, response);
        decide();
      }
    }
  }

  private void decide() {
    Salvage salvage = replica.salvage();
    lost.clear();
    if (stored != null && !stored.forced()) {
      lost.addAll(silent());
      lost.retainAll(replica.host().directory().lostDisks());
    }
    if (!lost.containsAll(silent()) || salvage.copying()) {
      return;
    }
    salvage.finish(
        responses.values().stream().mapToLong(PeerMessage.RecoveryResponse::term).max().orElse(0));
    List<String> blank = new ArrayList<>(log.whole() ? List.of() : List.of(replica.id()));
    blank.addAll(lost);
    String source = replica.id();
    Position best = log.last();
    for (Map.Entry<String, PeerMessage.RecoveryResponse> peer : responses.entrySet()) {
      if (!peer.getValue().whole()) {
        blank.add(peer.getKey());
      }
      if (best.isBefore(peer.getValue().last())) {
        source = peer.getKey();
        best = peer.getValue().last();
      }
    }
    Optional<Fork> fork = fork();
    Optional<String> holder = salvage.holder(responses, best);
    if (stored == null) {
      giveBirth(blank);
    } else if (blank.size() > 1 && !stored.forced()) {
      obstacle =
          "the disks of "
              + String.join(" and ", blank)
              + " are empty or damaged"
              + replica.guard().wayOut();
    } else if (fork.isPresent()) {
      resolve(fork.get(), stored.forced());
    } else if (!witnesses.isEmpty() && best.isBefore(stored.committed())) {
      obstacle =
          Guard.BEHIND
              + ", which holds a later change of members than any replica's disk"
              + replica.guard().wayOut();
    } else if (stored.forced()
        && (replica.backfill().fetchesAhead() || !replica.host().store().cuts().proceed(log))) {
      obstacle = "giving up entries that it fetched ahead of its log";
    } else if (stored.forced() && holder.isPresent()) {
      awaitSalvage(holder.get(), source);
    } else {
      adopt(source);
    }
  }

  private void awaitSalvage(String holder, String source) {
    obstacle = holder + " has yet to copy the entries behind the damage in its journal";
    replica.onSameHistory();
    if (holder.equals(replica.id()) && source.equals(holder)) {
      replica.salvage().begin(responses);
    } else if (holder.equals(replica.id())) {
      salvagesNext = true;
      adopt(source);
    }
  }

  private List<String> silent() {
    return witnesses.stream().filter(id -> !responses.containsKey(id)).toList();
  }

  private Optional<Fork> fork() {
    Map<String, Outline> logs = new TreeMap<>(Map.of(replica.id(), Outline.of(log)));
    responses.forEach((id, response) -> logs.put(id, response.outline().orElseThrow()));
    return Fork.among(logs);
  }

  /** Each loser sees the same fork and gives way by itself. Nobody goes on until all have. */
  private void resolve(Fork fork, boolean forced) {
    obstacle = "another history is on the disk of " + String.join(" and ", fork.losers());
    if (fork.contested() && !forced) {
      obstacle += ", and each has writes that the other lacks" + replica.guard().wayOut();
    } else if (fork.losers().contains(replica.id())) {
      replica.giveWay();
    } else {
      obstacle += ". If this lasts, restart the log nodes together";
    }
  }

  /** Birth is stored once every voter has synced a record, so a later blank disk is a loss. */
  private void giveBirth(List<String> blank) {
    obstacle = "the topic's birth is not yet in the object store";
    if (blank.isEmpty()) {
      Directory directory = replica.host().directory();
      directory.publish(log.topic(), StoredMembership.birth(directory.founding(log.topic())));
    }
  }

  /**
   * Starts an added topic with a silent founder as its learner, where it would be had it fallen
   * silent later. Nothing is logged before a birth, and the store takes only one.
   */
  private void giveBirthAsPair() {
    List<String> synced = witnesses.stream().filter(this::isReadyForBirth).toList();
    if (synced.size() == 1 && isUnusedAddedTopic(replica)) {
      Directory directory = replica.host().directory();
      String silent = witnesses.stream().filter(id -> !synced.contains(id)).findAny().orElseThrow();
      directory.publish(
          log.topic(), StoredMembership.birth(directory.founding(log.topic()).bornWithout(silent)));
    }
  }

  private boolean isReadyForBirth(String founder) {
    PeerMessage.RecoveryResponse response = responses.get(founder);
    return response != null && response.whole() && response.last().index() == 0;
  }

  private void adopt(String source) {
    if (replica.host().directory().membership(log.topic()).voters().contains(replica.id())) {
      replica.onSameHistory();
    }
    responses.values().forEach(response -> log.raiseTerm(response.term()));
    PeerMessage.RecoveryResponse best = responses.get(source);
    if (best == null) {
      adopted = true;
    } else {
      adoption = new Adoption(replica, source, best);
    }
    proceed();
  }

  void onCommittedBySnapshot() {
    if (adoption != null) {
      adoption.restartFromCommitted();
      proceed();
    }
  }

  @Override
  public void onDurable() {
    proceed();
  }

  private void proceed() {
    if (adoption != null && (adoption.failed() || (salvagesNext && adoption.done()))) {
      Recovery next = new Recovery(replica);
      next.ticks = ticks;
      replica.become(next);
      return;
    }
    if (adoption != null && adoption.done()) {
      adoption = null;
      adopted = true;
    }
    boolean forced = stored != null && stored.forced();
    if (adopted && ((log.whole() && !forced) || replica.salvage().keepCommitted(forced))) {
      log.markWhole();
      if (log.whole() && log.termDurable() && log.durableIndex() == log.lastIndex()) {
        LOG.info("topic {} has recovered, at {} in term {}", log.topic(), log.last(), log.term());
        Invariant.check(
            responses.values().stream().allMatch(witness -> witness.term() <= log.term()),
            "a recovery ends in the highest term that it heard of");
        Remnants.discard(replica.host().context(), log);
        replica.abstain();
        replica.become(Follower.recovered(replica));
      }
    }
  }

  @Override
  public String waiting() {
    if (adopted) {
      return "recovering: syncing its log";
    }
    if (adoption != null) {
      return "recovering: copying the log of " + adoption.source();
    }
    List<String> silent = silent().stream().filter(id -> !lost.contains(id)).toList();
    return "recovering: "
        + (silent.isEmpty() ? obstacle : "no answer from " + String.join(" and ", silent));
  }
}
