package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Marker;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node finds on its disk at start. Damage is never fatal here: a replica that lost part of
 * its log is marked as not whole, lost entries are left as holes, and its peers make both good.
 */
public final class DiskContents implements TopicLog.Recorder {
  private static final Logger LOG = LoggerFactory.getLogger(DiskContents.class);

  final Map<Integer, TopicLog> topics = new TreeMap<>();
  final List<StoredFile> files = new ArrayList<>();
  final FloorFiles floorFiles;
  final RunMemory memory;
  long freeBytes;
  Set<String> aside = Set.of();

  /** How many files were found damaged or missing. */
  int damagedFiles;

  /** The generation of the image that was loaded; 0 if none was. */
  long imageGeneration;

  Set<Long> segmentsAwaited = Set.of();
  DiskProof proof = new DiskProof(Marker.NONE, 0);

  private final Disk disk;
  private final ClusterSpec cluster;
  private final LogSettings settings;
  private final NavigableMap<Long, StoredFile> segments = new TreeMap<>();

  private final List<Cuts.Cut> cuts = new ArrayList<>();
  private final Remnants remnants;
  private final BadSectors sectors;
  private JournalEnds ends = new JournalEnds(0);

  /** Whether an unreadable page has hidden entries that no other part of its file leads to. */
  private boolean entriesHidden;

  private long nextBatch;

  /** Whether entries that may have been acknowledged are known to be gone. */
  private boolean damaged;

  private DiskContents(Disk disk, ClusterSpec cluster, LogSettings settings) {
    this.disk = disk;
    remnants = new Remnants(disk);
    sectors = new BadSectors(disk, settings);
    floorFiles = new FloorFiles(disk);
    memory = new RunMemory(settings);
    this.cluster = cluster;
    this.settings = settings;
  }

  /** Reads a disk for a tool, and fails if a page is unreadable. Blocks. */
  public static DiskContents load(Disk disk, ClusterSpec cluster, LogSettings settings)
      throws IOException {
    DiskContents contents = read(disk, cluster, settings);
    if (!contents.unreadableFiles().isEmpty()) {
      throw new IOException("cannot read a sector of " + contents.unreadableFiles());
    }
    contents.remnants.settle(contents.topics, contents::emptyLog);
    return contents;
  }

  /**
   * Blocks. All that is loaded is durable on return, even what a killed process left unsynced. An
   * unreadable page counts as damage, but nothing is given up on the disk until {@link #accept}.
   */
  public static DiskContents read(Disk disk, ClusterSpec cluster, LogSettings settings)
      throws IOException {
    DiskContents contents = new DiskContents(disk, cluster, settings);
    List<Floors> floors = contents.floorFiles.load(contents.sectors);
    contents.listFiles();
    contents.loadImage();
    if (contents.imageGeneration > 0) {
      contents.replay();
      for (Floors topic : floors) {
        Optional.ofNullable(contents.topics.get(topic.topic()))
            .ifPresent(log -> topic.applyTo(log.since(), log.regions()));
      }
      contents.loadExtents();
      contents.allowForUnreadableSegments();
    }
    if (contents.damaged) {
      contents.topics.values().forEach(log -> log.restore(log.term(), false));
    }
    return contents;
  }

  /**
   * Makes this what the node goes on from. Blocks.
   *
   * @param start the number of this process's incarnation
   */
  public void accept(long start) throws IOException {
    RestartRoom.releaseIfShort(disk, settings);
    floorFiles.deleteThoseAmong(sectors.files());
    files.forEach(file -> file.unreadable = sectors.files().contains(file.name()));
    remnants.settle(topics, this::emptyLog);
    freeBytes = disk.freeBytes();
    proof = new DiskProof(disk.takeMarker(), start);
    List<Integer> proven = proof.provenBy(nextBatch);
    topics.values().forEach(log -> log.setTrusted(log.whole() && proven.contains(log.topic())));
  }

  public Set<String> unreadableFiles() {
    return sectors.files();
  }

  /**
   * A position that no entry of the topic in or behind an unreadable page is beyond. Empty if
   * nothing that is readable tells.
   */
  public Optional<Position> endOfUnreadable(int topic) {
    if (!entriesHidden) {
      return Optional.of(Position.START);
    } else if (damaged || imageGeneration == 0) {
      return ends.of(topic);
    }
    return Optional.of(
        Optional.ofNullable(topics.get(topic)).map(TopicLog::last).orElse(Position.START));
  }

  /** A page of zeros at a journal's end looks like no damage at all. */
  private void allowForUnreadableSegments() throws IOException {
    entriesHidden |= segments.values().stream().anyMatch(this::isUnreadable);
    Collection<StoredFile> replayed = segments.tailMap(imageGeneration).values();
    damaged |= replayed.stream().anyMatch(this::isUnreadable);
    if (damaged && entriesHidden) {
      for (StoredFile segment : replayed) {
        byte[] bytes = read(segment);
        ends.scan(bytes, segment.generation, sectors.endOfLastIn(segment.name()));
      }
    }
  }

