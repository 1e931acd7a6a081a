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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A process's entries for all the topics that one log node leads, a tick's worth to a batch. It
 * keeps nothing for each topic, so a tick costs the same however the regions are scattered.
 *
 * <p>It serves only while all goes well. At a gap, a late answer or a change of leader it
 * <i>spills</i>: its entries go to their topics' {@link AppendQueue}s, which know how to recover.
 */
final class BatchQueue {
  private static final int KEPT_BYTES = 256 << 10;

  /**
   * Writers apply all that they hear of at once, and this much holds up the loop for 2 to 3 ms.
   * Each answer also costs the cache misses of every region: see journal/fewer-answers.md.
   */
  private static final int BYTES_PER_ANSWER = 256 << 10;

  /** This much is worth a message, so it does not wait for the rest of a busy loop's turn. */
  private static final int LARGE_BYTES = 8 << 10;

  /** The log's delay in answering a batch with receipts, and some slack. */
  private static final long LAZY_NANOS = LogMessage.Committed.DELAY.toNanos() * 3 / 2;

  /**
   * A batch whose answer is this late is spilled, so that its topics look for their leaders. That
   * multiplies the work of a leader that is only slow, and a new one announces itself anyway.
   */
  private static final long LATE_NANOS = 1_000_000_000;

  private static final class Batch {
    final long id;
    final Slice runs;

    /** For each record. */
    final Writer[] writers;

    /** Where each begins among the runs. */
    final int[] starts;

    final long sealedNanos;

    /** From when the lack of an answer counts as a delay. */
    long dueNanos;

    boolean committed;
    boolean receiptsSent;

    Batch(long id, Slice runs, Writer[] writers, int[] starts, long sealedNanos) {
      this.id = id;
      this.runs = runs;
      this.writers = writers;
      this.starts = starts;
      this.sealedNanos = sealedNanos;
      dueNanos = sealedNanos + LAZY_NANOS;
    }

    /** A read mostly waits for one region, so the others' records are not even looked at. */
    void offerConfirmed(AppendRecords cursor) {
      for (int record = 0; record < writers.length; record++) {
        if (writers[record].awaitsConfirmed()) {
          cursor.reset(runs.slice(starts[record], runs.length() - starts[record]));
          var _ = cursor.next();
          writers[record].onUnanswered(cursor);
        }
      }
    }

    void forEachRecord(BiConsumer<Writer, AppendRecords> action) {
      AppendRecords cursor = new AppendRecords();
      int record = 0;
      for (BatchRuns run = new BatchRuns(runs); run.next(); ) {
        for (cursor.reset(run.records()); cursor.next(); ) {
          action.accept(writers[record++], cursor);
        }
      }
    }
  }

  private final Address leader;
  private final Loop loop;
  private final LogNodes nodes;
  private final Consumer<BatchQueue> onUnsent;
  private final List<TopicLink> topics = new ArrayList<>();
  private final Deque<Batch> sent = new ArrayDeque<>();
  private final Deque<Batch> unsent = new ArrayDeque<>();

  // The batch that is being filled, and its last run.
  private ByteWriter runs = new ByteWriter();
  private Writer[] writers = new Writer[16];
  private int[] starts = new int[writers.length];
  private int records;
  private boolean answerWanted;
  private @Nullable Recipient runRecipient;
  private long runCut;
  private int runStart;
  private boolean offering;

  private final SendWindow window;

  /** Of the batches since the last that asked to be answered at once. */
  private int unhurriedBytes;

  /** When the oldest batch became the oldest, or was last known to be on its way. */
  private long progressNanos;

  /** After a call of {@code onUnsent}, {@link #send} must follow soon. */
  BatchQueue(Address leader, Loop loop, LogNodes nodes, Consumer<BatchQueue> onUnsent) {
    this.leader = leader;
    this.loop = loop;
    this.nodes = nodes;
    this.onUnsent = onUnsent;
    window = new SendWindow(loop);
    progressNanos = loop.nowNanos();
  }

  /** Takes a topic's entries from now on. All its earlier ones must be committed. */
  void join(TopicLink topic) {
    topics.add(topic);
  }

  @SuppressWarnings("ReferenceEquality")
  void add(Writer writer, long sequence, Slice entry, @Nullable Recipient recipient, long cut) {
    if (records == 0 || recipient != runRecipient || cut != runCut) {
      beginRun(recipient, cut);
    }
    if (records == writers.length) {
      writers = Arrays.copyOf(writers, 2 * records);
      starts = Arrays.copyOf(starts, writers.length);
    }
    starts[records] = runs.size();
    writers[records++] = writer;
    AppendRecords.write(runs, writer.region(), writer.epoch(), sequence, entry);
    if (runs.size() >= SendWindow.MESSAGE_BYTES) {
      answerWanted = true;
      seal();
    }
  }

  private void beginRun(@Nullable Recipient recipient, long cut) {
    if (records == 0) {
      onUnsent.accept(this);
    } else {
      BatchRuns.end(runs, runStart);
    }
    runRecipient = recipient;
    runCut = cut;
    runStart = BatchRuns.begin(runs, recipient, cut);
    answerWanted |= recipient == null;
  }

  /** How many entries wait to be sealed. */
  int openRecords() {
    return records;
  }

