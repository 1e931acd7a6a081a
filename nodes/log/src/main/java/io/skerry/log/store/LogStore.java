package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Everything that a log node keeps on its disk, for all its topics. Used on the loop. */
public final class LogStore {
  private static final int TICKS_PER_SPACE_CHECK = 5;
  private static final int TICKS_PER_SORT = 5;

  /** However many topics a node holds, they take no more memory than this many could. */
  private static final int TAILS = 6;

  private static final int CROWD = 24;

  /** The store's owner. */
  public interface Listener {
    /** The entries that leaders here have gathered are due to be sent to their followers. */
    void onRelease();

    /** More of the journal is durable. */
    void onDurable();
  }

  private final NodeContext context;
  private final LogSettings settings;
  private final Listener listener;
  private final Map<Integer, TopicLog> topics;
  private final TopicLog.Recorder recorder = new JournalRecorder();
  private final RunMemory memory;
  private final FreeSpace space;
  private final Catalog catalog;
  private final Journal journal;
  private final ImageWriter images;
  private final EntryReader reader;
  private final CopyWriter copies;
  private final FetchBudget fetchBudget;
  private final Trimmer trimmer;
  private final Merger merger;
  private final Scrubber scrubber;
  private final Aside aside;
  private final Cuts cuts;
  private final Wiper wiper;
  private final DamageCount damage;
  private final DiskProof proof;
  private final RestartRoom restartRoom;
  private final GroupCommitTimer releases;
  private final GroupCommitTimer syncs;
  private long uncommittedBytes;
  private long journalledBytes;
  private long ticks;
  private int appenders;
  private int batchesSinceRelease;
  private boolean releasing;
  private boolean entriesSmall = true;

  /** Begins a new segment, so that nothing is ever written behind a torn end. */
  public LogStore(
      NodeContext context, LogSettings settings, DiskContents contents, Listener listener) {
    this.context = context;
    this.settings = settings;
    this.listener = listener;
    topics = contents.topics;
    topics.values().forEach(log -> log.recordTo(recorder));
    releases = new GroupCommitTimer(context.loop(), settings.syncInterval(), this::release);
    syncs = new GroupCommitTimer(context.loop(), settings.syncInterval(), this::sync);
    space = new FreeSpace(context, this::unwrittenBytes);
    catalog = new Catalog(context, settings, contents, space);
    memory = contents.memory;
    StoredFile segment = catalog.nextSegment();
    if (new DiskSpace(settings.diskReserveBytes(), contents.freeBytes, 0)
        .mayRegroup(catalog.segmentBytes())) {
      segment.regroupedIn = memory;
    }
    long firstBatch = BatchHeader.firstNumber(context.loop().random());
    journal = new Journal(context, settings.pageBytes() / 4, segment, firstBatch, this::onDurable);
    damage = new DamageCount(context.metrics(), contents.damagedFiles);
    reader = new EntryReader(context, journal, damage);
    copies = new CopyWriter(context, settings, catalog);
    fetchBudget = new FetchBudget(settings.heapShareBytes(), copies);
    trimmer = new Trimmer(this, catalog, copies, settings, context.metrics());
    images =
        new ImageWriter(context, settings, memory, catalog, journal, space, this::onImageWritten);
    scrubber = new Scrubber(context, catalog, damage, this::holdsUnapplied, () -> roll(false));
    merger = new Merger(context, settings, catalog);
    cuts = new Cuts(context);
    aside = new Aside(context, this, catalog, contents.aside);
    wiper = new Wiper(catalog, trimmer, aside, () -> roll(false));
    proof = contents.proof;
    restartRoom = new RestartRoom(context, settings);
    proof.note(journal.durableBatch(), topics.values());
    journal.roll(segment, true);
    images.capture(topics.values());
    space.measure();
  }

  public Collection<TopicLog> topics() {
    return topics.values();
  }

  /** The topic's log, which is empty if this disk has none. */
  public TopicLog open(int topic) {
    return topics.computeIfAbsent(
        topic, _ -> TopicLog.empty(context.cluster(), topic, catalog.generation(), recorder));
  }

  public Cuts cuts() {
    return cuts;
  }

  public FetchBudget fetchBudget() {
    return fetchBudget;
  }

  public Aside aside() {
    return aside;
  }

  public Wiper wiper() {
    return wiper;
  }

  /** Forgets a topic and frees its files. */
  public void drop(int topic) {
    TopicLog log = topics.remove(topic);
    if (log != null) {
      log.drop();
      roll(true);
    }
  }

