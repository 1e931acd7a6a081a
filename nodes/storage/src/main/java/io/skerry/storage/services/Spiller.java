package io.skerry.storage.services;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.control.MeanRate;
import io.skerry.control.wire.NodeStatus;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.cache.LocalFiles;
import io.skerry.storage.services.LocalFile.Place;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that wait for the object store from filling the write buffer.
 *
 * <p>A flush leaves its file in the heap, where it counts as its region's memory. Usually it is
 * stored a moment later and never touches the disk. When such files pile up, or memory is short,
 * the oldest <i>spill</i> to the node's disk, up to a budget. For example, with a buffer of 256 MiB
 * and the store down, the newest 16 MiB of files stay in the heap. Once the disk has no room they
 * all do, and writers are slowed and refused as the memory fills.
 */
public final class Spiller {
  private static final Logger LOG = LoggerFactory.getLogger(Spiller.class);
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  /**
   * A disk that keeps damaging files rests, or each replay could end in another. Writes soon fill
   * the buffer meanwhile, so the rest is this short at first, and doubles with each further loss.
   */
  private static final Duration FIRST_DISTRUST = Duration.ofSeconds(1);

  private static final int DISTRUST_DOUBLINGS_MAX = 6;
  private static final Duration LOSS_MEMORY = Duration.ofMinutes(2);

  /**
   * This share of the budget, or of the disk's room if that is less, is left free for the cache or
   * a log.
   */
  private static final int SPARE_DIVISOR = 8;

  private static final Duration MEASURE_EVERY = Duration.ofSeconds(5);

  private final Loop loop;
  private final FileStore store;
  private final MemoryBudget memory;
  private final StorageMetrics metrics;
  private final long limitBytes;
  private final MeanRate flushRate;

  /** Every file that has bytes anywhere, by name. */
  private final Map<String, LocalFile> files = new LinkedHashMap<>();

  /** Those in the heap that a region still needs, oldest first. */
  private final SequencedSet<LocalFile> inHeap = new LinkedHashSet<>();

  private final SequencedSet<LocalFile> toDelete = new LinkedHashSet<>();

  /** Those that were there when a file was last found lost. They may share its cause. */
  private List<String> presentAtLoss = List.of();

  private Runnable onLoss = () -> {};
  private long heapBytes;

  /** Only the loop changes it. */
  private volatile long diskBytes;

  /** What was free on the disk, or taken by spilled files, when it was last measured. */
  private volatile long diskRoomBytes = Long.MAX_VALUE;

  private boolean measuring;
  private int lossesInARow;
  private long count;
  private long flushedBytes;
  private long lossNanos;
  private int rests;
  private boolean failing;
  private boolean working;

  public Spiller(
      Loop loop, FileStore store, MemoryBudget memory, StorageMetrics metrics, long limitBytes) {
    this.loop = loop;
    this.store = store;
    this.memory = memory;
    this.metrics = metrics;
    this.limitBytes = limitBytes;
    flushRate = new MeanRate(loop.nowNanos());
    metrics.spillLimitBytes.set((double) limitBytes);
    store.local().onLost(name -> loop.post(() -> onLost(name)));
    loop.post(this::measure);
    loop.every(MEASURE_EVERY, this::measure);
  }

  private void measure() {
    if (measuring) {
      return;
    }
    measuring = true;
    loop.offload(Loop.Pool.FLUSH, this::spareBytes, _ -> measuring = false, _ -> measuring = false);
  }

  /** Blocks. Measures the disk, and says how much of it must stay free. */
  private long spareBytes() throws IOException {
    long freeBytes = store.local().freeBytes();
    long roomBytes = freeBytes + Math.min(diskBytes, Long.MAX_VALUE - freeBytes);
    diskRoomBytes = roomBytes;
    return spareOf(roomBytes);
  }

  private long spareOf(long roomBytes) {
    return Math.min(limitBytes, roomBytes) / SPARE_DIVISOR;
  }

  /** The listener must have each region that needs a lost file go back to its checkpoint. */
  public void onLoss(Runnable listener) {
    onLoss = listener;
  }

  /** Names a file with this {@link FileInfo#lapsesBefore}. */
  public String nextName(int lapsesBefore) {
    return LocalFiles.FOLDER + ++count + FileInfo.stampFor(lapsesBefore) + ".data";
  }

  /** Takes charge of a file that a job has left in the heap, or has {@linkplain #spill spilled}. */
  public LocalFile add(FileInfo info, LocalFile.Source source) {
    long size = store.local().heapBytes(info.name());
    var file = new LocalFile(this, info, source, size, size > 0 ? Place.HEAP : Place.DISK);
    files.put(info.name(), file);
    if (size > 0) {
      inHeap.add(file);
      heapBytes += size;
    } else {
      addToDisk(info.bytes());
    }
    return file;
  }

  /** The same for a flush's file, which is new data and not a merge of it. */
  public LocalFile addFlushed(FileInfo info, LocalFile.Source source) {
    flushedBytes += info.bytes();
    return add(info, source);
  }

  public long diskBytes() {
    return diskBytes;
  }

  /** See {@link NodeStatus#secondsLeft}. */
  public long secondsLeft() {
    long measured = diskRoomBytes;
    long roomBytes = Math.min(limitBytes, measured - spareOf(measured)) - diskBytes - heapBytes;
    return NodeStatus.secondsLeft(roomBytes, flushRate.perSecond(flushedBytes, loop.nowNanos()));
  }

