package io.skerry.log.store;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's Raft log, term and state. Changes take effect in memory at once and become durable
 * with the journal, so a caller must check that they have before it makes a promise.
 */
public final class TopicLog {
  /** Where changes are recorded. */
  interface Recorder {
    /**
     * Adds a record at the end of {@link #segment}, and returns the number of its batch.
     *
     * @param proposal whether it is a leader's new entry, which has yet to be sent
     */
    long record(JournalRecord record, boolean proposal);

    StoredFile segment();

    /** The offset in the segment just past the last record that was added. */
    int recordEnd();

    long durableBatch();
  }

  /** Hears how each committed entry was judged, while the state is still that of its place. */
  public interface Listener {
    Listener NONE = (_, _) -> {};

    void onApplied(Entry entry, TopicState.Verdict verdict);
  }

  Optional<Remnant> remnant = Optional.empty();

  private final int topic;
  private final long since;
  private final TopicRegions regions;
  private final TopicIndex index;
  private Recorder recorder;
  private TopicState state;
  private @Nullable TopicState projected;
  private Tail tail;
  private Membership membership;
  private long term;
  private boolean whole;
  private boolean trusted;
  private boolean dropped;
  private long termBatch;
  private boolean commitUnrecorded;
  private long wholeBatch;
  private long durableIndex;

  TopicLog(ClusterSpec cluster, Image.Topic image, Recorder recorder) {
    this.recorder = recorder;
    topic = image.floors().topic();
    since = image.floors().since();
    term = image.term();
    whole = image.whole();
    regions = TopicRegions.of(cluster, topic);
    index = new TopicIndex(topic, regions);
    image.floors().applyTo(since, index.all());
    state = new TopicState(regions, image.snapshot());
    tail = new Tail(state.applied(), 0);
    membership = state.membership();
  }

  static TopicLog empty(ClusterSpec cluster, int topic, long since, Recorder recorder) {
    Snapshot initial = Snapshot.initial(cluster, topic);
    return new TopicLog(
        cluster,
        new Image.Topic(new Floors(topic, since, new long[0]), 0, false, initial, List.of()),
        recorder);
  }

  public int topic() {
    return topic;
  }

  /** Empty unless it reaches beyond the log. */
  public Optional<Remnant> remnant() {
    return remnant.filter(it -> last().isBefore(it.last()));
  }

  public TopicState state() {
    return state;
  }

  /**
   * The state once the whole log is committed, as a leader's will be. Not to be changed or kept.
   */
  public TopicState projected() {
    TopicState whole = projected;
    if (whole == null || !contains(whole.applied())) {
      whole = projectedTo(committed());
      projected = whole;
    }
    return advance(whole, lastIndex());
  }

  TopicState projectedTo(long last) {
    return advance(new TopicState(regions, state.snapshot()), last);
  }

  private TopicState advance(TopicState copy, long last) {
    for (long at = copy.applied().index() + 1; at <= last; at++) {
      copy.apply(tail.at(at).entry(), TopicState.Effects.NONE);
    }
    return copy;
  }

  /** The latest membership in the log, committed or not. */
  public Membership membership() {
    return membership;
  }

  public long term() {
    return term;
  }

  public void raiseTerm(long higher) {
    if (higher > term) {
      term = higher;
      termBatch = recorder.record(hardState(), false);
    }
  }

  public boolean termDurable() {
    return termBatch <= recorder.durableBatch();
  }

  /**
   * Whether this disk has been through a recovery, and is not known to have lost anything since.
   */
  public boolean whole() {
    return whole && wholeBatch <= recorder.durableBatch();
  }

  public void markWhole() {
    if (!whole) {
      whole = true;
      wholeBatch = recorder.record(hardState(), false);
    }
  }

  /**
   * Whether the log is known to hold all that its node has ever promised, as a running replica's
   * does. It outlives the process only through a {@link DiskProof}.
   */
  public boolean trusted() {
    return trusted;
  }

  public void setTrusted(boolean trusted) {
    this.trusted = trusted;
  }

