package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each segment's index file in the background, in order, until it succeeds. */
final class ImageWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ImageWriter.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  private record Task(StoredFile file, Image image, List<Extent> extents) {}

  private final NodeContext context;
  private final Catalog catalog;
  private final Journal journal;
  private final Runnable onWritten;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private long pendingBytes;
  private boolean writing;
  private boolean failing;

  ImageWriter(NodeContext context, Catalog catalog, Journal journal, Runnable onWritten) {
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
    return pendingBytes;
  }

  /** Takes the image for the segment that has just begun. */
  void capture(Collection<TopicLog> topics) {
    Image image = new Image(journal.nextBatch(), topics.stream().map(TopicLog::image).toList());
    List<Extent> extents = new ArrayList<>();
    topics.forEach(log -> extents.addAll(log.takeUnwrittenExtents()));
    StoredFile file = catalog.describe(StoredFile.Kind.INDEX);
    catalog.onImageTaken(file.generation, image);
    pendingBytes += image.unappliedBytes();
    tasks.addLast(new Task(file, image, extents));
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
            () -> IndexFile.write(context.disk(), task.file.name(), header, slots),
            layout -> finish(task, layout),
            failure -> {
              if (!failing) {
                LOG.warn("cannot write {}: {}", task.file.name(), failure.toString());
              }
              failing = true;
              context.loop().after(RETRY, () -> write(task));
            });
  }

  private void finish(Task task, IndexFile.Layout layout) {
    long slotStart = layout.slotStart();
    for (Extent extent : task.extents) {
      long slotBytes = (long) extent.count * Slots.BYTES;
      extent.slotsAreIn(task.file, slotStart);
      task.file.charge(extent.region.topic(), slotBytes);
      slotStart += slotBytes;
    }
    catalog.add(task.file, layout.size());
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
