package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a region's entries through its index, so that the cost follows its own bytes. Reads wait
 * their turn by {@link ReadPriority}, and give way to the journal.
 */
final class EntryReader {
  private static final Logger LOG = LoggerFactory.getLogger(EntryReader.class);

  /** A page takes a small read for each segment, so a disk is only busy with many at once. */
  private static final int MAX_REPLAYS = 16;

  private static final int MAX_UPKEEP = 2;
  private static final int MAX_QUEUED = 4096;
  private static final int MAX_PIECES = 256;
  private static final int MOVING_TICKS = 2;

  /** A read that meets a larger entry is put off, and such reads run one at a time. */
  private static final int LARGE_ENTRY_BYTES = 4 << 20;

  record Request(
      RegionIndex region, long from, long until, int maxBytes, Consumer<Slice> onEntries) {}

  private final NodeContext context;
  private final Journal journal;
  private final Metrics.Counter diskBytes;
  private final DamageCount damaged;
  private final ArrayDeque<Request> replays = new ArrayDeque<>();
  private final ArrayDeque<Request> upkeep = new ArrayDeque<>();
  private final ArrayDeque<Request> large = new ArrayDeque<>();
  private int running;
  private boolean readingLarge;
  private int stillTicks;

  EntryReader(NodeContext context, Journal journal, DamageCount damaged) {
    this.context = context;
    this.journal = journal;
    Metrics metrics = context.metrics();
    diskBytes = metrics.counter("skerry_log_disk_read_bytes_total", "Bytes read from log files");
    this.damaged = damaged;
  }

  /** See {@link LogStore#read}. */
  boolean read(ReadPriority priority, Request request) {
    ArrayDeque<Request> queue = priority == ReadPriority.REPLAY ? replays : upkeep;
    Slice recent = fromMemory(request);
    if (recent.length() > 0) {
      request.onEntries.accept(recent);
    } else if (queue.size() + large.size() < MAX_QUEUED) {
      queue.addLast(request);
      proceed();
    } else {
      return false;
    }
    return true;
  }

  void tick() {
    stillTicks = Math.min(stillTicks + 1, MOVING_TICKS + 1);
  }

  boolean replaysWait() {
    return !replays.isEmpty();
  }

  boolean moving() {
    return stillTicks <= MOVING_TICKS;
  }

  private Slice fromMemory(Request request) {
    PageBuilder page = new PageBuilder(request.maxBytes, Integer.MAX_VALUE);
    Extent extent = null;
    for (long sequence = request.from; sequence <= request.until; ) {
      if (extent == null || sequence > extent.last()) {
        extent = request.region.find(sequence);
      }
      int added = extent == null ? 0 : addFromMemory(extent, sequence, request.until, page);
      if (added == 0) {
        break;
      }
      sequence += added;
    }
    return page.entries();
  }

  private int addFromMemory(Extent extent, long from, long until, PageBuilder page) {
    if (extent instanceof MemoryExtent inMemory) {
      return inMemory.copyTo(page, from, until);
    }
    Slice entry = recent(extent, from);
    if (entry == null || !page.fits(entry.length())) {
      return 0;
    }
    page.add(entry.array(), entry.offset(), entry.length());
    return 1;
  }

  private @Nullable Slice recent(Extent extent, long sequence) {
    if (extent.slots == null) {
      return null;
    }
    byte[] slots = extent.slots.array();
    int slot = (int) (sequence - extent.first);
    return journal.recent(extent.data, Slots.position(slots, slot), Slots.length(slots, slot));
  }

  private void proceed() {
    while (!large.isEmpty() && !readingLarge && running < allowed(MAX_REPLAYS)) {
      start(large.removeFirst(), true);
    }
    while (!replays.isEmpty() && running < allowed(MAX_REPLAYS)) {
      start(replays.removeFirst(), false);
    }
    while (replays.isEmpty() && !upkeep.isEmpty() && running < allowed(MAX_UPKEEP)) {
      start(upkeep.removeFirst(), false);
    }
  }

  /** While commits are slow, whether for the disk or the processor, one read runs at a time. */
  private int allowed(int usually) {
    return journal.times().slow() ? 1 : usually;
  }

  private void start(Request request, boolean asLarge) {
    var page = new PageBuilder(request.maxBytes, asLarge ? Integer.MAX_VALUE : LARGE_ENTRY_BYTES);
    List<DiskRead.Piece> pieces = plan(request, page);
    if (pieces.isEmpty()) {
      request.onEntries.accept(fromMemory(request));
      return;
    }
    hold(pieces, 1);
    readingLarge |= asLarge;
    context
        .loop()
        .offload(
            Loop.Pool.REPLAY,
            () -> new DiskRead(context.disk()::open, page).run(pieces),
            bytes -> {
              diskBytes.add(bytes);
              finish(request, pieces, page, asLarge);
            },
            failure -> {
              LOG.warn("cannot read region {}: {}", request.region.region(), failure.toString());
              finish(request, pieces, page, asLarge);
            });
  }

  /** The extents to read, which stop where memory takes over: that part may not be on disk yet. */
  private List<DiskRead.Piece> plan(Request request, PageBuilder page) {
    List<DiskRead.Piece> pieces = new ArrayList<>();
    long sequence = request.from;
    long bytes = 0;
    while (sequence <= request.until && bytes < request.maxBytes && pieces.size() < MAX_PIECES) {
      Extent extent = request.region.find(sequence);
      if (extent == null || extent instanceof MemoryExtent) {
        break;
      }
      long average = extent.bytes / extent.count + (extent.chunks == null ? 2 : 0);
      long last = Math.min(request.until, extent.last());
      if (extent.chunks == null) {
        // Only as many slots are loaded as the page is likely to need.
        last = Math.min(last, sequence + (request.maxBytes - bytes) / average);
      }
      while (last >= sequence && recent(extent, last) != null) {
        last--;
      }
      if (last < sequence) {
        break;
      }
      int count = (int) (last - sequence + 1);
      pieces.add(DiskRead.Piece.of(extent, sequence, count));
      bytes += count * average;
      sequence = last + 1;
    }
    page.expect((int) Math.min(bytes, request.maxBytes));
    return pieces;
  }

  private void finish(
      Request request, List<DiskRead.Piece> pieces, PageBuilder page, boolean asLarge) {
    hold(pieces, -1);
    readingLarge &= !asLarge;
    if (page.firstTooLarge()) {
      large.addLast(request);
      proceed();
      return;
    }
    Slice entries = page.entries();
    request.region.noteRead(request.from, entries.length() > 0);
    if (entries.length() == 0) {
      damaged.increment();
      LOG.warn(
          "entry {} of region {} is damaged in {}; fetching it from a peer",
          request.from,
          request.region.region(),
          pieces.getFirst().data().name());
    }
    request.onEntries.accept(entries);
    proceed();
  }

  private void hold(List<DiskRead.Piece> pieces, int change) {
    running += change;
    stillTicks = 0;
    for (DiskRead.Piece piece : pieces) {
      piece.data().readers += change;
      piece.slotFile().readers += change;
    }
  }
}