  private boolean isUnreadable(StoredFile file) {
    return sectors.files().contains(file.name());
  }

  /** It begins with the next segment, so no file that is here belongs to it. */
  private TopicLog emptyLog(int topic) {
    return TopicLog.empty(cluster, topic, files.getLast().generation + 1, this);
  }

  private void listFiles() throws IOException {
    aside = Aside.find(disk);
    List<String> names = disk.list();
    for (String name : names) {
      Optional<Cuts.Cut> cut = Cuts.Cut.parse(name);
      if (cut.isPresent() && names.contains(cut.get().file())) {
        cuts.add(cut.get());
      } else if (cut.isPresent()) {
        disk.delete(name);
      }
      if (name.endsWith(Framed.UNFINISHED)) {
        String finished = name.substring(0, name.length() - Framed.UNFINISHED.length());
        if (StoredFile.parse(finished).isPresent() && !name.startsWith(Remnant.PREFIX)) {
          disk.delete(name);
        }
      }
      StoredFile.parse(name).ifPresent(files::add);
    }
    disk.syncDirectory();
    files.sort(StoredFile.OLDEST_FIRST);
    for (StoredFile file : files) {
      try (DiskFile open = disk.open(file.name())) {
        file.size = open.size();
      }
      if (file.kind == StoredFile.Kind.JOURNAL) {
        segments.put(file.generation, file);
      }
    }
  }

  private Optional<Layout> layoutOf(StoredFile file) throws IOException {
    Optional<Layout> layout =
        Layout.read(
            sectors,
            file,
            () -> {
              if (!file.needsTrailer) {
                LOG.warn("{} is damaged, and is read by its trailer", file.name());
                file.needsTrailer = true;
                damagedFiles++;
              }
            });
    entriesHidden |= layout.isEmpty() && isUnreadable(file);
    return layout;
  }

  private void loadImage() throws IOException {
    List<StoredFile> indexes =
        files.stream().filter(file -> file.kind == StoredFile.Kind.INDEX).toList();
    if (indexes.isEmpty()) {
      return;
    }
    StoredFile newest = indexes.getLast();
    Optional<Layout> layout = layoutOf(newest);
    Optional<Image> found = layout.flatMap(Layout::image);
    if (found.isEmpty()) {
      LOG.warn("{} is damaged, so every topic will be fetched from its peers", newest.name());
      damagedFiles++;
      return;
    }
    Image image = found.get();
    imageGeneration = newest.generation;
    segmentsAwaited = image.segmentsAwaited();
    nextBatch = image.nextBatch();
    ends = new JournalEnds(nextBatch);
    // A segment with no slots was regrouped, so the scrub has not checked it. The image has the
    // entries too. One image may await segments of both kinds.
    List<Long> withSlots =
        layout.orElseThrow().runs().stream()
            .map(placed -> placed.run().segment())
            .distinct()
            .toList();
    segments.values().stream()
        .filter(segment -> segment.generation < imageGeneration)
        .filter(segment -> segmentsAwaited.contains(segment.generation))
        .filter(segment -> !withSlots.contains(segment.generation))
        .forEach(segment -> segment.regroupedIn = memory);
    Map<Long, Map<Integer, Entry>> journalled = new HashMap<>();
    for (Image.Topic topic : image.topics()) {
      TopicLog log = new TopicLog(cluster, topic, this);
      topics.put(log.topic(), log);
      for (Image.Located located : topic.unapplied()) {
        StoredFile segment = segments.get(located.segment());
        Entry entry = segment == null ? null : entryOf(located, segment, journalled);
        if (segment == null || entry == null) {
          damagedFiles++;
          damaged = true;
          break;
        }
        log.put(log.lastIndex() + 1, entry, segment, located.end(), 0);
      }
    }
  }

  /** Null if only the segment had its appends, and they are damaged too. */
  private @Nullable Entry entryOf(
      Image.Located located, StoredFile segment, Map<Long, Map<Integer, Entry>> journalled)
      throws IOException {
    if (!located.lacksAppends()) {
      return located.entry();
    }
    if (!journalled.containsKey(segment.generation)) {
      journalled.put(segment.generation, entriesByEnd(segment));
    }
    return journalled.getOrDefault(segment.generation, Map.of()).get(located.end());
  }

  private Map<Integer, Entry> entriesByEnd(StoredFile segment) throws IOException {
    Map<Integer, Entry> entries = new HashMap<>();
    byte[] bytes = read(segment);
    for (int at = 0; at < bytes.length; ) {
      BatchHeader header = BatchHeader.at(bytes, at, segment.generation);
      if (header == null || !header.recordsIntact(bytes, at)) {
        at++;
        continue;
      }
      ByteReader in = header.records(bytes, at);
      while (in.hasRemaining()) {
        if (JournalRecord.CODEC.read(in) instanceof JournalRecord.Logged logged) {
          entries.put(in.position(), logged.entry());
        }
      }
      at = in.position();
    }
    return entries;
  }

