package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's one stream of records, committed in batches: one write and one sync serve every topic.
 * The latest bytes stay in memory for readers that tail.
 */
final class Journal {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final int RECENT_CHUNKS = 4;
  private static final int TICKS_UNTIL_STALLED = 30;

  /**
   * Only one entry takes a chunk past this. It then has an array of its size, until it is synced.
   */
  private static final int MAX_CHUNK_BYTES = 16 << 20;

  /** Whole batches that lie one after another in a segment. */
  private static final class Chunk {
    final StoredFile segment;
    final long start;
    final ByteWriter bytes;
    long lastBatch;

    Chunk(StoredFile segment, ByteWriter bytes) {
      this.segment = segment;
      this.bytes = bytes;
      start = segment.size;
    }
  }

  private record Batch(long number, StoredFile segment, long position, Slice bytes, long image) {}

  private final Loop loop;

  private final SegmentWriter writer;
  private final WriteTimes times;
  private final int chunkBytes;
  private final Runnable onDurable;
  private final Metrics.Counter writtenBytes;
  private final Metrics.Durations syncs;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final ArrayDeque<Batch> closed = new ArrayDeque<>();
  private StoredFile segment;

  /** Where in the last chunk the batch that is being filled begins; -1 if there is none. */
  private int openAt = -1;

  private int recordEnd;
  private long nextBatch;
  private long durableBatch;
  private long imageRequired;
  private long imageDurable;
  private long pendingBytes;

  private boolean failing;
  private int waitingTicks;

  Journal(
      NodeContext context, int chunkBytes, StoredFile segment, long nextBatch, Runnable onDurable) {
    loop = context.loop();

    writer = new SegmentWriter(context.disk());
    times = new WriteTimes(loop);
    this.chunkBytes = chunkBytes;
    this.segment = segment;
    this.nextBatch = nextBatch;
    this.onDurable = onDurable;
    durableBatch = nextBatch - 1;
    writtenBytes =
        context.metrics().counter("skerry_log_written_bytes_total", "Bytes synced to the journal");
    syncs =
        context.metrics().durations("skerry_log_sync_seconds", "Time to write and sync a batch");
  }

  StoredFile segment() {
    return segment;
  }

  /** The batch that the next record joins. */
  long nextBatch() {
    return nextBatch;
  }

  long durableBatch() {
    return durableBatch;
  }

  long pendingBytes() {
    return pendingBytes;
  }

  WriteTimes times() {
    return times;
  }

  boolean failing() {
    return failing;
  }

  /** Counts ticks, so that a pause of the process is not taken for the disk's. */
  void tick() {
    waitingTicks = pendingBytes > 0 ? Math.min(waitingTicks + 1, TICKS_UNTIL_STALLED) : 0;
  }

  boolean stalled() {
    return waitingTicks == TICKS_UNTIL_STALLED;
  }

  /** The offset in the segment just past the last record that was appended. */
  int recordEnd() {
    return recordEnd;
  }

  void append(JournalRecord record) {

    JournalRecord.Checksums checksums = null;
    int weight = 0;
    if (record instanceof JournalRecord.Logged logged) {
      checksums = AppendChecksums.of(logged);
      weight = logged.entry().weight() + (checksums == null ? 0 : 2 * checksums.weight());
    }
    if (openAt >= 0 && chunks.getLast().bytes.size() + weight > MAX_CHUNK_BYTES) {
      closeBatch();
    }
    Chunk chunk = openAt < 0 ? chunkForNewBatch() : chunks.getLast();
    chunk.bytes.reserve(BatchHeader.BYTES + weight);
    int before = chunk.bytes.size();
    if (openAt < 0) {
      openAt = before;
      chunk.lastBatch = nextBatch;
    }
    if (checksums != null) {
      encode(checksums, chunk.bytes);
    }
    encode(record, chunk.bytes);
    recordEnd = Math.toIntExact(segment.size + chunk.bytes.size() - before);
    if (checksums != null) {
      encode(checksums.copyBehind(), chunk.bytes);
    }
    int added = chunk.bytes.size() - before;
    segment.size += added;
    segment.unsyncedBytes += added;
    segment.charge(record.topic(), added);
    pendingBytes += added;
  }

