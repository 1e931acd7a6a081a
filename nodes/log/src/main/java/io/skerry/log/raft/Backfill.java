package io.skerry.log.raft;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.store.FetchBudget;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.ReadPriority;
import io.skerry.log.store.RegionIndex;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.LostEntry;
import io.skerry.logclient.RegionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed entries that a replica lacks, region by region, from any peer: those that a
 * snapshot implies, and those that were lost or damaged on disk.
 */
public final class Backfill {
  /**
   * Little is asked for at a time. Answers share connections, threads and disks with the entries
   * that writers wait for, and when a node is down every other one is in its topics' quorums.
   */
  private static final int MAX_UNANSWERED = 2;

  private static final int MAX_FETCH_BYTES = 256 << 10;

  /** Counts those that are being written too, which then share a file. */
  private static final int MAX_FETCHES = 32;

  private static final int TICKS_UNTIL_RETRY = 10;

  private record Gap(int region, long from, long until) {}

  /** The peers that have said that they lack an entry too. */
  private record Lack(long sequence, Set<String> peers) {}

  private record Asker(String peer, int region) {}

  private static final class Fetch {
    final long from;
    final long until;
    final String peer;
    final Silence silence;
    boolean storing;

    Fetch(Gap gap, String peer, Silence silence) {
      this.peer = peer;
      this.silence = silence;
      from = gap.from;
      until = gap.until;
    }
  }

  private final Replica replica;
  private final TopicLog log;
  private final Map<Integer, Fetch> fetches = new TreeMap<>();

  /** By region. */
  private final Map<Integer, Lack> lacks = new TreeMap<>();

  /** Regions that a peer could not supply in this round. */
  private final Set<Integer> resting = new HashSet<>();

  /** The peers' fetches that wait for the disk. One that is repeated must not add to its work. */
  private final Set<Asker> serving = new LinkedHashSet<>();

  private final Metrics.Counter fetchedBytes;
  private @Nullable Snapshot target;
  private String source = "";
  private boolean sourceLacks;

  /** A source is asked for every gap before the next is, or lost entries could starve the rest. */
  private boolean roundOver;

  private boolean complete;
  private boolean searchScheduled;
  private long damageSeen;

  Backfill(Replica replica, TopicLog log, Metrics metrics) {
    this.replica = replica;
    this.log = log;
    fetchedBytes =
        metrics.counter("skerry_log_fetched_bytes_total", "Bytes fetched to catch up or repair");
  }

  /** Whether the replica holds every unflushed entry, as far as it knows. */
  boolean complete() {
    return complete;
  }

  /** Each region's first entry that neither this replica nor any peer has. */
  public List<LostEntry> lost() {
    List<LostEntry> lost = new ArrayList<>();
    for (RegionIndex region : complete ? List.<RegionIndex>of() : log.regions()) {
      long missing = region.firstMissing();
      if (missing < log.state().region(region.region()).nextSequence()
          && peersThatLack(region.region(), missing).containsAll(replica.peers())) {
        lost.add(new LostEntry(region.region(), missing));
      }
    }
    return lost;
  }

  private Set<String> peersThatLack(int region, long sequence) {
    Lack fresh = new Lack(sequence, new HashSet<>());
    return lacks.merge(region, fresh, (known, _) -> known.sequence == sequence ? known : fresh)
        .peers;
  }

  /** Whether entries may yet arrive that are beyond what the log has applied. */
  boolean fetchesAhead() {
    return fetches.entrySet().stream()
        .anyMatch(it -> it.getValue().until >= log.state().region(it.getKey()).nextSequence());
  }

  /**
   * Moves toward a peer's snapshot.
   *
   * <p>If it can, it installs the snapshot first and fetches the entries afterwards, so that the
   * replica acknowledges new entries meanwhile. Until it has them it is not ready, and no voter is
   * removed on its account. If installing would discard entries, or add gaps to those that it has,
   * it fetches first. A forced recovery does not, since no peer may have what it lacks.
   *
   * <p>An earlier snapshot then replaces a later one. Peers serve only what they know to be
   * committed, and a new leader or a restarted peer may know less than was sent before, and may
   * need this replica to learn more. So whoever waits for a snapshot must go on asking for one.
   */
  void onSnapshot(Snapshot snapshot, String sentBy) {
    if (target == null && !complete) {
      search();
    }
    long before = log.committed();
    log.learnFrom(snapshot);
    long index = snapshot.position().index();
    boolean discardsNothing = log.committed() == log.lastIndex() && log.committed() < index;
    StoredMembership stored = replica.stored();
    boolean forced = stored != null && stored.forced() && replica.phase() instanceof Recovery;
    if (target == null && (forced ? !holds(snapshot.position()) : complete && discardsNothing)) {
      complete = false;
      source = sentBy;
      replica.take(snapshot);
    } else {
      if (target == null || index < target.position().index()) {
        target = snapshot;
        source = sentBy;
      }
      if (log.committed() > before) {
        replica.onCommittedBySnapshot();
      }
    }
    search();
  }

  void abandonSnapshot() {
    target = null;
  }

