package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each segment's index file in the background, in order, until it succeeds. The entries that
 * were held in memory go to a file of runs first, since a start no longer replays their segment.
 */
final class ImageWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ImageWriter.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** The logs are those of the image's topics, in their order. */
  private record Task(
      StoredFile file,
      List<TopicLog> logs,
      Image image,
      List<Extent> extents,
      Regrouped regrouped) {}

  private record Regrouped(StoredFile file, List<MemoryExtent> extents, RunMemory.Lease memory) {}

  private record Written(Layout index, Optional<Layout> runs) {}

  private final NodeContext context;
  private final LogSettings settings;
  private final RunMemory memory;
  private final Catalog catalog;
  private final Journal journal;
  private final FreeSpace space;
  private final Runnable onWritten;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private long pendingBytes;

  /** The size of the runs that are being written. */
  private long runBytes;

  private boolean writing;
  private boolean failing;

  ImageWriter(
      NodeContext context,
      LogSettings settings,
      RunMemory memory,
      Catalog catalog,
      Journal journal,
      FreeSpace space,
      Runnable onWritten) {
    this.settings = settings;
    this.memory = memory;
    this.context = context;
    this.catalog = catalog;
    this.journal = journal;
    this.space = space;
    this.onWritten = onWritten;
  }

  boolean failing() {
    return failing;
  }

  /** What will be free once the images, and the runs that are under way, are written. */
  long freeBytes() {
    return space.bytes() - pendingBytes - runBytes;
  }

  /** About how much is held for runs that are yet to be begun. They wait if they do not fit. */
  long heldBytes() {
    return memory.bytes() - runBytes;
  }

  /** The weight of the entries in the images that are not written yet. */
  long entryBytes() {
    return pendingBytes;
  }

  /** The weight of the entries that are held by images which wait for an earlier one. */
  long backlogBytes() {
    return tasks.size() < 2 ? 0 : pendingBytes - tasks.getFirst().image.unappliedBytes();
  }

  /** Whether an image has been taken and is not yet durable. */
  boolean busy() {
    return !tasks.isEmpty();
  }

  /** Takes the image for the segment that has just begun. */
  void capture(Collection<TopicLog> topics) {
    Image image = new Image(journal.nextBatch(), topics.stream().map(TopicLog::image).toList());
    List<Extent> extents = new ArrayList<>();
    List<MemoryExtent> unwritten = new ArrayList<>();
    for (TopicLog log : topics) {
      for (Extent extent : log.takeUnwrittenExtents()) {
        if (extent instanceof MemoryExtent inMemory) {
          inMemory.close();
          unwritten.add(inMemory);
        } else {
          extents.add(extent);
        }
      }
    }
    StoredFile runs = catalog.describeCopy(catalog.generation() - 1);
    var regrouped = new Regrouped(runs, unwritten, memory.close());
    StoredFile file = catalog.describe(StoredFile.Kind.INDEX);
    catalog.onImageTaken(file.generation, image);
    pendingBytes += image.unappliedBytes();
    tasks.addLast(new Task(file, List.copyOf(topics), image, extents, regrouped));
    proceed();
  }

  /** Starts on the next image, once the entries that it points to are durable. */
  void proceed() {
    Task task = tasks.peekFirst();
    if (!writing && task != null && task.image.nextBatch() <= journal.durableBatch() + 1) {
      writing = true;
      write(task);
    }
  }

  private void write(Task task) {
    long bytes = task.regrouped.extents.stream().mapToLong(extent -> extent.bytes).sum();
    if (!new DiskSpace(settings.diskReserveBytes(), space.bytes(), 0)
        .leavesRoomForCheckpoints(bytes)) {
      failing = journal.awaitsImage();
      retry(task);
      return;
    }
    runBytes = bytes;
    if (bytes >= catalog.segmentBytes() / 2) {
      catalog.reuseFor(task.regrouped.file);
    }
    var header =
        new IndexFile.Header(
            Optional.of(task.image), task.extents.stream().map(IndexFile.Run::of).toList());
    List<Slice> slots =
        task.extents.stream().map(extent -> Objects.requireNonNull(extent.slots).slice()).toList();
    context
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> {
              Optional<Layout> runs = write(task.regrouped);
              Layout index = IndexFile.write(context, settings, task.file, header, slots);
              return new Written(index, runs);
            },
            written -> finish(task, written),
            failure -> {
              if (!failing) {
                LOG.warn("cannot write {}: {}", task.file.name(), failure.toString());
              }
              failing = true;
              retry(task);
            });
  }

  private void retry(Task task) {
    runBytes = 0;
    context.loop().after(RETRY, () -> write(withoutFlushed(task)));
  }

  /**
   * Leaves out the entries that have been flushed since the image was taken, so that a disk with no
   * room to regroup a segment can still be freed. The image's floors rise, or a start would miss
   * those entries.
   */
  private Task withoutFlushed(Task task) {
    List<Image.Topic> topics = new ArrayList<>(task.image.topics());
    Set<Extent> flushed = new HashSet<>();
    for (int i = 0; i < topics.size(); i++) {
      TopicLog log = task.logs.get(i);
      if (!log.dropped()) {
        topics.set(i, topics.get(i).withFloors(Floors.of(log)));
        task.regrouped.extents.stream()
            .filter(it -> it.region.topic() == log.topic() && it.last() <= it.region.floor())
            .forEach(flushed::add);
      }
    }
    List<MemoryExtent> left =
        task.regrouped.extents.stream().filter(extent -> !flushed.contains(extent)).toList();
    if (left.isEmpty() && !flushed.isEmpty()) {
      // An earlier attempt may have written it, and no later one replaces it. It goes as garbage.
      catalog.add(task.regrouped.file, 0);
    }
    var regrouped = new Regrouped(task.regrouped.file, left, task.regrouped.memory);
    return new Task(
        task.file, task.logs, new Image(task.image.nextBatch(), topics), task.extents, regrouped);
  }

  private Optional<Layout> write(Regrouped regrouped) throws IOException {
    List<RunFile.Content> contents = regrouped.extents.stream().map(MemoryExtent::content).toList();
    return contents.isEmpty()
        ? Optional.empty()
        : Optional.of(RunFile.write(context, settings, regrouped.file, contents));
  }

  private void finish(Regrouped regrouped, Layout layout) {
    for (int i = 0; i < regrouped.extents.size(); i++) {
      MemoryExtent extent = regrouped.extents.get(i);
      extent.region.replace(extent, layout.runs().get(i), regrouped.file);
      regrouped.file.charge(extent.region.topic(), layout.runs().get(i).bytes());
    }
    catalog.add(regrouped.file, layout.size());
  }

  private void finish(Task task, Written written) {
    written.runs.ifPresent(layout -> finish(task.regrouped, layout));
    memory.giveBack(task.regrouped.memory);
    for (int i = 0; i < task.extents.size(); i++) {
      Extent extent = task.extents.get(i);
      Layout.Placed placed = written.index.runs().get(i);
      extent.slotsAreIn(task.file, placed.slotStart());
      task.file.charge(extent.region.topic(), placed.bytes());
    }
    catalog.add(task.file, written.index.size());
    catalog.onImageDurable(task.file.generation);
    journal.onImageDurable(task.file.generation);
    tasks.removeFirst();
    pendingBytes -= task.image.unappliedBytes();
    runBytes = 0;
    writing = false;
    failing = false;
    proceed();
    onWritten.run();
  }
}