  /** Adds a record with a header of its own. */
  private static void encode(JournalRecord record, ByteWriter out) {
    int headerAt = out.size();
    out.reserve(BatchHeader.BYTES);
    out.setSize(headerAt + BatchHeader.BYTES);
    JournalRecord.CODEC.write(record, out);
    BatchHeader.cover(out.array(), headerAt, out.size());
  }

  private Chunk chunkForNewBatch() {
    Chunk last = chunks.peekLast();
    if (last != null && last.segment == segment && last.bytes.size() < chunkBytes) {
      return last;
    }
    ByteWriter bytes = new ByteWriter();
    while (chunks.size() >= RECENT_CHUNKS && chunks.getFirst().lastBatch <= durableBatch) {
      ByteWriter spare = chunks.removeFirst().bytes;
      bytes = spare.array().length <= 8 * chunkBytes ? spare : bytes;
    }
    bytes.reset();
    chunks.addLast(new Chunk(segment, bytes));
    return chunks.getLast();
  }

  /** The bytes at a position, if they are in memory, as all are that are not yet durable. */
  @Nullable Slice recent(StoredFile file, int position, int length) {
    for (Chunk chunk : chunks) {
      long offset = position - chunk.start;
      if (chunk.segment == file && offset >= 0 && offset + length <= chunk.bytes.size()) {
        return new Slice(chunk.bytes.array(), (int) offset, length);
      }
    }
    return null;
  }

  /**
   * Goes on in a new segment.
   *
   * @param afterImage whether what follows makes sense only over that segment's {@link Image}
   */
  void roll(StoredFile next, boolean afterImage) {
    closeBatch();
    segment = next;
    if (afterImage) {
      imageRequired = next.generation;
    }
  }

  /** Whether nothing more is written until an image is durable. */
  boolean awaitsImage() {
    return imageRequired > imageDurable;
  }

  void onImageDurable(long generation) {
    imageDurable = generation;
  }

  /** Starts to write what has been appended, unless a write is under way. */
  void flush() {
    if (times.writing()) {
      return;
    }
    if (closed.isEmpty() && !awaitsImage()) {
      closeBatch();
    }
    Batch batch = closed.peekFirst();
    if (batch != null && batch.image <= imageDurable) {
      times.begin();
      write(batch);
    }
  }

  private void closeBatch() {
    if (openAt >= 0) {
      Chunk chunk = chunks.getLast();
      Slice bytes = new Slice(chunk.bytes.array(), openAt, chunk.bytes.size() - openAt);
      closed.addLast(new Batch(nextBatch++, segment, chunk.start + openAt, bytes, imageRequired));
      openAt = -1;
    }
  }

  private void write(Batch batch) {
    loop.offload(
        Loop.Pool.JOURNAL,
        () ->
            times.time(
                () -> {
                  Slice bytes = batch.bytes;
                  BatchHeader.stamp(
                      bytes.array(),
                      bytes.offset(),
                      bytes.end(),
                      batch.number,
                      batch.segment.generation);
                  writer.write(batch.segment, batch.position, bytes);
                }),
        took -> {
          syncs.recordNanos(took.nanos());
          writtenBytes.add(batch.bytes.length());
          closed.removeFirst();
          batch.segment.unsyncedBytes -= batch.bytes.length();
          pendingBytes -= batch.bytes.length();
          durableBatch = batch.number;
          chunks.removeIf(
              chunk -> chunk.lastBatch <= durableBatch && chunk.bytes.size() > MAX_CHUNK_BYTES);
          times.end(took);
          failing = false;
          waitingTicks = 0;
          onDurable.run();
        },
        failure -> {
          if (!failing) {
            LOG.warn("cannot write the journal, and will keep trying: {}", failure.toString());
          }
          failing = true;
          loop.after(RETRY, () -> write(batch));
        });
  }
}
