package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's files, oldest first. It deletes those that nothing needs. */
final class Catalog {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  private final NodeContext context;
  private final TreeSet<StoredFile> files = new TreeSet<>(StoredFile.OLDEST_FIRST);
  private long generation;
  private long serial;

  /** A start would load this generation's index file, and replay its segment and all later ones. */
  private long imageGeneration;

  /** The segments that images, durable or queued, refer to for their unapplied entries. */
  private final TreeMap<Long, Set<Long>> awaitedByImage = new TreeMap<>();

  private final FloorFiles floorFiles;
  private final Collection<TopicLog> topics;
  private int floorBytesReserved;
  private boolean deleting;
  private boolean failing;

  Catalog(NodeContext context, DiskContents contents) {
    this.context = context;
    floorFiles = contents.floorFiles;
    topics = contents.topics.values();
    files.addAll(contents.files);
    generation = files.isEmpty() ? 0 : files.getLast().generation;
    imageGeneration = contents.imageGeneration;
    awaitedByImage.put(imageGeneration, contents.segmentsAwaited);
  }

  Collection<StoredFile> files() {
    return files;
  }

  /** That of the segment being written. */
  long generation() {
    return generation;
  }

  StoredFile nextSegment() {
    generation++;
    StoredFile segment = describe(StoredFile.Kind.JOURNAL);
    files.add(segment);
    return segment;
  }

  /** Names a new file of this generation, which is {@link #add added} once it is written. */
  StoredFile describe(StoredFile.Kind kind) {
    boolean numbered = kind == StoredFile.Kind.SIDE || kind == StoredFile.Kind.COPY;
    return new StoredFile(kind, generation, numbered ? ++serial : 0, context.cluster().topics());
  }

  void add(StoredFile file, long size) {
    file.size = size;
    files.add(file);
  }

  void onImageTaken(long of, Image image) {
    awaitedByImage.put(of, image.segmentsAwaited());
  }

  void onImageDurable(long of) {
    imageGeneration = of;
    awaitedByImage.headMap(of).clear();
  }

  /**
   * Whether a full segment is kept only for entries that the image lacks and are applied by now.
   */
  boolean imageOutdated(long segmentBytes) {
    Set<Long> awaited = awaitedByImage.lastEntry().getValue();
    return files.stream()
        .anyMatch(
            file ->
                file.kind == StoredFile.Kind.JOURNAL
                    && awaited.contains(file.generation)
                    && file.size >= segmentBytes
                    && file.extents.isEmpty()
                    && topics.stream().noneMatch(log -> log.awaits(file)));
  }

  long retainedBytes(int topic) {
    return files.stream().mapToLong(file -> file.bytesOf(topic)).sum();
  }

  void deleteGarbage() {
    if (deleting) {
      return;
    }
    List<StoredFile> garbage = files.stream().filter(this::dead).toList();
    int floorBytes = FloorFiles.bytesFor(topics);
    if (!garbage.isEmpty()) {
      List<Floors> floors = topics.stream().map(Floors::of).toList();
      tidy(
          () -> {
            floorFiles.write(floors);
            for (StoredFile file : garbage) {
              context.disk().delete(file.name());
            }
            return garbage;
          },
          deleted -> deleted.forEach(files::remove));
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

  private boolean dead(StoredFile file) {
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