  /** The position before the oldest entry that can still be sent. */
  public Position base() {
    return tail.base();
  }

  public long lastIndex() {
    return tail.lastIndex();
  }

  public Position last() {
    return positionAt(lastIndex());
  }

  public Position positionAt(long at) {
    return new Position(tail.termAt(at), at);
  }

  public long committed() {
    return state.applied().index();
  }

  /** Whether the log is known to hold this position. */
  public boolean contains(Position position) {
    long at = position.index();
    return at >= base().index() && at <= lastIndex() && tail.termAt(at) == position.term();
  }

  public long durableIndex() {
    long batch = recorder.durableBatch();
    while (durableIndex < lastIndex()) {
      long next = Math.max(durableIndex + 1, base().index());
      if (tail.batchAt(next) > batch) {
        break;
      }
      durableIndex = next;
    }
    return durableIndex;
  }

  public long weightBetween(long after, long last) {
    return tail.weightBetween(after, last);
  }

  /** The entries after an index, up to a weight but at least one if there is one. */
  public List<Entry> entriesAfter(long after, long maxWeight) {
    List<Entry> entries = new ArrayList<>();
    for (long at = after + 1; at <= lastIndex(); at++) {
      if (!entries.isEmpty() && tail.weightBetween(after, at) > maxWeight) {
        break;
      }
      entries.add(tail.at(at).entry());
    }
    return entries;
  }

  /** Adds an entry at the end. */
  public void append(Entry entry) {
    Invariant.check(entry.term() == term, "a leader's entry has its term");
    write(lastIndex() + 1, entry, true);
  }

  /** Adds appends at the end. If they commit, so does all before them, which decides their fate. */
  public void appendRecords(Slice records) {
    Slice judged = projected().applyAndBlank(term, records);

    append(new Entry(term, new Command.JudgedRecords(judged)));
  }

  /** Takes another log's entries after an index at which the two agree, dropping any conflict. */
  public void accept(long after, List<Entry> entries) {
    long at = after;
    for (Entry entry : entries) {
      at++;
      if (at > base().index() && (at > lastIndex() || tail.termAt(at) != entry.term())) {
        write(at, entry, false);
      }
    }
  }

  /**
   * Records how far the log is committed, unless an entry has. A start would take those entries for
   * uncommitted, copy them to its index file, and take damage to them for a torn write.
   */
  void recordCommits() {
    if (commitUnrecorded) {
      commitUnrecorded = false;
      recorder.record(new JournalRecord.Committed(topic, committed()), false);
    }
  }

  private void write(long at, Entry entry, boolean proposal) {
    commitUnrecorded = false;
    long batch = recorder.record(new JournalRecord.Logged(topic, at, committed(), entry), proposal);
    put(at, entry, recorder.segment(), recorder.recordEnd(), batch);
  }

  void put(long at, Entry entry, StoredFile segment, int end, long batch) {
    Invariant.check(at > committed(), "a committed entry is never replaced");
    Invariant.check(at <= lastIndex() + 1, "the log has no gap");
    Invariant.check(entry.term() >= tail.termAt(at - 1), "terms never fall along the log");
    if (at <= lastIndex()) {
      removeFrom(at);
    }
    tail.add(entry, segment, end, batch);
    noteMembership(entry);
  }

  /**
   * Removes the uncommitted entries, if all are of this term and none changes the members. The
   * journal has them until others take their place, so a start may bring them back.
   */
  public void withdrawUncommittedOf(long ownTerm) {
    if (committed() < lastIndex()
        && tail.termAt(committed() + 1) == ownTerm
        && entriesAfter(committed(), Long.MAX_VALUE).stream()
            .noneMatch(entry -> entry.command() instanceof Command.Configure)) {
      removeFrom(committed() + 1);
    }
  }

  private void removeFrom(long at) {
    tail.removeFrom(at);
    projected = null;
    durableIndex = Math.min(durableIndex, at - 1);
    membership = state.membership();
    entriesAfter(committed(), Long.MAX_VALUE).forEach(this::noteMembership);
  }

