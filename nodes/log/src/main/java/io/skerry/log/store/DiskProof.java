package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.codec.Codec;
import io.skerry.base.env.Disk;
import io.skerry.base.env.Marker;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Lets the next process on this machine prove that its disk is not old. It keeps the journal's
 * durable end in the {@link Marker}, and does so before any peer hears of that end.
 *
 * <p>A start trusts a topic's log if all of these hold:
 *
 * <ul>
 *   <li>The marker is of the node's previous start, so no process has promised anything since. A
 *       start that held the marker and wrote no note has promised nothing, and does not count.
 *   <li>The journal loads, undamaged, up to the marker's batch. Each start draws its batch numbers
 *       at random, so no other disk has them.
 *   <li>That process {@linkplain TopicLog#trusted trusted} the log itself. One that crashed while
 *       it recovered from an old disk has proved nothing.
 * </ul>
 */
public final class DiskProof {
  /** More batches than are ever written before the first of them is known to be durable. */
  private static final long MOST_UNNOTED_BATCHES = 1 << 10;

  private static final int FRAME_BYTES = 2 * Integer.BYTES;

  /**
   * What the marker holds, behind its length and checksum.
   *
   * @param nextBatch the first that was not known to be durable
   * @param loadedBatch until one is, where the journal ended at the start; then 0
   */
  record Note(long start, long nextBatch, long loadedBatch, List<Integer> topics) {
    Note of(long laterStart) {
      return new Note(laterStart, nextBatch, loadedBatch, topics);
    }

    boolean isReachedBy(long journalEnd) {
      return (loadedBatch > 0 && journalEnd == loadedBatch)
          || (journalEnd >= nextBatch && journalEnd - nextBatch <= MOST_UNNOTED_BATCHES);
    }
  }

  private final Codec<Note> codec = Codec.of(Note.class);
  private final ByteWriter out = new ByteWriter();
  private final Marker marker;
  private final long start;
  private long loadedBatch;
  private long firstBatch;

  /** {@code start} is the number of this process's incarnation. */
  DiskProof(Marker marker, long start) {
    this.marker = marker;
    this.start = start;
  }

  /**
   * Blocks. Comes before a start takes its number. It leaves its token behind the note, where any
   * note of its own replaces it. So if the next start finds that token both here and in the store,
   * it takes the note for that start's.
   */
  public static void noteAttempt(Disk disk, Incarnation start, ObjectStore store)
      throws IOException {
    var proof = new DiskProof(disk.takeMarker(), start.number());
    Note note = proof.inherited().orElse(null);
    if (note != null) {
      var attempted = new Incarnation(start.node(), note.start + 1, proof.attemptedToken());
      boolean passes =
          attempted.number() < start.number()
              && NodeDirectory.newest(store, start.node())
                  .filter(
                      it -> it.number() == attempted.number() && it.token() == attempted.token())
                  .isPresent();
      proof.write(passes ? note.of(attempted.number()) : note, start.token());
    }
  }

  /** The topics whose logs are as the last process left them, if the journal ends at this batch. */
  List<Integer> provenBy(long journalEnd) {
    loadedBatch = journalEnd;
    return inherited()
        .filter(note -> note.start + 1 == start && note.isReachedBy(journalEnd))
        .map(Note::topics)
        .orElse(List.of());
  }

  private Optional<Note> inherited() {
    byte[] bytes = marker.content().toArray();
    int length = bytes.length < FRAME_BYTES ? 0 : Bytes.getInt(bytes, 0);
    return length > 0
            && length <= bytes.length - FRAME_BYTES
            && Bytes.crc32c(bytes, FRAME_BYTES, length) == Bytes.getInt(bytes, Integer.BYTES)
        ? Optional.of(codec.decode(new Slice(bytes, FRAME_BYTES, length)))
        : Optional.empty();
  }

  /** For a marker with a sound note. */
  private long attemptedToken() {
    byte[] bytes = marker.content().toArray();
    int at = FRAME_BYTES + Bytes.getInt(bytes, 0);
    return at + Long.BYTES <= bytes.length ? Bytes.getLong(bytes, at) : 0;
  }

  /** Is first called before any batch is written. */
  void note(long durableBatch, Collection<TopicLog> logs) {
    firstBatch = firstBatch == 0 ? durableBatch + 1 : firstBatch;
    List<Integer> trusted =
        logs.stream()
            .filter(TopicLog::trusted)
            .map(TopicLog::topic)
            .limit(Marker.BYTES / Long.BYTES)
            .toList();
    write(
        new Note(start, durableBatch + 1, durableBatch < firstBatch ? loadedBatch : 0, trusted), 0);
  }

  private void write(Note note, long attemptedToken) {
    out.reset();
    out.writeLong(0);
    codec.write(note, out);
    int length = out.size() - FRAME_BYTES;
    Bytes.putInt(out.array(), 0, length);
    Bytes.putInt(out.array(), Integer.BYTES, Bytes.crc32c(out.array(), FRAME_BYTES, length));
    out.writeLong(attemptedToken);
    marker.write(out.slice());
  }
}