  /**
   * Reads consecutive entries, each as a varint length and its bytes. The callback may run at once.
   * It gets none if the first is absent or damaged.
   *
   * @return false if too many reads are waiting, and then the callback never runs
   */
  public boolean read(
      ReadPriority priority,
      RegionIndex region,
      long from,
      long until,
      int maxBytes,
      Consumer<Slice> onEntries) {
    return reader.read(priority, new EntryReader.Request(region, from, until, maxBytes, onEntries));
  }

  /** Whether a read of the files began or ended in the last two ticks. */
  public boolean readsMoving() {
    return reader.moving();
  }

  /** Durably keeps committed entries that a peer has sent, and says whether it could. */
  public void keepCopy(RegionIndex region, long from, Slice entries, Consumer<Boolean> onDone) {
    if (entries.length() <= exactRoom().forAppends()) {
      copies.keepFetched(new CopyWriter.Part(region, from, entries, onDone));
    } else {
      onDone.accept(false);
    }
  }

  /** The disk's room, with what was uncommitted at the last batch. */
  public DiskSpace room() {
    long freeBytes = failing() ? 0 : images.freeBytes();
    // Entries reach the memory for runs late, so that may hold far less than the segment will need.
    long regroupedBytes = journal.segment().regroupedIn == null ? 0 : journal.segment().size;
    return new DiskSpace(settings.diskReserveBytes(), freeBytes, uncommittedBytes)
        .lessRuns(Math.max(images.heldBytes(), regroupedBytes));
  }

  /** As {@link #room}, but counted afresh over all topics, which is too slow for each entry. */
  public DiskSpace exactRoom() {
    countUncommitted();
    return room();
  }

  public void showRoom() {
    if (space.measured()) {
      Metrics metrics = context.metrics();
      metrics
          .gauge("skerry_log_disk_free_bytes", "Free space on this node's disk")
          .set((double) Math.max(0, space.bytes()));
      metrics
          .gauge("skerry_log_disk_reserve_bytes", "Its --disk-reserve. Writes stop at twice that")
          .set((double) settings.diskReserveBytes());
    }
  }

  /** Whether the disk is refusing writes. */
  public boolean failing() {
    return journal.failing() || images.failing();
  }

  /** Whether the journal has had records to write for seconds, and has finished no write. */
  public boolean stalled() {
    return journal.stalled();
  }

  /** Whether every file has been checked since the start, and another start would load them all. */
  public boolean scrubbed() {
    return scrubber.satisfied();
  }

  /** The topic's regions that have a damaged entry here. A peer's copy or a flush cures that. */
  public List<Integer> damagedRegions(int topic) {
    return scrubber.damagedRegions(topic);
  }

  /** A number that rises whenever an entry may have been found damaged. */
  public long damageFound() {
    return damage.get();
  }

  /** Whether so much waits for the disk that no more entries should be taken. */
  public boolean backlogged() {
    return journal.pendingBytes() > 2L * settings.tailBytes()
        || images.backlogBytes() > settings.heapShareBytes();
  }

  /** About the memory of the entries, of any topic, that are yet to be committed or written. */
  public long unsettledBytes() {
    countUncommitted();
    return uncommittedBytes + journal.pendingBytes() + 2 * images.entryBytes();
  }

  /** The weight of applied entries that each topic may keep in memory for a lagging replica. */
  public long tailShare() {
    return Math.min(settings.tailBytes(), allTailsBytes() / Math.max(1, topics.size()));
  }

  /** Whether, as of the last batch, so much is uncommitted that no topic should take more. */
  public boolean overcommitted() {
    return uncommittedBytes > allTailsBytes();
  }

  private long allTailsBytes() {
    return Math.min((long) TAILS * settings.tailBytes(), 3 * settings.heapShareBytes());
  }

  /**
   * How long the disk takes over a write to the journal at present. It is 0 if there has been none
   * lately, and while this node rebuilds a replica, which keeps even a good disk's queue full.
   */
  public long diskNanos() {
    return copies.fetching() ? 0 : journal.times().diskNanos();
  }

  public long journalledBytes() {
    return journalledBytes;
  }

  public long retainedBytes(int topic) {
    return catalog.retainedBytes(topic);
  }

  /** The regions that hold a topic over its budget, worst first. */
  public List<Integer> pinnedBy(int topic) {
    TopicLog log = topics.get(topic);
    return log == null ? List.of() : trimmer.pinnedBy(log);
  }

  /** The regions that should flush now, so that they do not come to pin a topic all at once. */
  public List<Integer> takeFlushTurns(TopicLog log) {
    return trimmer.rota().takeTurns(log);
  }

  /** A number that rises whenever more regions may have come to pin a topic. */
  public long horizon() {
    return trimmer.horizon();
  }