  private void noteMembership(Entry entry) {
    if (entry.command() instanceof Command.Configure(Membership next)) {
      membership = next;
    }
  }

  /** Applies the entries up to an index that is known to be committed. */
  public void commit(long upTo, Listener listener) {
    Invariant.check(upTo <= lastIndex(), "only what is in the log is committed");
    while (committed() < upTo) {
      Tail.Item item = tail.at(committed() + 1);
      index.locate(item);
      commitUnrecorded = true;
      listener.onApplied(item.entry(), state.apply(item.entry(), index));
    }
  }

  /** Forgets applied entries that every peer has, and others while more than a weight is held. */
  public void forget(long settled, long maxWeight) {
    while (base().index() < committed()
        && (base().index() < settled
            || tail.weightBetween(base().index(), committed()) > maxWeight)) {
      tail.removeFirst();
    }
  }

  /** The indexes of all regions, in the order of a snapshot. */
  public List<RegionIndex> regions() {
    return index.all();
  }

  public @Nullable RegionIndex region(int region) {
    return index.of(region);
  }

  /**
   * Uses a peer's snapshot, whether or not it is ever installed: frees what it shows to be flushed,
   * and applies what it shows to be committed, of which this may be the last sound copy.
   */
  public void learnFrom(Snapshot snapshot) {
    index.raiseFloors(snapshot);
    long at = lastIndex();
    while (at > committed() && !snapshot.commits(positionAt(at))) {
      at--;
    }
    commit(at, Listener.NONE);
  }

  /** Replaces the log by a later snapshot, whose unflushed entries are fetched apart. */
  public void install(Snapshot snapshot) {
    Invariant.check(snapshot.position().index() > committed(), "a snapshot undoes no commit");
    reset(
        snapshot,
        recorder.record(new JournalRecord.Installed(topic, committed(), snapshot), false));
  }

  /** Jumps to a snapshot, which is durable once the given batch is. */
  void reset(Snapshot snapshot, long batch) {
    durableIndex = Math.min(durableIndex, committed());
    index.raiseFloors(snapshot);
    state = new TopicState(regions, snapshot);
    projected = null;
    tail = new Tail(snapshot.position(), batch);
    membership = snapshot.membership();
  }

  /** Lets go of all its entries, flushed or not. */
  void drop() {
    dropped = true;
    regions().forEach(region -> region.raiseFloor(Long.MAX_VALUE - 1));
  }

  boolean dropped() {
    return dropped;
  }

  void restore(long storedTerm, boolean storedWhole) {
    term = storedTerm;
    whole = storedWhole;
  }

  void recordTo(Recorder live) {
    recorder = live;
    commitUnrecorded = false;
  }

  /** Those whose unflushed entries take more than this, as of a moment ago. */
  public List<Integer> regionsOver(long bytes) {
    return index.unsorted().stream()
        .filter(region -> region.liveBytes() > bytes)
        .map(RegionIndex::region)
        .toList();
  }

  JournalRecord hardState() {
    return new JournalRecord.HardState(topic, term, whole);
  }

  /** Whether an unapplied entry lies in the segment. */
  boolean awaits(StoredFile segment) {
    return LongStream.rangeClosed(committed() + 1, lastIndex())
        .anyMatch(at -> tail.at(at).segment() == segment);
  }

  /** See {@link TopicIndex#unsorted}. */
  List<RegionIndex> unsortedRegions() {
    return index.unsorted();
  }

  int regionCount() {
    return regions.count();
  }

  /** Brings the files' extents up to date with what has been applied. */
  void sortOutIndex() {
    index.sortOut();
  }

  long since() {
    return since;
  }

  List<Extent> takeUnwrittenExtents() {
    return index.takeUnwritten();
  }

  Image.Topic image() {
    List<Image.Located> unapplied =
        LongStream.rangeClosed(committed() + 1, lastIndex())
            .mapToObj(tail::at)
            .map(item -> new Image.Located(item.segment().generation, item.end(), item.entry()))
            .toList();
    return new Image.Topic(Floors.of(this), term, whole, state.snapshot(), unapplied);
  }
}
