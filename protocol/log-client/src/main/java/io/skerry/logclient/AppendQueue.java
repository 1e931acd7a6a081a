package io.skerry.logclient;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One topic's entries from all of a process's regions, packed in appends and pipelined in order. An
 * append stays until each of its regions has committed it or is fenced, so sending the queue again
 * from its head fills any gap. Writers hear of their entries in order. While all goes well, entries
 * travel in a {@link BatchQueue} instead.
 */
final class AppendQueue {
  private static final int KEPT_BYTES = 256 << 10;
  private static final long GAP_RESEND_NANOS = 20_000_000;

  /** A smaller append costs the log more as a message than for its bytes. */
  private static final int SMALL_BYTES = 4 << 10;

  private static final class Append {
    final LogMessage.Append message;

    /** For each record. */
    final Writer[] writers;

    final long sealedNanos;
    boolean answered;

    Append(LogMessage.Append message, Writer[] writers, long sealedNanos) {
      this.message = message;
      this.writers = writers;
      this.sealedNanos = sealedNanos;
    }

    int bytes() {
      return message.records().length();
    }
  }

  private final int topic;
  private final Loop loop;
  private final LogNodes nodes;
  private final Deque<Append> sent = new ArrayDeque<>();
  private final Deque<Append> unsent = new ArrayDeque<>();

  // The append that is being filled.
  private final List<Writer> writers = new ArrayList<>();

  private ByteWriter records = new ByteWriter();

  private final SendWindow window;

  /** When the oldest append became the oldest. */
  private long progressNanos;

  private long rewindNanos;
  private long excusedNanos;
  private int fruitlessResends;

  AppendQueue(int topic, Loop loop, LogNodes nodes) {
    this.topic = topic;
    this.loop = loop;
    this.nodes = nodes;
    window = new SendWindow(loop);
    rewindNanos = loop.nowNanos();
    progressNanos = rewindNanos;
    excusedNanos = rewindNanos;
  }

  void add(Writer writer, long sequence, Slice entry) {
    writers.add(writer);
    AppendRecords.write(records, writer.region(), writer.epoch(), sequence, entry);
    if (records.size() >= SendWindow.MESSAGE_BYTES) {
      seal();
    }
  }

  void seal() {
    if (writers.isEmpty()) {
      return;
    }
    var message = new LogMessage.Append(topic, nodes.nextRequestId(), Slice.of(records.toArray()));
    unsent.add(new Append(message, writers.toArray(new Writer[0]), loop.nowNanos()));
    startAfresh();
  }

  /** Has the writers add the entries that are not sealed again, now that they go in batches. */
  void giveBackUnsealed() {
    AppendRecords cursor = new AppendRecords();
    cursor.reset(records.slice());
    for (Writer writer : writers) {
      cursor.next();
      writer.appendAgain(cursor.sequence(), cursor.entry());
    }
    startAfresh();
  }

  private void startAfresh() {
    writers.clear();
    records = records.array().length > KEPT_BYTES ? new ByteWriter(KEPT_BYTES) : records;
    records.reset();
  }

  boolean isEmpty() {
    return sealedCount() == 0 && writers.isEmpty();
  }

  /** Whether the append that is being filled is small, and at least so many are ahead of it. */
  boolean isSmallBehind(int appends) {
    return sealedCount() >= appends && records.size() < SMALL_BYTES;
  }

  int sealedCount() {
    return sent.size() + unsent.size();
  }

  /** How long the oldest append has held up the queue; negative if there is none. */
  long stalledNanos() {
    Append oldest = sent.isEmpty() ? unsent.peekFirst() : sent.getFirst();
    long nowNanos = loop.nowNanos();
    return oldest == null ? -1 : Math.min(nowNanos - oldest.sealedNanos, nowNanos - progressNanos);
  }

  /** How long the next append has waited to be sent. */
  long queuedNanos() {
    return unsent.isEmpty() ? 0 : loop.nowNanos() - unsent.getFirst().sealedNanos;
  }

  void sendNew(Address leader) {
    while (!unsent.isEmpty() && window.hasRoom()) {
      Append append = unsent.remove();
      sent.add(append);
      window.onSent(append.bytes());
      if (!append.answered) {
        nodes.sendAppend(leader, append.message);
      }
    }
  }

