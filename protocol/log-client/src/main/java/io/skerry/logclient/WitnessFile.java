package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Loop;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each topic's latest commit that a gateway has seen on its disk, so that it still testifies
 * after a restart. The file is not synced, and a disk that fails or hangs stops no write.
 */
public final class WitnessFile {
  /** Earlier releases never look for it, so it is stored at any format level. */
  @Since(5)
  record Content(List<CommitPoint> commits) {}

  private record Waiter(long version, Runnable task) {}

  private record Version(long number, Content content) {}

  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final StoredFormat<Content> FORMAT =
      StoredFormat.of("skerry-witness", 1, Content.class);
  private static final String NAME = "witness";
  private static final int MAX_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMillis(50);

  /** A job goes on to a newer version without waiting for the loop, but must report back soon. */
  private static final int WRITES_PER_JOB = 3;

  private final NodeContext context;
  private final LogClient log;
  private final Map<Integer, CommitPoint> latest = new TreeMap<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The disk's thread takes these too. Guarded by itself. */
  private final ArrayDeque<Waiter> eagerWaiters = new ArrayDeque<>();

  /** The newest that anyone waits for. */
  private volatile Version wanted = new Version(0, new Content(List.of()));

  /** The last that a job has written, which the loop may not have heard yet. */
  private volatile long versionOnDisk;

  private long version;
  private long writtenVersion;
  private boolean busy;
  private boolean overdue;
  private boolean failing;
  private Loop.Timer patience = () -> {};

  public WitnessFile(NodeContext context, LogClient log) {
    this.context = context;
    this.log = log;
    log.awaitRecall();
    onDisk(this::read, this::onRead);
  }

  /** See {@link LogClient#witness}. */
  public void witness(List<CommitPoint> points) {
    log.witness(points);
    for (CommitPoint point : points) {
      CommitPoint last = log.lastCommit(point.topic()).orElseThrow();
      if (!last.equals(latest.put(point.topic(), last))) {
        version++;
      }
    }
  }

  /** Runs a task once the file has all that was witnessed so far, or the disk has had its time. */
  public void whenWritten(Runnable task) {
    if (isWritten()) {
      task.run();
    } else {
      waiters.add(new Waiter(version, task));
      writeIfDue();
    }
  }

  /** The same, but on the disk's thread if that is first to know. The loop may be in a tick. */
  public void whenWrittenOnAnyThread(Runnable task) {
    if (isWritten()) {
      task.run();
      return;
    }
    synchronized (eagerWaiters) {
      eagerWaiters.add(new Waiter(version, task));
    }
    writeIfDue();
  }

  private boolean isWritten() {
    return overdue || (version == writtenVersion && waiters.isEmpty());
  }

  private void onRead(List<CommitPoint> commits) {
    log.recall(commits);
    witness(commits);
  }

  private void writeIfDue() {
    if (version > Math.max(writtenVersion, wanted.number)) {
      wanted = new Version(version, new Content(List.copyOf(latest.values())));
    }
    if (!busy && version > writtenVersion) {
      onDisk(this::writeWanted, _ -> {});
    }
  }

  /** On the disk's thread. */
  private long writeWanted() throws IOException {
    for (int writes = 0; writes < WRITES_PER_JOB && wanted.number > versionOnDisk; writes++) {
      Version next = wanted;
      write(next.content);
      versionOnDisk = next.number;
      releaseEagerThrough(next.number);
    }
    return versionOnDisk;
  }

  /** Each write has its own time. */
  private void awaitDisk() {
    long before = versionOnDisk;
    patience =
        context
            .loop()
            .after(
                PATIENCE,
                () -> {
                  if (versionOnDisk > before) {
                    awaitDisk();
                  } else {
                    overdue = true;
                    releaseThrough(version);
                  }
                });
  }

  private <T> void onDisk(Callable<T> job, Consumer<T> onDone) {
    busy = true;
    long begunAt = version;
    awaitDisk();
    Runnable end =
        () -> {
          patience.cancel();
          busy = false;
          overdue = false;
          writtenVersion = Math.max(begunAt, versionOnDisk);
          writeIfDue();
          releaseThrough(writtenVersion);
        };
    context
        .loop()
        .offload(
            Loop.Pool.JOURNAL,
            job,
            result -> {
              failing = false;
              onDone.accept(result);
              end.run();
            },
            failure -> {
              if (!failing) {
                LOG.warn("cannot keep the log's latest commits on disk: {}", failure.toString());
              }
              failing = true;
              end.run();
            });
  }

  private void releaseThrough(long last) {
    releaseEagerThrough(last);
    while (!waiters.isEmpty() && waiters.getFirst().version <= last) {
      waiters.removeFirst().task.run();
    }
  }

  private void releaseEagerThrough(long last) {
    List<Waiter> due = new ArrayList<>();
    synchronized (eagerWaiters) {
      while (!eagerWaiters.isEmpty() && eagerWaiters.getFirst().version <= last) {
        due.add(eagerWaiters.removeFirst());
      }
    }
    due.forEach(waiter -> waiter.task.run());
  }

  private List<CommitPoint> read() throws IOException {
    try (DiskFile file = context.disk().open(NAME)) {
      byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
      file.read(0, bytes, 0, bytes.length);
      return FORMAT.decode(new ByteReader(Slice.of(bytes)).readSized()).commits;
    } catch (MalformedException newOrTorn) {
      return List.of();
    }
  }

  private void write(Content content) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeSized(FORMAT.encode(content));
    try (DiskFile file = context.disk().open(NAME)) {
      file.write(0, out.array(), 0, out.size());
    }
  }
}
