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

  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final StoredFormat<Content> FORMAT =
      StoredFormat.of("skerry-witness", 1, Content.class);
  private static final String NAME = "witness";
  private static final int MAX_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private final NodeContext context;
  private final LogClient log;
  private final Map<Integer, CommitPoint> latest = new TreeMap<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long version;
  private long writtenVersion;
  private boolean busy;
  private boolean overdue;
  private boolean failing;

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
    if (overdue || (version == writtenVersion && waiters.isEmpty())) {
      task.run();
    } else {
      waiters.add(new Waiter(version, task));
      writeIfDue();
    }
  }

  private void onRead(List<CommitPoint> commits) {
    log.recall(commits);
    witness(commits);
  }

  private void writeIfDue() {
    if (!busy && version > writtenVersion) {
      Content content = new Content(List.copyOf(latest.values()));
      onDisk(() -> write(content), _ -> {});
    }
  }

  private <T> void onDisk(Callable<T> job, Consumer<T> onDone) {
    busy = true;
    long begunAt = version;
    Loop.Timer timer =
        context
            .loop()
            .after(
                PATIENCE,
                () -> {
                  overdue = true;
                  releaseThrough(version);
                });
    Runnable end =
        () -> {
          timer.cancel();
          busy = false;
          overdue = false;
          writtenVersion = begunAt;
          writeIfDue();
          releaseThrough(begunAt);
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
    while (!waiters.isEmpty() && waiters.getFirst().version <= last) {
      waiters.removeFirst().task.run();
    }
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

  private Content write(Content content) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeSized(FORMAT.encode(content));
    try (DiskFile file = context.disk().open(NAME)) {
      file.write(0, out.array(), 0, out.size());
    }
    return content;
  }
}
