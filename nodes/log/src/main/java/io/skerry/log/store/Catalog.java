package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's files, oldest first. It deletes those that nothing needs. */
final class Catalog {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  /** A journal that takes longer than this to fill a segment gains too little from spares. */
  private static final int SPARE_TICKS = 100;

  /**
   * A busy log stays at its budget. Beside that, a segment and a file of runs are being written,
   * and one of each has just died.
   */
  private static final int FILES_IN_TRANSIT = 4;

  private static final int SEGMENTS_WANTED = 64;
  private static final int MAX_SEGMENT_BYTES = 256 << 20;

  private final NodeContext context;
  private final LogSettings settings;
  private final FreeSpace space;
  private final TreeSet<StoredFile> files = new TreeSet<>(StoredFile.OLDEST_FIRST);

  /**
   * Dead segments and files of runs that await reuse. Overwriting a file costs a third less than
   * growing one, and freeing one holds up the journal's syncs: see journal/reused-runs.md.
   */
  private final ArrayDeque<StoredFile> spares = new ArrayDeque<>();

  private long generation;
  private long serial;

  /** Files up to this generation are deleted when they are dead, and not kept as spares. */
  private long unusableThrough;

  private int ticksSinceSegment;

  /** A start would load this generation's index file, and replay its segment and all later ones. */
  private long imageGeneration;

  /** The segments that images, durable or queued, refer to for their unapplied entries. */
  private final TreeMap<Long, Set<Long>> awaitedByImage = new TreeMap<>();

  private final FloorFiles floorFiles;
  private final Collection<TopicLog> topics;
  private int floorBytesReserved;
  private boolean deleting;
  private boolean failing;

  Catalog(NodeContext context, LogSettings settings, DiskContents contents, FreeSpace space) {
    this.space = space;
    this.settings = settings;
    this.context = context;
    floorFiles = contents.floorFiles;
    topics = contents.topics.values();
    files.addAll(contents.files);
    generation = files.isEmpty() ? 0 : files.getLast().generation;
    serial = files.stream().mapToLong(file -> file.serial).max().orElse(0);
    imageGeneration = contents.imageGeneration;
    awaitedByImage.put(imageGeneration, contents.segmentsAwaited);
  }

  NavigableSet<StoredFile> files() {
    return files;
  }

  /**
   * The size at which a segment is closed. Each costs an extent of every region, so a node with
   * many topics has larger ones, as far as its heap allows.
   */
  int segmentBytes() {
    long wanted = topics.size() * settings.topicBudgetBytes() / SEGMENTS_WANTED;
    return Math.clamp(
        Math.min(wanted, settings.heapShareBytes()), settings.segmentBytes(), MAX_SEGMENT_BYTES);
  }

  /** A segment that one topic fills is closed sooner, or that topic could not keep its budget. */
  boolean isFull(StoredFile segment) {
    return segment.size >= segmentBytes()
        || segment.largestCharge() >= settings.topicBudgetBytes() / 4;
  }

  /** That of the segment being written. */
  long generation() {
    return generation;
  }

  long imageGeneration() {
    return imageGeneration;
  }

  StoredFile nextSegment() {
    generation++;
    StoredFile segment = describe(StoredFile.Kind.JOURNAL);
    segment.reuses = takeSpare(StoredFile.Kind.JOURNAL);
    if (segment.reuses == null && !spares.isEmpty()) {
      // Files of runs must not keep all the room for spares.
      files.add(spares.removeLast());
    }
    ticksSinceSegment = 0;
    files.add(segment);
    return segment;
  }

  /** Gives a regrouped segment's file, which is about to be written, a spare to overwrite. */
  void reuseFor(StoredFile runs) {
    for (StoredFile.Kind kind : List.of(StoredFile.Kind.COPY, StoredFile.Kind.JOURNAL)) {
      runs.reuses = runs.reuses == null ? takeSpare(kind) : runs.reuses;
    }
  }

  private @Nullable String takeSpare(StoredFile.Kind kind) {
    Optional<StoredFile> spare = spares.stream().filter(file -> file.kind == kind).findFirst();
    spare.ifPresent(spares::remove);
    return spare.map(Catalog::nameAsSpare).orElse(null);
  }

  /** A start would load a file of runs, so a spare one has a draft's name, which it deletes. */
  private static String nameAsSpare(StoredFile file) {
    return file.kind == StoredFile.Kind.COPY ? file.name() + Framed.UNFINISHED : file.name();
  }

  /** Names a new file of this generation, which is {@link #add added} once it is written. */
  StoredFile describe(StoredFile.Kind kind) {
    boolean numbered = kind == StoredFile.Kind.SIDE || kind == StoredFile.Kind.COPY;
    return new StoredFile(kind, generation, numbered ? ++serial : 0);
  }

  /** Names a file that takes over the entries of others, and so has the age of the oldest. */
  StoredFile describeCopy(long oldest) {
    return new StoredFile(StoredFile.Kind.COPY, oldest, ++serial);
  }

  void add(StoredFile file, long size) {
    file.size = size;
    space.spend(size);
    files.add(file);
  }

  void onImageTaken(long of, Image image) {
    awaitedByImage.put(of, image.segmentsAwaited());
  }

  void onImageDurable(long of) {
    imageGeneration = of;
    awaitedByImage.headMap(of).clear();
    for (StoredFile file : files) {
      if (file.regroupedIn != null && file.generation < of) {
        file.discharge();
      }
    }
  }

