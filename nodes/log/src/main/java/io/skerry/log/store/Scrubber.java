package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a node's live files over and over, so that damage is repaired while other replicas still
 * have good copies. The first pass runs flat out and the node is not ready without it. Later ones
 * are paced, and read past the page cache, which would hide a bad sector until the machine
 * restarts.
 *
 * <p>A damaged entry is marked in its {@link Extent}, which makes the replica fetch it from a peer.
 * Other damage in the files that a start would replay is left behind by beginning a new segment.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** 4 MiB a second, or a full topic of the default budget in about four minutes. */
  private static final long BYTES_PER_TICK = (4 << 20) / 10;

  /** Opening a file costs about as much as checking this many bytes. */
  private static final long BYTES_PER_FILE = 64 << 10;

  private static final int TICKS_BETWEEN_PASSES = 10;

  private final NodeContext context;
  private final Catalog catalog;
  private final Predicate<StoredFile> holdsUnapplied;
  private final Runnable beginSegment;
  private final Metrics.Counter scrubbedBytes;
  private final DamageCount damaged;
  private final ArrayDeque<StoredFile> pass;
  private final Set<RegionIndex> awaitingRepair = new LinkedHashSet<>();

  /** Segments from before this one may end in a torn write, and the load has judged them. */
  private final long firstOwnSegment;

  /** Segments that were loaded with unapplied entries, which have no slots to check against yet. */
  private final Set<StoredFile> postponed = new LinkedHashSet<>();

  /** The newest generation that a start must not replay from. */
  private long unsoundGeneration = -1;

  /** Work done ahead of the pace. */
  private long debtBytes;

  private boolean firstPassDone;
  private boolean checking;

  Scrubber(
      NodeContext context,
      Catalog catalog,
      DamageCount damaged,
      Predicate<StoredFile> holdsUnapplied,
      Runnable beginSegment) {
    this.context = context;
    this.catalog = catalog;
    this.holdsUnapplied = holdsUnapplied;
    this.beginSegment = beginSegment;
    Metrics metrics = context.metrics();
    scrubbedBytes = metrics.counter("skerry_log_scrubbed_bytes_total", "Bytes read by the scrub");
    this.damaged = damaged;
    firstOwnSegment = catalog.generation();
    pass = new ArrayDeque<>(catalog.files());
    pass.stream().filter(holdsUnapplied).forEach(postponed::add);
    context.loop().post(this::proceed);
  }

  /** Whether every file has been checked, and a start would get past all the damage found. */
  boolean satisfied() {
    return firstPassDone && postponed.isEmpty() && unsoundGeneration < catalog.imageGeneration();
  }

  /** The topic's regions with a damaged entry that is neither fetched nor flushed yet. */
  List<Integer> damagedRegions(int topic) {
    return awaitingRepair.stream()
        .filter(region -> region.topic() == topic)
        .map(RegionIndex::region)
        .toList();
  }

  /** While replays wait for the disk, no later pass gains any allowance. */
  void tick(boolean diskInDemand) {
    awaitingRepair.removeIf(region -> region.firstDamaged() == RegionIndex.NONE);
    debtBytes = Math.max(0, debtBytes - (diskInDemand ? 0 : BYTES_PER_TICK));
    if (pass.isEmpty() && !checking && debtBytes == 0) {
      pass.addAll(catalog.files());
    }
    proceed();
  }

  private void proceed() {
    postponed.removeIf(catalog::dead);
    if (!checking) {
      postponed.stream()
          .filter(holdsUnapplied.negate())
          .findFirst()
          .ifPresent(file -> check(file, () -> postponed.remove(file)));
    }
    while (!checking && !pass.isEmpty() && (debtBytes < BYTES_PER_TICK || !firstPassDone)) {
      StoredFile file = pass.removeFirst();
      // Opening a file that is gone, or not yet written, would create it.
      if (!catalog.dead(file) && file.syncedBytes() > 0) {
        check(file, this::endPassIfDone);
      } else {
        endPassIfDone();
      }
    }
  }

  private void endPassIfDone() {
    if (pass.isEmpty()) {
      debtBytes = (firstPassDone ? debtBytes : 0) + TICKS_BETWEEN_PASSES * BYTES_PER_TICK;
      firstPassDone = true;
    }
  }

  private void check(StoredFile file, Runnable then) {
    List<Extent> extents =
        file.extents.stream()
            .filter(extent -> extent.data == file && !(extent instanceof MemoryExtent))
            .toList();
    List<DiskRead.Piece> pieces = extents.stream().map(DiskRead.Piece::liveOf).toList();
    boolean withFraming =
        file.kind != StoredFile.Kind.JOURNAL
            || file.generation >= Math.max(firstOwnSegment, catalog.imageGeneration());
    Disk disk = context.disk();
    FileCheck job = new FileCheck(firstPassDone ? disk::openUncached : disk::open, file);
    checking = true;
    file.readers++;
    pieces.forEach(piece -> piece.slotFile().readers++);
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> job.run(pieces, withFraming),
            result -> {
              checking = false;
              file.readers--;
              pieces.forEach(piece -> piece.slotFile().readers--);
              scrubbedBytes.add(result.bytesRead());
              debtBytes += BYTES_PER_FILE + result.bytesRead();
              boolean news = false;
              for (int i = 0; i < extents.size(); i++) {
                news |= mark(extents.get(i), pieces.get(i).skipped(), result.damaged().get(i));
              }
              finish(file, news, result);
              then.run();
              proceed();
            },
            failure -> {
              throw new IllegalStateException("cannot scrub " + file.name(), failure);
            });
  }

  private void finish(StoredFile file, boolean entriesDamaged, FileCheck.Result result) {
    boolean news = entriesDamaged;
    if (!result.framingIntact()) {
      news |= distrustFraming(file, result.trailerIntact());
    }
    if (news) {
      file.unreadable = true;
      damaged.increment();
      LOG.warn("{} is damaged; what it holds will be fetched from a peer", file.name());
    }
  }

  private boolean mark(Extent extent, int skipped, BitSet entries) {
    boolean news =
        entries.stream().anyMatch(entry -> extent.nextDamaged(skipped + entry) != skipped + entry);
    if (news) {
      entries.stream().forEach(entry -> extent.markDamaged(skipped + entry));
      awaitingRepair.add(extent.region);
    }
    return news;
  }

  /** Gives up what a start would fail to load from the file, and says whether that is news. */
  private boolean distrustFraming(StoredFile file, boolean trailerIntact) {
    boolean news = false;
    if (trailerIntact) {
      news = !file.needsTrailer;
      file.needsTrailer = true;
    } else if (file.kind != StoredFile.Kind.JOURNAL) {
      for (Extent extent : file.extents) {
        BitSet all = new BitSet();
        all.set(0, extent.count);
        news |= mark(extent, 0, all);
      }
    }
    if (!file.standalone()
        && file.generation >= catalog.imageGeneration()
        && file.generation > unsoundGeneration) {
      unsoundGeneration = catalog.generation();
      beginSegment.run();
      news = true;
    }
    return news;
  }
}