  private void seal() {
    if (records == 0) {
      return;
    }
    BatchRuns.end(runs, runStart);
    unsent.add(
        new Batch(
            nodes.nextRequestId(),
            Slice.of(runs.toArray()),
            Arrays.copyOf(writers, records),
            Arrays.copyOf(starts, records),
            loop.nowNanos()));
    if (answerWanted) {
      expectAnswers();
    }
    records = 0;
    answerWanted = false;
    runs = runs.array().length > KEPT_BYTES ? new ByteWriter(KEPT_BYTES) : runs;
    runs.reset();
  }

  void send() {
    seal();
    sendSealed();
  }

  /** Says whether it did. */
  boolean sendIfLarge() {
    boolean large = runs.size() >= LARGE_BYTES;
    if (large) {
      send();
    }
    return large;
  }

  private void sendSealed() {
    while (!unsent.isEmpty() && window.hasRoom()) {
      Batch batch = unsent.remove();
      sent.add(batch);
      window.onSent(batch.runs.length());
      if (window.isHalfFull()) {
        expectAnswers();
      }
      unhurriedBytes += batch.runs.length();
      boolean hurried = batch.dueNanos - loop.nowNanos() <= 0 || unhurriedBytes >= BYTES_PER_ANSWER;
      unhurriedBytes = hurried ? 0 : unhurriedBytes;
      var message = new LogMessage.Batch(batch.id, batch.runs, hurried);
      if (batch.runs.length() >= LARGE_BYTES) {
        nodes.sendNow(leader, message);
      } else {
        nodes.send(leader, message);
      }
    }
  }

  /** Has the writers hear without delay of all that has been added. */
  void hurry() {
    boolean news = !sent.isEmpty() && sent.getLast().dueNanos - loop.nowNanos() > 0;
    expectAnswers();
    answerWanted = records > 0;
    if (news) {
      nodes.send(leader, new LogMessage.Hurry());
    }
  }

  /** Shows the writers their unanswered entries, once for all who ask in this turn. */
  void offerUnanswered() {
    if (!offering) {
      offering = true;
      loop.atTurnEnd(
          () -> {
            offering = false;
            AppendRecords cursor = new AppendRecords();
            sent.forEach(batch -> batch.offerConfirmed(cursor));
          });
    }
  }

  private void expectAnswers() {
    long nowNanos = loop.nowNanos();
    for (Deque<Batch> batches : List.of(unsent, sent)) {
      for (Batch batch : batches.reversed()) {
        if (batch.dueNanos - nowNanos <= 0) {
          break;
        }
        batch.dueNanos = nowNanos;
      }
    }
  }

  boolean isEmpty() {
    return sent.isEmpty();
  }

  /** How long the oldest batch has held up the queue; negative until its answer is due. */
  long stalledNanos() {
    long nowNanos = loop.nowNanos();
    return sent.isEmpty()
        ? -1
        : Math.min(nowNanos - sent.getFirst().dueNanos, nowNanos - progressNanos);
  }

  /** How long the next batch has waited for room in the window. */
  long queuedNanos() {
    return unsent.isEmpty() ? 0 : loop.nowNanos() - unsent.getFirst().sealedNanos;
  }

  /** Starts the wait for an answer again, since nothing has been lost so far. */
  void excuseDelay() {
    progressNanos = loop.nowNanos();
  }

  void spillIfLate() {
    if (!sent.isEmpty() && nodes.busyWith(leader)) {
      excuseDelay();
    } else if (stalledNanos() > LATE_NANOS) {
      spill();
    }
  }

  /** Writers hear of their entries in order, whatever the order of the answers. */
  void onCommitted(LogMessage.Committed answer) {
    for (long id : answer.batches()) {
      Batch batch = find(id);
      if (batch != null) {
        batch.committed = true;
        batch.receiptsSent = answer.receiptsSent();
      }
      releaseCommitted();
    }
    sendSealed();
  }

  /** Goes on if the log has refused only writers that are fenced, as at every move. */
  void onSpill(LogMessage.Spill answer) {
    Batch batch = find(answer.batch());
    if (batch == null) {
      return;
    }
    boolean[] settled = {!answer.refusals().isEmpty()};
    batch.forEachRecord(
        (writer, record) ->
            settled[0] &= writer.takeRefusals(answer.refusals(), record.sequence()));
    if (settled[0]) {
      batch.committed = true;
      releaseCommitted();
      sendSealed();
    } else {
      spill();
    }
  }

  private void releaseCommitted() {
    while (!sent.isEmpty() && sent.getFirst().committed) {
      release(sent.removeFirst());
    }
  }

  private @Nullable Batch find(long id) {
    for (Batch batch : sent) {
      if (batch.id == id) {
        return batch;
      }
    }
    return null;
  }

  private void release(Batch batch) {
    window.onCommitted(batch.runs.length());
    progressNanos = loop.nowNanos();
    AppendRecords cursor = new AppendRecords();
    int record = 0;
    for (BatchRuns run = new BatchRuns(batch.runs); run.next(); ) {
      boolean receiptSent = batch.receiptsSent && run.recipient().length() > 0;
      for (cursor.reset(run.records()); cursor.next(); ) {
        batch.writers[record++].onCommitted(cursor.sequence(), cursor.entry(), receiptSent);
      }
    }
  }

  /** Gives every topic its entries back, and is then as new. */
  void spill() {
    seal();
    topics.forEach(TopicLink::leaveBatches);
    topics.clear();
    sent.addAll(unsent);
    unsent.clear();
    for (Batch batch : sent) {
      batch.forEachRecord(
          (writer, record) -> writer.appendAgain(record.sequence(), record.entry()));
    }
    sent.clear();
    window.rewind();
  }
}