  void tick() {
    if (replica.host().store().readsMoving()) {
      serving.forEach(asker -> replica.send(asker.peer, new PeerMessage.FetchQueued(asker.region)));
    }
    boolean silent =
        fetches
            .values()
            .removeIf(
                fetch -> !fetch.storing && fetch.silence.tick(fetch.peer) >= TICKS_UNTIL_RETRY);
    if (silent) {
      budget().onAnswer(0);
    }
    if (silent || (roundOver && sourceLacks)) {
      turnToNextPeer();
    }
    if (silent || roundOver) {
      resting.clear();
    }
    long damage = replica.host().store().damageFound();
    if (!complete || damage != damageSeen) {
      damageSeen = damage;
      search();
    }
  }

  /** Looks for missing entries and asks for them. */
  void search() {
    if (target != null && holds(target.position())) {
      target = null;
    }
    List<Gap> gaps = new ArrayList<>();
    List<RegionIndex> regions = log.regions();
    for (int place = 0; place < regions.size(); place++) {
      RegionIndex region = regions.get(place);
      RegionState state =
          target == null ? log.state().region(region.region()) : target.regions().get(place);
      long from = region.firstMissing();
      if (from < state.nextSequence()) {
        gaps.add(new Gap(region.region(), from, state.nextSequence() - 1));
      }
    }
    complete = gaps.isEmpty();
    roundOver = gaps.stream().allMatch(gap -> resting.contains(gap.region));
    if (!complete) {
      askWithinBudget(gaps);
    }
    Snapshot reached = target;
    if (complete && reached != null) {
      target = null;
      replica.take(reached);
    }
  }

  private boolean holds(Position committed) {
    return committed.index() <= log.committed() || log.contains(committed);
  }

  private FetchBudget budget() {
    return replica.host().store().fetchBudget();
  }

  private int unanswered() {
    return (int) fetches.values().stream().filter(fetch -> !fetch.storing).count();
  }

  private void askWithinBudget(List<Gap> gaps) {
    int onThisNode =
        replica.host().replicas().get().mapToInt(each -> each.backfill().unanswered()).sum();
    long most = fetches.size() + budget().allowance(onThisNode);
    for (Gap gap : gaps) {
      if (fetches.size() < most) {
        ask(gap);
      }
    }
  }

  private void ask(Gap gap) {
    int region = gap.region;
    if (source.isEmpty()) {
      turnToNextPeer();
    }
    if (!source.isEmpty()
        && !resting.contains(region)
        && !fetches.containsKey(region)
        && fetches.size() < MAX_FETCHES
        && unanswered() < MAX_UNANSWERED) {
      int maxBytes = Math.min(MAX_FETCH_BYTES, replica.host().settings().pageBytes());
      fetches.put(region, new Fetch(gap, source, new Silence(replica.host())));
      replica.send(source, new PeerMessage.FetchRegion(region, gap.from, gap.until, maxBytes));
    }
  }

  private void turnToNextPeer() {
    sourceLacks = false;
    List<String> peers = replica.peers();
    source = peers.isEmpty() ? "" : peers.get((peers.indexOf(source) + 1) % peers.size());
  }

  void onQueued(int region) {
    Fetch fetch = fetches.get(region);
    if (fetch != null) {
      fetch.silence.end();
    }
  }

  void onFetched(String from, PeerMessage.FetchRegionResponse fetched) {
    Fetch fetch = fetches.get(fetched.region());
    RegionIndex region = log.region(fetched.region());
    if (fetch == null || region == null || fetch.storing || fetch.from != fetched.from()) {
      return;
    }
    region.raiseFloor(fetched.floor());
    budget().onAnswer(fetched.entries().length());
    if (fetched.entries().length() > 0) {
      lacks.remove(fetched.region());
      if (budget().spent()) {
        finish(region, false);
        return;
      }
      fetch.storing = true;
      fetchedBytes.add(fetched.entries().length());
      LogStore store = replica.host().store();
      store.keepCopy(region, fetch.from, fetched.entries(), kept -> finish(region, kept));
      searchSoon();
      return;
    }
    boolean flushed = region.floor() >= fetch.from;
    if (!flushed) {
      peersThatLack(fetched.region(), fetch.from).add(from);
      sourceLacks |= from.equals(source);
    }
    finish(region, flushed);
  }

  private void finish(RegionIndex region, boolean progressed) {
    fetches.remove(region.region());
    if (!progressed) {
      resting.add(region.region());
    }
    searchSoon();
  }

  private void searchSoon() {
    if (!searchScheduled) {
      searchScheduled = true;
      replica
          .host()
          .context()
          .loop()
          .atTurnEnd(
              () -> {
                searchScheduled = false;
                if (!replica.closed()) {
                  search();
                }
              });
    }
  }

  /** Answers a peer from what is indexed here, all of which is committed. */
  void serve(String peer, PeerMessage.FetchRegion fetch) {
    RegionIndex region = log.region(fetch.region());
    Asker asker = new Asker(peer, fetch.region());
    if (region == null || !replica.vouchedFor() || !serving.add(asker)) {
      return;
    }
    Consumer<Slice> answer =
        entries -> {
          serving.remove(asker);
          if (!replica.closed()) {
            replica.send(
                peer,
                new PeerMessage.FetchRegionResponse(
                    fetch.region(), fetch.from(), region.floor(), entries));
          }
        };
    LogStore store = replica.host().store();
    if (fetch.from() <= region.floor()
        || !store.read(
            ReadPriority.UPKEEP, region, fetch.from(), fetch.until(), fetch.maxBytes(), answer)) {
      answer.accept(Slice.EMPTY);
    }
  }
}