  private void replay() throws IOException {
    for (StoredFile segment : segments.values()) {
      if (segment.generation >= imageGeneration && !replay(segment)) {
        LOG.warn("{} is damaged; the entries after the damage will be fetched", segment.name());
        damagedFiles++;
        damaged = true;
        for (StoredFile rest : segments.tailMap(segment.generation).values()) {
          nextBatch = remnants.scan(read(rest), rest.generation, nextBatch);
        }
        return;
      }
    }
  }

  private byte[] read(StoredFile segment) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(segment.size)];
    try (DiskFile file = sectors.open(segment.name())) {
      file.sync();
      file.read(0, bytes, 0, bytes.length);
    }
    return bytes;
  }

  /** Replays a segment's sound batches, and says whether no later batch lies beyond them. */
  private boolean replay(StoredFile segment) throws IOException {
    byte[] bytes = read(segment);
    int at = 0;
    int batchAt = 0;
    while (true) {
      BatchHeader header = BatchHeader.at(bytes, at, segment.generation);
      if (header == null || header.number() != nextBatch || !header.recordsIntact(bytes, at)) {
        // No writer's bytes lie at the very start.
        boolean misplaced = at == 0 && header != null && header.number() != nextBatch;
        if (misplaced || holdsLaterBatch(bytes, at, segment.generation)) {
          return false;
        }
        remnants.scanLast(bytes, batchAt, segment.generation, nextBatch);
        return true;
      }
      ByteReader in = header.records(bytes, at);
      while (in.hasRemaining()) {
        int start = in.position();
        JournalRecord record = JournalRecord.CODEC.read(in);
        segment.charge(record.topic(), in.position() - start);
        if (!replay(record, segment, in.position())) {
          return false;
        }
      }
      at = in.position();
      batchAt = header.endsBatch() ? at : batchAt;
      nextBatch = header.nextNumber();
    }
  }

  /** Only a number that the bytes before it leave room for counts. */
  private boolean holdsLaterBatch(byte[] bytes, int from, long generation) {
    for (int at = from; at < bytes.length; at++) {
      BatchHeader header = BatchHeader.at(bytes, at, generation);
      if (header != null && header.number() > nextBatch && header.number() <= nextBatch + at) {
        return true;
      }
    }
    return false;
  }

  private boolean replay(JournalRecord record, StoredFile segment, int end) {
    TopicLog log =
        topics.computeIfAbsent(
            record.topic(), topic -> TopicLog.empty(cluster, topic, segment.generation, this));
    switch (record) {
      case JournalRecord.HardState hard -> log.restore(hard.term(), hard.whole());
      case JournalRecord.Checksums _ -> {}
      case JournalRecord.Installed installed -> {
        if (installed.committed() > log.lastIndex()) {
          return false;
        }
        log.commit(installed.committed(), TopicLog.Listener.NONE);
        log.reset(installed.snapshot(), 0);
      }
      case JournalRecord.Committed committed -> {
        if (committed.index() > log.lastIndex()) {
          return false;
        }
        log.commit(committed.index(), TopicLog.Listener.NONE);
      }
      case JournalRecord.Logged logged -> {
        if (logged.index() > log.lastIndex() + 1) {
          return false;
        }
        log.put(logged.index(), logged.entry(), segment, end, 0);
        log.commit(logged.committed(), TopicLog.Listener.NONE);
        log.forget(0, settings.tailBytes());
      }
    }
    return true;
  }

  private void loadExtents() throws IOException {
    for (StoredFile file : files) {
      if (file.kind == StoredFile.Kind.JOURNAL) {
        continue;
      }
      Optional<Layout> layout = layoutOf(file);
      if (layout.isEmpty()) {
        LOG.warn("{} is damaged; its entries will be fetched from a peer", file.name());
        damagedFiles++;
        continue;
      }
      layout.get().runs().forEach(placed -> loadExtent(placed, file));
      cuts.stream()
          .filter(cut -> cut.file().equals(file.name()))
          .forEach(cut -> topics.values().forEach(cut::applyTo));
    }
    for (TopicLog log : topics.values()) {
      log.regions().forEach(RegionIndex::dropMovedExtents);
      log.regions().forEach(RegionIndex::dropMergedExtents);
    }
  }

  private void loadExtent(Layout.Placed placed, StoredFile file) {
    IndexFile.Run run = placed.run();
    TopicLog log = topics.get(run.topic());
    StoredFile data = file.standalone() ? file : segments.get(run.segment());
    if (log != null && data != null && file.generation >= log.since()) {
      Objects.requireNonNull(log.region(run.region())).add(placed, data, file);
      file.charge(run.topic(), placed.bytes());
      if (data != file && data.generation < imageGeneration) {
        data.charge(run.topic(), run.bytes());
      }
    }
  }

  @Override
  public long record(JournalRecord record, boolean proposal) {
    throw new IllegalStateException("nothing is recorded during a load");
  }

  @Override
  public StoredFile segment() {
    throw new IllegalStateException("nothing is recorded during a load");
  }

  @Override
  public int recordEnd() {
    throw new IllegalStateException("nothing is recorded during a load");
  }

  @Override
  public long durableBatch() {
    return 0;
  }
}