  /** Blocks. For any thread. */
  public FileInfo spill(FileInfo file) throws IOException {
    store.local().moveToDisk(file.name(), spareBytes());
    return file;
  }

  /** Whether the disk takes no more, so that only the store can free the files in the heap. */
  public boolean isFull() {
    return !inHeap.isEmpty() && (failing || !hasRoomFor(inHeap.getFirst().info().bytes()));
  }

  public boolean hasRoomFor(long bytes) {
    return rests == 0 && diskBytes + bytes <= limitBytes;
  }

  /** A region that this node does not lead leaves half of the budget to those that it does. */
  public boolean hasRoomForCopies() {
    return !isFull() && hasRoomFor(limitBytes / 2 + 1);
  }

  /**
   * For a purge: deletes the dropped files that may hold what it removes, even if a slow read still
   * needs them. Says whether none is left on the disk. A node that has not heard which regions the
   * deletes reached must take them all.
   */
  public boolean wipe(long throughId, boolean knowsReach) {
    List<LocalFile> left =
        files.values().stream()
            .filter(
                file ->
                    file.place() != Place.HEAP
                        && file.isDropped()
                        && (!knowsReach || file.mayHoldDeleted(throughId)))
            .toList();
    left.stream()
        .filter(file -> file.place() == Place.DISK && !file.isMerging())
        .forEach(toDelete::add);
    review();
    return left.isEmpty();
  }

  /** Begins the next job on the disk, if one is due. They run one at a time. */
  public void review() {
    Invariant.check(
        heapBytes >= 0 && diskBytes >= 0 && (!files.isEmpty() || heapBytes + diskBytes == 0),
        "local files give back what they took");
    if (working) {
      return;
    }
    if (!toDelete.isEmpty()) {
      delete(new ArrayList<>(toDelete));
    } else if (!inHeap.isEmpty()
        && (heapBytes > memory.waitingFileBytes() || memory.used() > memory.slowLevel())
        && hasRoomFor(inHeap.getFirst().info().bytes())) {
      move(inHeap.getFirst());
    }
  }

  private void move(LocalFile file) {
    working = true;
    file.moveTo(Place.MOVING);
    addToDisk(file.info().bytes());
    loop.offload(
        Loop.Pool.FLUSH,
        () -> spill(file.info()),
        _ -> {
          failing = false;
          metrics.spills.increment();
          leaveHeap(file);
          endMove(file, Place.DISK);
        },
        failure -> {
          if (!failing) {
            LOG.warn("cannot spill a flushed file to the disk: {}", failure.toString());
          }
          failing = true;
          addToDisk(-file.info().bytes());
          rest(REST_AFTER_FAILURE);
          endMove(file, Place.HEAP);
        });
  }

  private void endMove(LocalFile file, Place place) {
    working = false;
    file.moveTo(place);
    removeIfUnused(file);
    review();
  }

  private void delete(List<LocalFile> doomed) {
    working = true;
    List<String> names = doomed.stream().map(file -> file.info().name()).toList();
    loop.offload(
        Loop.Pool.FLUSH,
        () -> {
          names.forEach(store::removeLocal);
          return names;
        },
        _ -> {
          for (LocalFile file : doomed) {
            toDelete.remove(file);
            addToDisk(-file.info().bytes());
            forget(file);
          }
          working = false;
          review();
        },
        failure -> {
          // The cache's sweep finds what the disk has refused to delete, so this is a bug.
          throw new IllegalStateException("cannot remove local files", failure);
        });
  }

  void onDropped(LocalFile file) {
    if (inHeap.remove(file)) {
      heapBytes -= file.heapBytes();
      memory.addPinned(file.heapBytes());
    }
    removeIfUnused(file);
  }

  void removeIfUnused(LocalFile file) {
    if (file.isUnused() && file.place() == Place.HEAP) {
      store.removeLocal(file.info().name());
      leaveHeap(file);
      forget(file);
    } else if (file.isUnused() && file.place() == Place.DISK) {
      toDelete.add(file);
      review();
    }
  }

  private void leaveHeap(LocalFile file) {
    if (inHeap.remove(file)) {
      heapBytes -= file.heapBytes();
    } else {
      memory.addPinned(-file.heapBytes());
    }
  }

  private void forget(LocalFile file) {
    files.remove(file.info().name());
    file.moveTo(Place.GONE);
  }

  private void addToDisk(long bytes) {
    long sum = diskBytes + bytes;
    diskBytes = sum;
    metrics.spilledBytes.set((double) sum);
  }

  private void rest(Duration period) {
    rests++;
    loop.after(
        period,
        () -> {
          rests--;
          review();
        });
  }

  private void onLost(String name) {
    LocalFile file = files.get(name);
    if (file == null || file.isDropped() || file.isLost()) {
      return;
    }
    metrics.spillsLost.increment();
    if (presentAtLoss.isEmpty() || loop.nowNanos() - lossNanos >= LOSS_MEMORY.toNanos()) {
      lossesInARow = 0;
    } else if (!presentAtLoss.contains(name)) {
      Duration distrust =
          FIRST_DISTRUST.multipliedBy(1L << Math.min(lossesInARow++, DISTRUST_DOUBLINGS_MAX));
      LOG.warn("the disk keeps losing spilled files, and gets none for {} s", distrust.toSeconds());
      rest(distrust);
    }
    presentAtLoss = List.copyOf(files.keySet());
    lossNanos = loop.nowNanos();
    file.markLost();
    onLoss.run();
  }
}
