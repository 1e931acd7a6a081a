package io.skerry.storage.census;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.query.node.RegionSource;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A storage node's side of {@link SeriesMessage}. It does nothing until it is asked. */
public final class SeriesCensus {
  private static final int WAITING_BYTES_MAX = 16 << 20;
  private static final int PROBES_MAX = 64;

  /** A count that is yet to be answered. */
  private record Question(Address from, SeriesMessage.Count count, long moment, long askedNanos) {
    // Its moment is its own, and its rows may be megabytes.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Question that && moment == that.moment;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(moment);
    }
  }

  /** It waits until some reads have ended, or its patience has. */
  private record Wait(BooleanSupplier goesOn, Loop.Timer patience) {}

  private final Loop loop;

  private final Network.Channel<SeriesMessage> channel;
  private final KnownSeries known;
  private final RegionScans probes;
  private final PaidSeries paid;

  private final SlicedJobs jobs;

  private final Map<Question, Wait> waiting = new LinkedHashMap<>();
  private long waitingBytes;

  /** The regions' tables of series may take {@code memoryBytes} together. */
  public SeriesCensus(NodeContext context, RegionSource regions, long memoryBytes) {
    loop = context.loop();

    known = new KnownSeries(context, regions, memoryBytes, this::answerWaiting);
    paid = new PaidSeries(loop);
    jobs = new SlicedJobs(loop);
    probes = new RegionScans(loop, regions);
    channel = context.network().open(SeriesMessage.PROTOCOL, this::receive);
  }

  private void receive(Address from, SeriesMessage message) {
    switch (message) {
      case SeriesMessage.Count count ->
          tally(
              new Question(from, count, known.now(), loop.nowNanos()),
              waitingBytes < WAITING_BYTES_MAX);
      case SeriesMessage.Learn learn -> jobs.run(learn.rows(), new Lesson(from, learn)::learnSlice);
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

  private void tally(Question question, boolean mayWait) {
    var tally = new Tally(known, question.count, question.moment, mayWait);
    jobs.run(
        question.count.rows(),
        () -> {
          if (tally.countSlice()) {
            return ageOf(question).compareTo(SeriesMessage.DEADLINE) < 0;
          }
          tally
              .answer()
              .ifPresentOrElse(
                  answer -> channel.send(question.from, answer),
                  () -> await(question, tally.waits()));
          return false;
        });
  }

  private Duration ageOf(Question question) {
    return Duration.ofNanos(loop.nowNanos() - question.askedNanos);
  }

  private void await(Question question, BooleanSupplier goesOn) {
    Duration left = SeriesMessage.PATIENCE.minus(ageOf(question));
    if (left.isPositive() && goesOn.getAsBoolean()) {
      waiting.put(question, new Wait(goesOn, loop.after(left, () -> retry(question, false))));
      waitingBytes += question.count.rows().length();
    } else {
      tally(question, left.isPositive());
    }
  }

  private void answerWaiting() {
    for (var each : List.copyOf(waiting.entrySet())) {
      if (!each.getValue().goesOn.getAsBoolean()) {
        retry(each.getKey(), true);
      }
    }
  }

  private void retry(Question question, boolean mayWait) {
    Objects.requireNonNull(waiting.remove(question)).patience.cancel();
    waitingBytes -= question.count.rows().length();
    tally(question, mayWait);
  }

  /** The way through a {@link SeriesMessage.Learn}. */
  private final class Lesson {
    private final Address from;
    private final long id;
    private final SeriesHashes.Reader rows;
    private final BitSet newFields;
    private int bit;
    private int unpaid;

    Lesson(Address from, SeriesMessage.Learn learn) {
      this.from = from;
      id = learn.id();
      rows = new SeriesHashes.Reader(learn.rows());
      newFields = BitSet.valueOf(learn.newFields());
    }

    /** Returns whether rows may be left. */
    boolean learnSlice() {
      for (int first = bit; rows.next(); ) {
        KnownSeries.Table table = known.of(rows.region(), rows.epoch());
        for (int field = 0; field < rows.fields(); field++) {
          SpelledSeries.add(table::add, rows, field);
          unpaid += newFields.get(bit++) && paid.pay(rows.series(field)) ? 1 : 0;
        }
        if (bit - first >= SlicedJobs.SLICE) {
          return true;
        }
      }
      if (!newFields.isEmpty()) {
        channel.send(from, new SeriesMessage.Learned(id, unpaid));
      }
      return false;
    }
  }
}
