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
import org.jspecify.annotations.Nullable;

/**
 * One topic's appends from all of a process's regions, packed in bundles and pipelined in order. A
 * bundle stays, unchanged, until each of its regions has committed it or is fenced, so sending the
 * queue again from its head fills any gap.
 */
final class AppendQueue {
  private static final int BUNDLE_BYTES = 1 << 20;
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int SPARE_BUNDLES = 4;
  private static final long GAP_RESEND_NANOS = 20_000_000;

  private static final class Bundle {
    final ByteWriter records = new ByteWriter();
    final List<Writer> writers = new ArrayList<>();

    /** For each of the writers, its last sequence here. */
    long[] sequences = new long[8];

    long id;
  }

  private final int topic;
  private final Loop loop;
  private final LogNodes nodes;
  private final Deque<Bundle> sent = new ArrayDeque<>();
  private final Deque<Bundle> unsent = new ArrayDeque<>();
  private final Deque<Bundle> spare = new ArrayDeque<>();
  private @Nullable Bundle open;
  private long sentBytes;

  /** When the oldest bundle became the oldest. */
  private long progressNanos;

  private long rewindNanos;
  private int fruitlessResends;

  AppendQueue(int topic, Loop loop, LogNodes nodes) {
    this.topic = topic;
    this.loop = loop;
    this.nodes = nodes;
    rewindNanos = loop.nowNanos();
  }

  void add(Writer writer, long sequence, Slice entry) {
    Bundle bundle = open;
    if (bundle == null) {
      bundle = spare.isEmpty() ? new Bundle() : spare.pop();
      bundle.id = nodes.nextRequestId();
      open = bundle;
    }
    int place = writer.placeInBundle;
    if (place >= bundle.writers.size() || !writer.equals(bundle.writers.get(place))) {
      place = bundle.writers.size();
      writer.placeInBundle = place;
      bundle.writers.add(writer);
      if (place == bundle.sequences.length) {
        bundle.sequences = Arrays.copyOf(bundle.sequences, place * 2);
      }
    }
    bundle.sequences[place] = sequence;
    AppendRecords.write(bundle.records, writer.region(), writer.epoch(), sequence, entry);
    if (bundle.records.size() >= BUNDLE_BYTES) {
      seal();
    }
  }

  void seal() {
    if (open != null) {
      if (isEmpty()) {
        progressNanos = loop.nowNanos();
      }
      unsent.add(open);
      open = null;
    }
  }

  boolean isEmpty() {
    return sent.isEmpty() && unsent.isEmpty();
  }

  /** How long the oldest bundle has held up the queue. */
  long stalledNanos() {
    return isEmpty() ? 0 : loop.nowNanos() - progressNanos;
  }

  void sendNew(Address leader) {
    while (!unsent.isEmpty() && sentBytes < WINDOW_BYTES) {
      Bundle bundle = unsent.remove();
      sent.add(bundle);
      sentBytes += bundle.records.size();
      nodes.send(leader, new LogMessage.Append(topic, bundle.id, bundle.records.slice()));
    }
  }

  /** Treats all that is unanswered as not yet sent. */
  void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
    sentBytes = 0;
    rewindNanos = loop.nowNanos();
  }

  void resendIfUnanswered(Address leader, long patienceNanos) {
    long waitedNanos = Math.min(stalledNanos(), loop.nowNanos() - rewindNanos);
    if (waitedNanos > patienceNanos << Math.min(fruitlessResends, 1)) {
      fruitlessResends++;
      rewind();
      sendNew(leader);
    }
  }

  void onAppended(LogMessage.Appended reply) {
    boolean oldest = !sent.isEmpty() && sent.getFirst().id == reply.id();
    Bundle bundle = find(reply.id());
    if (bundle == null) {
      return;
    }
    boolean gap = false;
    for (int i = 0; i < bundle.writers.size(); i++) {
      Writer writer = bundle.writers.get(i);
      RegionState refusal = refusalOf(writer, reply);
      if (refusal == null) {
        writer.onCommitted(bundle.sequences[i]);
      } else if (refusal.epoch() > writer.epoch()) {
        writer.onFenced(refusal);
      } else {
        writer.onCommitted(refusal.nextSequence() - 1);
        gap |= refusal.nextSequence() <= bundle.sequences[i];
      }
    }
    if (!gap) {
      release(bundle);
      if (oldest) {
        progressNanos = loop.nowNanos();
        fruitlessResends = 0;
      }
    } else if (loop.nowNanos() - rewindNanos > GAP_RESEND_NANOS) {
      rewind();
    }
  }

  private @Nullable Bundle find(long id) {
    for (Bundle bundle : sent) {
      if (bundle.id == id) {
        return bundle;
      }
    }
    return null;
  }

  private static @Nullable RegionState refusalOf(Writer writer, LogMessage.Appended reply) {
    for (int i = 0; i < reply.refusals().size(); i++) {
      if (reply.refusals().get(i).region() == writer.region()) {
        return reply.refusals().get(i).state();
      }
    }
    return null;
  }

  private void release(Bundle bundle) {
    sent.remove(bundle);
    sentBytes -= bundle.records.size();
    if (spare.size() < SPARE_BUNDLES && bundle.records.array().length <= BUNDLE_BYTES) {
      bundle.records.reset();
      bundle.writers.clear();
      spare.push(bundle);
    }
  }
}