  /** Treats all that is unanswered as not yet sent. */
  void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
    window.rewind();
    rewindNanos = loop.nowNanos();
  }

  /** Starts the wait before a resend again, since nothing has been lost so far. */
  void excuseDelay() {
    excusedNanos = loop.nowNanos();
  }

  /** Returns whether it did send again. */
  boolean resendIfUnanswered(Address leader, long patienceNanos) {
    long nowNanos = loop.nowNanos();
    long waitedNanos =
        Math.min(stalledNanos(), Math.min(nowNanos - rewindNanos, nowNanos - excusedNanos));
    if (waitedNanos <= patienceNanos << Math.min(fruitlessResends, 1)) {
      return false;
    }
    fruitlessResends++;
    rewind();
    sendNew(leader);
    return true;
  }

  /** The regions that have entries here, in ascending order. */
  int[] regions() {
    return sealed().stream()
        .flatMap(append -> Arrays.stream(append.writers))
        .mapToInt(Writer::region)
        .distinct()
        .sorted()
        .toArray();
  }

  private List<Append> sealed() {
    return Stream.concat(sent.stream(), unsent.stream()).toList();
  }

  /**
   * Packs the records that the log has stored already in appends of their own, at the head. A log
   * with no room answers those, and no others. Each writer's records must stay in order, so those
   * that {@code stored} picks have to be its first.
   */
  void putFirst(Predicate<AppendRecords> stored) {
    seal();
    List<Append> before = sealed();
    if (comeFirst(before, stored)) {
      return;
    }
    rewind();
    unsent.clear();
    repack(before, stored);
    repack(before, stored.negate());
  }

  private static boolean comeFirst(List<Append> appends, Predicate<AppendRecords> stored) {
    boolean anyOther = false;
    AppendRecords cursor = new AppendRecords();
    for (Append append : appends) {
      boolean anyStored = false;
      for (cursor.reset(append.message.records()); cursor.next(); ) {
        boolean isStored = stored.test(cursor);
        anyStored |= isStored;
        anyOther |= !isStored;
      }
      if (anyStored && anyOther) {
        return false;
      }
    }
    return true;
  }

  private void repack(List<Append> appends, Predicate<AppendRecords> wanted) {
    AppendRecords cursor = new AppendRecords();
    for (Append append : appends) {
      cursor.reset(append.message.records());
      for (Writer writer : append.writers) {
        cursor.next();
        if (wanted.test(cursor)) {
          add(writer, cursor.sequence(), cursor.entry());
        }
      }
      // No append may grow, since a smaller one may fit.
      seal();
    }
  }

  /** Takes the answer to one append. */
  void onAnswer(long id, List<LogMessage.Refusal> refusals) {
    Append append = find(id);
    if (append == null) {
      return;
    }
    append.answered |= refusals.isEmpty() || leavesNoGap(append, refusals);

    while (!sent.isEmpty() && sent.getFirst().answered) {
      release(sent.removeFirst());
    }
    // The log answers in order, so an earlier append or its answer was lost.
    if (find(id) != null && loop.nowNanos() - rewindNanos > GAP_RESEND_NANOS) {
      rewind();
    }
  }

  private @Nullable Append find(long id) {
    for (Append append : sent) {
      if (append.message.id() == id) {
        return append;
      }
    }
    return null;
  }

  /** Tells the writers that are fenced, and says whether all others have their records stored. */
  private boolean leavesNoGap(Append append, List<LogMessage.Refusal> refusals) {
    boolean whole = true;
    AppendRecords own = new AppendRecords();
    own.reset(append.message.records());
    for (Writer writer : append.writers) {
      own.next();
      whole &= writer.takeRefusals(refusals, own.sequence());
    }
    return whole;
  }

  private void release(Append append) {
    window.onCommitted(append.bytes());
    progressNanos = loop.nowNanos();
    fruitlessResends = 0;
    AppendRecords cursor = new AppendRecords();
    cursor.reset(append.message.records());
    for (Writer writer : append.writers) {
      cursor.next();
      writer.onCommitted(cursor.sequence(), cursor.entry(), false);
    }
  }
}
