package io.skerry.storage.census;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.query.node.RegionSource;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/** A storage node's side of {@link SeriesMessage}. It does nothing until it is asked. */
public final class SeriesCensus {
  private static final int WAITING_BYTES_MAX = 16 << 20;
  private static final int PROBES_MAX = 64;

  /** A count that is yet to be answered. */
  private final class Question {
    final Address from;
    final SeriesMessage.Count count;
    final long moment = known.now();

    /** The tables that are being read for it. */
    final Set<KnownSeries.Table> awaited = new LinkedHashSet<>();

    /** Those that are being read further back for it. */
    final Set<KnownSeries.Table> reaching = new LinkedHashSet<>();

    Question(Address from, SeriesMessage.Count count) {
      this.from = from;
      this.count = count;
    }

    boolean waits() {
      awaited.removeIf(
          table -> table.hashes() == null ? !table.isAwaited() : table.hasTried(moment));
      reaching.removeIf(
          table -> table.hasFailed(moment) || table.covers(count.oldestMillis().orElseThrow()));
      return !awaited.isEmpty() || !reaching.isEmpty();
    }
  }

  private final Loop loop;

  private final Network.Channel<SeriesMessage> channel;
  private final KnownSeries known;
  private final RegionScans probes;
  private final PaidSeries paid;

  /** Each with the end of its patience. */
  private final Map<Question, Loop.Timer> waiting = new LinkedHashMap<>();

  private long waitingBytes;

  /** The regions' tables of series may take {@code memoryBytes} together. */
  public SeriesCensus(NodeContext context, RegionSource regions, long memoryBytes) {
    loop = context.loop();

    known = new KnownSeries(context, regions, memoryBytes, this::answerWaiting);
    paid = new PaidSeries(loop);
    probes = new RegionScans(loop, regions);
    channel = context.network().open(SeriesMessage.PROTOCOL, this::receive);
  }

  private void receive(Address from, SeriesMessage message) {
    switch (message) {
      case SeriesMessage.Count count -> ask(new Question(from, count));
      case SeriesMessage.Learn learn -> learn(from, learn);
      case SeriesMessage.Probe probe when probes.pending() < PROBES_MAX ->
          probes.run(
              probe.region(),
              /* slow= */ false,
              () -> {},
              snapshot -> FirstPoint.is(probe, snapshot),
              first ->
                  first.ifPresent(
                      is -> channel.send(from, new SeriesMessage.Probed(probe.id(), is))));
      case SeriesMessage.Probe _,
          SeriesMessage.Counted _,
          SeriesMessage.Probed _,
          SeriesMessage.Learned _ -> {}
    }
  }

  private void ask(Question question) {
    if (!answer(question, waitingBytes < WAITING_BYTES_MAX)) {
      waiting.put(question, loop.after(SeriesMessage.PATIENCE, () -> retry(question, false)));
      waitingBytes += question.count.rows().length();
    }
  }

  private void answerWaiting() {
    for (Question question : List.copyOf(waiting.keySet())) {
      if (!question.waits()) {
        retry(question, true);
      }
    }
  }

  private void retry(Question question, boolean mayWait) {
    if (answer(question, mayWait)) {
      Objects.requireNonNull(waiting.remove(question)).cancel();
      waitingBytes -= question.count.rows().length();
    }
  }

  /** Returns false, and sends nothing, if it may wait and a region's table is being read for it. */
  private boolean answer(Question question, boolean mayWait) {
    LongHashSet fresh = new LongHashSet();
    LongHashSet pending = new LongHashSet();
    BitSet newFields = new BitSet();
    int firstField = 0;
    int exampleRow = 0;
    int exampleField = 0;
    int unchecked = 0;
    boolean unsure = false;
    Optional<Long> oldest = question.count.oldestMillis();
    for (var rows = new SeriesHashes.Reader(question.count.rows()); rows.next(); ) {
      KnownSeries.Table table = known.of(rows.region(), rows.epoch());
      HashFilter hashes = table.hashes();
      if (hashes == null) {
        question.awaited.add(table);
        unchecked++;
        for (int field = 0; table.isExpected() && field < rows.fields(); field++) {
          pending.add(rows.series(field));
        }
      } else if (oldest.isPresent() && !table.covers(oldest.get()) && hasNewSeries(rows, hashes)) {
        unchecked++;
        if (!table.hasFailed(question.moment)) {
          table.readBackTo(oldest.get());
          question.reaching.add(table);
        }
        for (int field = 0; field < rows.fields(); field++) {
          boolean unknown = SpelledSeries.isNew(hashes, rows, field);
          if (unknown && !table.cannotReachBack()) {
            pending.add(rows.series(field));
          } else if (unknown) {
            unsure = true;
            fresh.add(rows.series(field));
            newFields.set(firstField + field);
            exampleRow = rows.row();
            exampleField = field;
          }
        }
      } else if (mayHaveNewSeries(rows, hashes)) {
        boolean allKnown = true;
        for (int field = 0; field < rows.fields(); field++) {
          if (SpelledSeries.isNew(hashes, rows, field)) {
            allKnown = false;
            fresh.add(rows.series(field));
            newFields.set(firstField + field);
            exampleRow = rows.row();
            exampleField = field;
          }
        }
        if (allKnown && hashes.isWhole()) {
          table.add(rows.allSeries());
        } else if (!allKnown && !table.isCurrent(question.moment)) {
          unsure = true;
          table.catchUp(question.moment);
          question.awaited.add(table);
        }
      }
      firstField += rows.fields();
    }
    if (mayWait && question.waits()) {
      return false;
    }
    channel.send(
        question.from,
        new SeriesMessage.Counted(
            question.count.id(),
            fresh.size(),
            exampleRow,
            exampleField,
            unchecked,
            newFields.toLongArray(),
            unsure,
            pending.size()));
    return true;
  }

  private static boolean hasNewSeries(SeriesHashes.Reader row, HashFilter hashes) {
    return IntStream.range(0, row.fields())
        .anyMatch(field -> SpelledSeries.isNew(hashes, row, field));
  }

  /** A whole table also remembers rows, so a known one takes one look-up for all its fields. */
  private static boolean mayHaveNewSeries(SeriesHashes.Reader row, HashFilter hashes) {
    return !hashes.isWhole() || hashes.isNew(row.allSeries());
  }

  private void learn(Address from, SeriesMessage.Learn learn) {
    BitSet newFields = BitSet.valueOf(learn.newFields());
    int bit = 0;
    int unpaid = 0;
    for (var rows = new SeriesHashes.Reader(learn.rows()); rows.next(); ) {
      KnownSeries.Table table = known.of(rows.region(), rows.epoch());
      for (int field = 0; field < rows.fields(); field++) {
        SpelledSeries.add(table::add, rows, field);
        unpaid += newFields.get(bit++) && paid.pay(rows.series(field)) ? 1 : 0;
      }
    }
    if (!newFields.isEmpty()) {
      channel.send(from, new SeriesMessage.Learned(learn.id(), unpaid));
    }
  }
}
