package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.log.LogSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each segment's index file in the background, in order, until it succeeds. The entries that
 * were held in memory go to a file of runs first, since a start no longer replays their segment.
 */
final class ImageWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ImageWriter.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  private record Task(StoredFile file, Image image, List<Extent> extents, Regrouped regrouped) {}

  private record Regrouped(
      StoredFile file,
      List<MemoryExtent> extents,
      List<RunFile.Content> contents,
      RunMemory.Lease memory) {}

  private record Written(Layout index, Optional<Layout> runs) {}

  private final NodeContext context;
  private final LogSettings settings;
  private final RunMemory memory;
  private final Catalog catalog;
  private final Journal journal;
  private final Runnable onWritten;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private long pendingBytes;
  private boolean writing;
  private boolean failing;

  ImageWriter(
      NodeContext context,
      LogSettings settings,
      RunMemory memory,
      Catalog catalog,
      Journal journal,
      Runnable onWritten) {
    this.settings = settings;
    this.memory = memory;
    this.context = context;
    this.catalog = catalog;
    this.journal = journal;
    this.onWritten = onWritten;
  }

  boolean failing() {
    return failing;
  }

  /** About how much the images that are not written yet will take. */
  long pendingBytes() {
    return pendingBytes + memory.bytes();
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
          unwritten.add(inMemory);
        } else {
          extents.add(extent);
        }
      }
    }
    List<RunFile.Content> contents = unwritten.stream().map(MemoryExtent::close).toList();
    var regrouped = new Regrouped(catalog.describeRegrouped(), unwritten, contents, memory.close());
    StoredFile file = catalog.describe(StoredFile.Kind.INDEX);
    catalog.onImageTaken(file.generation, image);
    pendingBytes += image.unappliedBytes();
    tasks.addLast(new Task(file, image, extents, regrouped));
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
              Layout index = IndexFile.write(context, task.file, header, slots);
              return new Written(index, runs);
            },
            written -> finish(task, written),
            failure -> {
              if (!failing) {
                LOG.warn("cannot write {}: {}", task.file.name(), failure.toString());
              }
              failing = true;
              context.loop().after(RETRY, () -> write(task));
            });
  }

  private Optional<Layout> write(Regrouped regrouped) throws IOException {
    return regrouped.contents.isEmpty()
        ? Optional.empty()
        : Optional.of(RunFile.write(context, settings, regrouped.file.name(), regrouped.contents));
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
    writing = false;
    failing = false;
    proceed();
    onWritten.run();
  }
}