  /** To be called ten times a second, with the number of nodes that have appended lately. */
  public void tick(int appenders) {
    this.appenders = appenders;
    releases.expectCrowd(appenders > CROWD);
    for (TopicLog log : topics.values()) {
      // In turns, so that no write waits for all of them.
      if ((ticks + log.topic()) % TICKS_PER_SORT == 0) {
        log.sortOutIndex();
        log.recordCommits();
      }
    }
    proof.note(journal.durableBatch(), topics.values());
    if (ticks++ % TICKS_PER_SPACE_CHECK == 0) {
      restartRoom.holdIfRoomy(space.measured() ? room().freeBytes() : 0);
      space.measure();
      aside.lookAgain();
      if (catalog.imageOutdated(settings.segmentBytes(), _ -> false) || rollWouldFreeRoom()) {
        rollIfImageFits();
      }
    }
    journal.tick();
    reader.tick();
    trimmer.tick();
    merger.tick(topics.values(), trimmer.horizon(), room());
    scrubber.tick(reader.replaysWait());
    countUncommitted();
  }

  private boolean rollWouldFreeRoom() {
    long worthBytes = room().earlyRollBytes();
    return !room().plenty()
        && !failing()
        && (journal.segment().size >= worthBytes
            || catalog.imageOutdated(worthBytes, MemoryExtent.class::isInstance));
  }

  private void countUncommitted() {
    uncommittedBytes = 0;
    for (TopicLog log : topics.values()) {
      uncommittedBytes += log.weightBetween(log.committed(), log.lastIndex());
    }
  }

  /** Sorts out the applied entries too, so that the segment's extents list them all. */
  private boolean holdsUnapplied(StoredFile segment) {
    topics.values().forEach(TopicLog::sortOutIndex);
    return topics.values().stream().anyMatch(log -> log.awaits(segment));
  }

  private long unwrittenBytes() {
    return journal.pendingBytes();
  }

  /** A client's batch has come. Leaders log their shares at the release, once the rest have too. */
  public void onBatch() {
    releases.request(++batchesSinceRelease < appenders);
  }

  private void release() {
    batchesSinceRelease = 0;
    releasing = true;
    listener.onRelease();
    releasing = false;
    countUncommitted();
    requestSync();
  }

  private void requestSync() {
    syncs.request(false);
  }

  private void sync() {
    countUncommitted();
    if (catalog.isFull(journal.segment())) {
      rollIfImageFits();
    }
    journal.flush();
  }

  /** An image that fails stops all appends, and those that it repeats may never commit then. */
  private void rollIfImageFits() {
    if (exactRoom().indexFileFits()) {
      roll(false);
    }
  }

  private void roll(boolean afterImage) {
    StoredFile next = catalog.nextSegment();
    next.regroupedIn = worthRegrouping() ? memory : null;
    journal.roll(next, afterImage);
    images.capture(topics.values());
    // Until the next write the closed segment stays open, so deleting it would free nothing.
    topics.values().stream().findFirst().ifPresent(log -> recorder.record(log.hardState(), false));
    requestSync();
  }

  /**
   * Regrouping writes every byte again. Large entries are quick to read where they are, and a disk
   * that is nearly full or has not kept up has nothing to spare. The last also bounds the memory.
   */
  private boolean worthRegrouping() {
    catalog
        .takeMeanEntryBytes()
        .ifPresent(mean -> entriesSmall = mean < settings.smallEntryBytes());
    return entriesSmall && room().mayRegroup(catalog.segmentBytes()) && !images.busy();
  }

  private void onDurable() {
    proof.note(journal.durableBatch(), topics.values());
    images.proceed();
    resumeWriting();
    listener.onDurable();
  }

  private void onImageWritten() {
    resumeWriting();
    trimmer.trim();
  }

  private void resumeWriting() {
    if (journal.pendingBytes() > 0) {
      requestSync();
    }
  }

  private final class JournalRecorder implements TopicLog.Recorder {
    @Override
    public long record(JournalRecord record, boolean proposal) {
      long before = journal.pendingBytes();
      journal.append(record);
      long bytes = journal.pendingBytes() - before;
      space.spend(bytes);
      journalledBytes += bytes;
      if (!proposal) {
        requestSync();
      } else if (!releasing) {
        releases.request(true);
      }
      return journal.nextBatch();
    }

    @Override
    public StoredFile segment() {
      return journal.segment();
    }

    @Override
    public int recordEnd() {
      return journal.recordEnd();
    }

    @Override
    public long durableBatch() {
      return journal.durableBatch();
    }
  }
}
