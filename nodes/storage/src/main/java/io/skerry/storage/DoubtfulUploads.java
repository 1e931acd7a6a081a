package io.skerry.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Keeps a purge from ending while the store may yet apply one of this node's uploads, which could
 * bring erased points back. The node answers the purge's wipe only once every {@linkplain LatePuts
 * unanswered upload} from before it has had its time, and the regions are swept once more after
 * that. For example, after a timeout at 12:00 a purge on S3 ends no sooner than 12:15.
 *
 * <p>Nobody knows what a crashed process was uploading, so its successor starts in doubt. One that
 * stops with nothing in doubt leaves a note in the store, which spares its successor that wait.
 */
final class DoubtfulUploads {
  private static final String NOTES = "cluster/stopped/";

  /**
   * This start of the node.
   *
   * @param isClean whether it is the first, or follows one that left a note
   */
  private record Start(long number, boolean isClean) {}

  private final NodeContext context;
  private final Loop loop;
  private final LatePuts puts;
  private OptionalLong startNumber = OptionalLong.empty();
  private long unanswered;

  /** Until when the uploads of this process, and of earlier ones, may land. */
  private long ownNanos;

  private long inheritedNanos;

  /** The purge that waits, and the doubts from before it. Later uploads hold none of its points. */
  private long waitingId;

  private long waitingNanos;
  private long settledId;

  DoubtfulUploads(NodeContext context) {
    this.context = context;
    loop = context.loop();
    puts = context.store().latePuts();
    ownNanos = loop.nowNanos();
    waitingNanos = ownNanos;
    inheritedNanos = ownNanos + puts.window().toNanos();
    if (puts.window().isPositive()) {
      new RetriedJob(loop, Loop.Pool.IO).run(this::findStart, this::onStart, (_, _) -> {});
    }
  }

  /** Notes the uploads that have gone unanswered since the last call. */
  void tick() {
    long count = puts.unanswered();
    if (count > unanswered) {
      unanswered = count;
      ownNanos = loop.nowNanos() + puts.window().toNanos();
    }
  }

  /** Whether this process may have stored objects that it knows nothing of. */
  boolean hadAny() {
    return unanswered > 0;
  }

  /**
   * Returns the latest purge that no upload can undo any more.
   *
   * @param purgedId that of a purge which has rewritten its files, and of whose points this node
   *     begins no further upload
   */
  long settledThrough(long purgedId) {
    tick();
    settle();
    if (waitingId == settledId && purgedId > settledId) {
      waitingId = purgedId;
      waitingNanos = ownNanos;
      settle();
    }
    return settledId;
  }

  /** For how much longer a purge waits. */
  Duration left() {
    return waitingId == settledId ? Duration.ZERO : Duration.ofNanos(nanosLeft(waitingNanos));
  }

  /** Ends this process's uploads, and leaves its note if it can. */
  void stop(Runnable done) {
    boolean idle = startNumber.isPresent() && puts.end();
    tick();
    if (idle && nanosLeft(ownNanos) == 0) {
      var note = Slice.of(noteOf(startNumber.getAsLong()));
      loop.offload(
          Loop.Pool.IO,
          () -> {
            context.store().put(NOTES + context.self().id(), note);
            return note;
          },
          _ -> done.run(),
          _ -> done.run());
    } else {
      done.run();
    }
  }

  private void settle() {
    if (nanosLeft(waitingNanos) == 0) {
      settledId = waitingId;
    }
  }

  private long nanosLeft(long ownUntilNanos) {
    long now = loop.nowNanos();
    return Math.max(0, Math.max(ownUntilNanos - now, inheritedNanos - now));
  }

  private Start findStart() throws IOException {
    long number =
        NodeDirectory.newest(context.store(), context.self())
            .filter(start -> start.token() == context.incarnation())
            .map(Incarnation::number)
            .orElseThrow(() -> new IOException("another process has taken this node's place"));
    return new Start(
        number,
        number == 1
            || context
                .store()
                .get(NOTES + context.self().id())
                .filter(note -> Arrays.equals(note, noteOf(number - 1)))
                .isPresent());
  }

  private void onStart(Start start) {
    startNumber = OptionalLong.of(start.number);
    if (start.isClean) {
      inheritedNanos = loop.nowNanos();
    }
  }

  private static byte[] noteOf(long startNumber) {
    return Long.toString(startNumber).getBytes(US_ASCII);
  }
}
