package io.skerry.log.service;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.Replica;
import io.skerry.log.raft.Service;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.TopicState;
import io.skerry.log.store.DiskReport;
import io.skerry.log.store.DiskSpace;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.CommitPoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.RegionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's dealings with clients: what they asked, and the answers that it owes. */
final class Requests implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(Requests.class);
  private static final int MAX_CONFIRMS = 1 << 14;
  private static final int TICKS_PER_PRESSURE = 2;

  /** Pressure stops admission for about a second, so one large burst must not cause it. */
  private static final int TICKS_BEHIND_UNTIL_PRESSURE = 5;

  private record Asked(Address client, LogMessage.Request request) {}

  /** The answers that are due when an entry is committed. */
  private record Promise(long index, List<Asked> askers) {}

  /** An answer that is due when a round, begun after the request came, has been confirmed. */
  private record Confirmation(long round, Address client, LogMessage.Confirm request) {}

  private final Topic topic;
  private final Clients clients;
  private final Leader leader;
  private final TopicLog log;
  private final Host host;
  private final RegionReads reads;
  private final LargeAppends large;
  private final Headroom headroom;
  private final Set<Address> greeted = new HashSet<>();
  private final BatchedAppends batched = new BatchedAppends();
  private final ArrayDeque<Promise> promises = new ArrayDeque<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  /** The clients whose requests a hand-over has dropped, each with the id of one. */
  private final Map<Address, Long> turnedAway = new LinkedHashMap<>();

  /** The appends of this turn. They become one entry, since each record is judged alone anyway. */
  private final List<Asked> gathered = new ArrayList<>();

  /** The clients whose appends were dropped because too much was uncommitted. */
  private final Set<Address> overflowed = new LinkedHashSet<>();

  private int gatheredBytes;
  private boolean roundScheduled;
  private boolean abandoned;
  private long ticks;
  private int ticksBehind;

  Requests(Topic topic, Leader leader) {
    this.topic = topic;
    this.leader = leader;
    clients = topic.clients();
    Replica replica = topic.replica();
    log = replica.log();
    host = replica.host();
    reads = new RegionReads(replica, leader, clients);
    large = new LargeAppends(replica, this, clients);
    headroom = new Headroom(replica, leader, clients);
  }

  /** Tells the regions' owners who leads. */
  @Override
  public void onLeading() {
    for (Address owner : log.state().ownerAddresses()) {
      if (greeted.add(owner)) {
        clients.send(owner, new LogMessage.Leading(log.topic()));
      }
    }
  }

  @Override
  public void onOpen() {
    greeted.clear();
    onLeading();
  }

  @Override
  public void onRelease() {
    proposeBatched();
  }

  /** Past a limit a request is dropped, and its client sends it again. */
  void onRequest(Address client, LogMessage.Request request) {
    switch (request) {
      case LogMessage.Append append -> {
        if (large.mustWait(append.records().length())) {
          large.holdOff(client, append.records().length());
        } else if (uncommitted() >= host.settings().tailBytes()) {
          overflowed.add(client);
        } else if (!host.store().overcommitted() && wellFormed(client, append.records())) {
          onAppend(client, append);
        }
      }
      case LogMessage.Claim claim ->
          propose(
              client,
              request,
              new Command.Claim(claim.region(), claim.expectedEpoch(), claim.owner()));
      case LogMessage.Publish publish ->
          propose(
              client,
              request,
              new Command.Publish(publish.region(), publish.epoch(), publish.checkpoint()));
      case LogMessage.Confirm confirm -> {
        if (confirmations.size() < MAX_CONFIRMS) {
          confirmations.addLast(new Confirmation(leader.round() + 1, client, confirm));
          scheduleRound();
        }
      }
      case LogMessage.Read read -> reads.onRead(client, read);
    }
  }

  private void onAppend(Address client, LogMessage.Append append) {
    int bytes = append.records().length();
    Command alone = new Command.Records(append.records());
    if (disksCanTake(bytes)) {
      gather(client, append);
    } else if (DiskSpace.mayUseReserve(alone, host.context().cluster())
        && bytes <= host.store().room().forBlockingAppends()) {
      propose(client, append, alone);
    } else if (log.state().hasStored(append.records())) {
      // Their regions flush them only once they hear, and the answer needs a commit point.
      propose(client, append, new Command.Noop());
    }
  }

  /** Takes this topic's share of a batch, to be logged with the others at the next release. */
  void onStretch(Stretch stretch, byte[] source, int offset) {
    if (large.mustWait(stretch.bytes())) {
      stretch.batch().fail();
      return;
    }
    batched.gather(stretch, source, offset);
    if (batched.bytes() >= host.settings().pageBytes() / 16) {
      proposeBatched();
    }
  }

  /** Whatever needs care is left to single appends. */
  private void proposeBatched() {
    if (batched.bytes() == 0) {
      return;
    }
    if (mayPropose()
        && uncommitted() < host.settings().tailBytes()
        && !host.store().overcommitted()
        && leader.quorumHasPlenty()
        && disksCanTake(batched.bytes())) {
      leader.propose(new Command.Records(batched.propose(log.lastIndex() + 1)));
    } else {
      batched.decline();
    }
  }

  private boolean mayPropose() {
    return !leader.transferring() && !host.store().backlogged();
  }

  private boolean disksCanTake(int bytes) {
    long backlog = uncommitted();
    DiskSpace room = backlog == 0 ? host.store().exactRoom() : host.store().room();
    DiskReport quorum = new DiskReport(leader.spareBytesOnQuorum(), leader.quorumHasPlenty());
    return room.leaderMayLog(
        bytes,
        backlog,
        new DiskSpace.Members(quorum, leader.leastSpareBytes(), host.store().topics().size()));
  }

  /** Checked before it is logged, since every replica would stop at a frame that it cannot read. */
  private boolean wellFormed(Address client, Slice records) {
    try {
      AppendRecords cursor = new AppendRecords();
      cursor.reset(records);
      while (cursor.nextChecked()) {}
      return true;
    } catch (MalformedException e) {
      LOG.warn("dropping a malformed append from {}: {}", client, e.getMessage());
      return false;
    }
  }

  /** Gives the clients that wait for the entries up to an index, some of them more than once. */
  void forEachClientUpTo(long index, Consumer<Address> action) {
    promises.stream()
        .takeWhile(promise -> promise.index <= index)
        .forEach(promise -> promise.askers.forEach(asked -> action.accept(asked.client)));
    batched.forEachClientUpTo(index, action);
  }

  @Override
  public long uncommitted() {
    return log.weightBetween(log.committed(), log.lastIndex()) + gatheredBytes;
  }

  private void gather(Address client, LogMessage.Append append) {
    if (gathered.isEmpty()) {
      host.context().loop().atTurnEnd(this::proposeGathered);
    }
    gathered.add(new Asked(client, append));
    gatheredBytes += append.records().length();
    if (gatheredBytes >= host.settings().pageBytes() / 16) {
      proposeGathered();
    }
  }

  private void proposeGathered() {
    if (gathered.isEmpty() || abandoned) {
      return;
    }
    Slice records = recordsOf(gathered.getFirst());
    // An entry must not keep alive a message that is much larger than its own weight.
    if (gathered.size() > 1 || 2 * gatheredBytes < records.array().length) {
      ByteWriter all = new ByteWriter(gatheredBytes);
      gathered.forEach(asked -> all.write(recordsOf(asked)));
      records = all.slice();
    }
    List<Asked> askers = List.copyOf(gathered);
    gathered.clear();
    gatheredBytes = 0;
    propose(askers, new Command.Records(records));
  }

  private static Slice recordsOf(Asked asked) {
    return ((LogMessage.Append) asked.request).records();
  }

  private void propose(Address client, LogMessage.Request request, Command command) {
    proposeBatched();
    proposeGathered();
    propose(List.of(new Asked(client, request)), command);
  }

  private void propose(List<Asked> askers, Command command) {
    if (leader.transferring()) {
      askers.forEach(asked -> turnedAway.put(asked.client, asked.request.id()));
    } else if (mayPropose() && uncommitted() < 2L * host.settings().tailBytes()) {
      promises.addLast(new Promise(leader.propose(command), askers));
    }
  }

  @Override
  public void onApplied(Entry entry, TopicState.Verdict verdict) {
    if (verdict.fenced() > 0) {
      topic.fenced().add(verdict.fenced());
    }
    if (entry.command() instanceof Command.Configure) {
      host.onChange().run();
    }
    CommitPoint point = new CommitPoint(log.topic(), entry.term(), log.committed());
    batched.onApplied(
        point, verdict.refused(), log.state(), leader.quorumHasPlenty() ? -1 : log.topic());
    Promise promise = promises.peekFirst();
    if (promise == null || promise.index != log.committed()) {
      return;
    }
    promises.removeFirst();
    for (Asked asked : promise.askers) {
      if (asked.request instanceof LogMessage.Claim) {
        headroom.tell(asked.client);
      }
      answer(asked.client, replyTo(asked, entry, point, verdict));
    }
    if (!overflowed.isEmpty() && uncommitted() == 0) {
      // This has them send again now, and not when their patience ends.
      overflowed.forEach(client -> clients.send(client, new LogMessage.Leading(log.topic())));
      overflowed.clear();
    }
  }

  private LogMessage.Reply replyTo(
      Asked asked, Entry entry, CommitPoint point, TopicState.Verdict verdict) {
    long id = asked.request.id();
    TopicState state = log.state();
    return switch (entry.command()) {
      case Command.Claim claim ->
          new LogMessage.State(log.topic(), id, state.region(claim.region()));
      case Command.Publish publish ->
          new LogMessage.State(log.topic(), id, state.region(publish.region()));
      default ->
          new LogMessage.Appended(
              log.topic(),
              id,
              refusals(asked, verdict),
              leader.quorumHasPlenty(),
              anyStored(asked, verdict) ? List.of(point) : List.of());
    };
  }

  /** A log that has only refused a write has lost nothing if its disks are replaced. */
  private boolean anyStored(Asked asked, TopicState.Verdict verdict) {
    AppendRecords cursor = new AppendRecords();
    for (cursor.reset(recordsOf(asked)); cursor.next(); ) {
      if (!verdict.refused().contains(cursor.region())) {
        return true;
      }
    }
    return false;
  }

  /** A client sends more once it is answered, so it is told of full disks first. */
  private void answer(Address client, LogMessage.Reply reply) {
    if (!leader.quorumHasPlenty()) {
      clients.send(client, new LogMessage.Pressure(log.topic()));
    }
    clients.send(client, reply);
  }

  private List<LogMessage.Refusal> refusals(Asked asked, TopicState.Verdict verdict) {
    if (verdict.refused().isEmpty()) {
      return List.of();
    }
    // An entry may hold the appends of every client.
    Set<Integer> own = new TreeSet<>();
    AppendRecords cursor = new AppendRecords();
    for (cursor.reset(recordsOf(asked)); cursor.next(); ) {
      own.add(cursor.region());
    }
    return own.stream()
        .filter(verdict.refused()::contains)
        .map(region -> new LogMessage.Refusal(region, log.state().region(region)))
        .toList();
  }

  @Override
  public void onCommitted() {
    reads.answerWaiting();
    headroom.review();
  }

  /** One round runs at a time, and serves all the requests that came before it began. */
  private void scheduleRound() {
    if (roundScheduled || leader.confirmedRound() < leader.round()) {
      return;
    }
    roundScheduled = true;
    host.context()
        .loop()
        .atTurnEnd(
            () -> {
              roundScheduled = false;
              if (!abandoned) {
                leader.beginRound();
                onAnswered();
              }
            });
  }

  @Override
  public void onAnswered() {
    if (confirmations.isEmpty() || !leader.established()) {
      return;
    }
    long confirmed = leader.confirmedRound();
    while (!confirmations.isEmpty() && confirmations.getFirst().round <= confirmed) {
      Confirmation due = confirmations.removeFirst();
      int[] regions = due.request.regions();
      long[] epochs = new long[regions.length];
      long[] nextSequences = new long[regions.length];
      long[] routineAfter = new long[regions.length];
      for (int i = 0; i < regions.length; i++) {
        RegionState state = log.state().region(regions[i]);
        epochs[i] = state.epoch();
        nextSequences[i] = state.nextSequence();
        routineAfter[i] = log.state().routineAfter(regions[i]);
      }
      answer(
          due.client,
          new LogMessage.Confirmed(
              log.topic(), due.request.id(), epochs, nextSequences, routineAfter));
    }
    if (!confirmations.isEmpty()) {
      scheduleRound();
    }
  }

  @Override
  public void tick() {
    reads.tick();
    large.tick();
    headroom.tick();
    boolean behind =
        uncommitted() > host.settings().tailBytes() / 2 || host.store().overcommitted();
    ticksBehind = behind ? ticksBehind + 1 : 0;
    if (ticks++ % TICKS_PER_PRESSURE == 0
        && (!leader.quorumHasPlenty() || ticksBehind >= TICKS_BEHIND_UNTIL_PRESSURE)) {
      topic.tellOwners(new LogMessage.Pressure(log.topic()));
    }
  }

  /** Sends each waiting client on to look for the next leader. */
  @Override
  public void abandon() {
    abandoned = true;
    batched.abandon();
    Map<Address, Long> waiting = new LinkedHashMap<>(turnedAway);
    Stream.concat(promises.stream().flatMap(promise -> promise.askers.stream()), gathered.stream())
        .forEach(asked -> waiting.put(asked.client, asked.request.id()));
    confirmations.forEach(due -> waiting.put(due.client, due.request.id()));
    reads.forEachWaiting(waiting::put);
    waiting.forEach(topic::redirect);
  }
}