  /**
   * Whether a segment of this size is kept only for entries that the image lacks and are applied by
   * now.
   *
   * @param leaving the extents that do not count as keeping it
   */
  boolean imageOutdated(long segmentBytes, Predicate<Extent> leaving) {
    Set<Long> awaited = awaitedByImage.lastEntry().getValue();
    return files.stream()
        .anyMatch(
            file ->
                file.kind == StoredFile.Kind.JOURNAL
                    && awaited.contains(file.generation)
                    && file.size >= segmentBytes
                    && file.extents.stream().allMatch(leaving)
                    && topics.stream().noneMatch(log -> log.awaits(file)));
  }

  /** The mean size of the entries that were applied since the last call, if any were. */
  OptionalLong takeMeanEntryBytes() {
    long entries = 0;
    long bytes = 0;
    for (StoredFile file : files) {
      entries += file.entries;
      bytes += file.entryBytes;
      file.entries = 0;
      file.entryBytes = 0;
    }
    return entries == 0 ? OptionalLong.empty() : OptionalLong.of(bytes / entries);
  }

  void reuseNoneThrough(long last) {
    unusableThrough = last;
    dropUnusableSpares();
  }

  private void dropUnusableSpares() {
    spares.stream().filter(spare -> !reusable(spare)).forEach(files::add);
    spares.removeIf(spare -> !reusable(spare));
  }

  /** Files up to the last generation may be added until the next one's image is durable. */
  boolean holdsAnyThrough(long last) {
    return imageGeneration <= last || files.getFirst().generation <= last;
  }

  /** Whether a segment up to this generation would be dead under a newer image. */
  boolean onlyImageKeepsAnyThrough(long last) {
    return imageGeneration == generation
        && files.stream()
            .anyMatch(
                file ->
                    file.generation <= last
                        && file.extents.isEmpty()
                        && file.readers == 0
                        && !dead(file));
  }

  long retainedBytes(int topic) {
    long bytes = 0;
    for (StoredFile file : files) {
      bytes += file.bytesOf(topic);
    }
    return bytes;
  }

  void tick() {
    ticksSinceSegment = Math.min(ticksSinceSegment + 1, SPARE_TICKS);
  }

  /** Deletes dead files, but keeps some for reuse while the topics' budgets have room. */
  void deleteGarbage(DiskSpace room) {
    if (deleting) {
      return;
    }
    long liveBytes = 0;
    for (StoredFile file : files) {
      liveBytes += dead(file) ? 0 : file.size;
    }
    long inTransitBytes =
        room.mayRegroup(segmentBytes()) ? (long) FILES_IN_TRANSIT * segmentBytes() : 0;
    long spareBytes =
        room.plenty() && ticksSinceSegment < SPARE_TICKS
            ? topics.size() * settings.topicBudgetBytes() + inTransitBytes - liveBytes
            : 0;
    while (!spares.isEmpty() && (long) spares.size() * segmentBytes() > spareBytes) {
      files.add(spares.removeLast());
    }
    List<StoredFile> garbage = files.stream().filter(this::dead).toList();
    List<StoredFile> kept =
        garbage.stream()
            .filter(this::reusable)
            .limit(Math.max(0, spareBytes / segmentBytes() - spares.size()))
            .toList();
    int floorBytes = FloorFiles.bytesFor(topics);
    if (!garbage.isEmpty()) {
      List<Floors> floors = topics.stream().map(Floors::of).toList();
      tidy(
          () -> {
            floorFiles.write(floors);
            for (StoredFile file : garbage) {
              if (!kept.contains(file)) {
                delete(file);
              } else if (file.kind == StoredFile.Kind.COPY
                  && context.disk().list().contains(file.name())) {
                context.disk().rename(file.name(), nameAsSpare(file));
              }
            }
            // A wipe counts on it that no power loss brings them back.
            context.disk().syncDirectory();
            return garbage;
          },
          deleted -> {
            deleted.forEach(files::remove);
            spares.addAll(kept);
            dropUnusableSpares();
            space.measure();
          });
    } else if (floorBytes > floorBytesReserved) {
      tidy(
          () -> {
            floorFiles.reserve(floorBytes);
            return floorBytes;
          },
          reserved -> floorBytesReserved = reserved);
    }
  }

  private <T> void tidy(Callable<T> job, Consumer<T> onDone) {
    deleting = true;
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            job,
            result -> {
              deleting = false;
              failing = false;
              onDone.accept(result);
            },
            failure -> {
              if (!failing) {
                LOG.warn("cannot trim the log: {}", failure.toString());
              }
              deleting = false;
              failing = true;
            });
  }

  /** A file that was never written still lies under the name of its spare. */
  private void delete(StoredFile file) throws IOException {
    context.disk().discard(file.name());
    if (file.kind == StoredFile.Kind.COPY) {
      context.disk().discard(nameAsSpare(file));
    }
    if (file.reuses != null) {
      context.disk().discard(file.reuses);
    }
  }

  private boolean reusable(StoredFile file) {
    // Runs lack their segment's framing.
    int leastBytes = file.kind == StoredFile.Kind.COPY ? segmentBytes() / 2 : segmentBytes();
    return file.shared()
        && !file.unreadable
        && file.generation > unusableThrough
        && file.size >= leastBytes
        && file.size < 5L * segmentBytes() / 4;
  }

  boolean dead(StoredFile file) {
    if (!file.extents.isEmpty() || file.readers > 0) {
      return false;
    }
    return switch (file.kind) {
      case SIDE, COPY -> true;
      case INDEX -> file.generation < imageGeneration;
      case JOURNAL ->
          file.generation < imageGeneration
              && awaitedByImage.values().stream().noneMatch(set -> set.contains(file.generation));
    };
  }
}
