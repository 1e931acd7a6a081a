package io.skerry.storage.census;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.query.node.RegionSource;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongHashSet;

/** A storage node's side of {@link SeriesMessage}. It does nothing until it is asked. */
public final class SeriesCensus {
  private static final int WAITING_BYTES_MAX = 16 << 20;
  private static final int PROBES_MAX = 64;

  private record Waiting(Address from, SeriesMessage.Count count, long sinceNanos) {}

  private final Loop loop;
  private final Network.Channel<SeriesMessage> channel;
  private final KnownSeries known;
  private final RegionScans probes;
  private final List<Waiting> waiting = new ArrayList<>();
  private long waitingBytes;

  /** The regions' tables of series may take {@code memoryBytes} together. */
  public SeriesCensus(NodeContext context, RegionSource regions, long memoryBytes) {
    loop = context.loop();
    known = new KnownSeries(context, regions, memoryBytes, this::answerWaiting);
    probes = new RegionScans(loop, regions);
    channel = context.network().open(SeriesMessage.PROTOCOL, this::receive);
  }

  private void receive(Address from, SeriesMessage message) {
    switch (message) {
      case SeriesMessage.Count count -> {
        if (!answer(from, count, waitingBytes < WAITING_BYTES_MAX)) {
          waiting.add(new Waiting(from, count, loop.nowNanos()));
          waitingBytes += count.rows().length();
        }
      }
      case SeriesMessage.Learn(Slice rows) -> learn(rows);
      case SeriesMessage.Probe probe when probes.pending() < PROBES_MAX ->
          probes.run(
              probe.region(),
              snapshot -> FirstPoint.is(probe, snapshot),
              first ->
                  first.ifPresent(
                      is -> channel.send(from, new SeriesMessage.Probed(probe.id(), is))));
      case SeriesMessage.Probe _, SeriesMessage.Counted _, SeriesMessage.Probed _ -> {}
    }
  }

  private void answerWaiting() {
    waiting.removeIf(
        one -> {
          boolean patient = loop.nowNanos() - one.sinceNanos < SeriesMessage.PATIENCE.toNanos();
          boolean answered = answer(one.from, one.count, patient);
          waitingBytes -= answered ? one.count.rows().length() : 0;
          return answered;
        });
  }

  /** Returns false, and sends nothing, if it may wait and a region's table is on its way. */
  private boolean answer(Address from, SeriesMessage.Count count, boolean mayWait) {
    LongHashSet fresh = new LongHashSet();
    BitSet newFields = new BitSet();
    int firstField = 0;
    int exampleRow = 0;
    int exampleField = 0;
    int unchecked = 0;
    boolean waits = false;
    for (var rows = new SeriesHashes.Reader(count.rows()); rows.next(); ) {
      KnownSeries.Table table = known.of(rows.region(), rows.epoch());
      HashFilter hashes = table.hashes();
      if (hashes == null) {
        waits |= mayWait && table.isAwaited();
        unchecked++;
      } else if (!waits && mayHaveNewSeries(rows, hashes)) {
        boolean allKnown = true;
        for (int field = 0; field < rows.fields(); field++) {
          if (hashes.isNew(rows.series(field))) {
            allKnown = false;
            fresh.add(rows.series(field));
            newFields.set(firstField + field);
            exampleRow = rows.row();
            exampleField = field;
          }
        }
        if (allKnown && hashes.isWhole()) {
          table.add(rows.allSeries());
        }
      }
      firstField += rows.fields();
    }
    if (!waits) {
      channel.send(
          from,
          new SeriesMessage.Counted(
              count.id(),
              fresh.size(),
              exampleRow,
              exampleField,
              unchecked,
              newFields.toLongArray()));
    }
    return !waits;
  }

  /** A whole table also remembers rows, so a known one takes one look-up for all its fields. */
  private static boolean mayHaveNewSeries(SeriesHashes.Reader row, HashFilter hashes) {
    return !hashes.isWhole() || hashes.isNew(row.allSeries());
  }

  private void learn(Slice packed) {
    for (var rows = new SeriesHashes.Reader(packed); rows.next(); ) {
      KnownSeries.Table table = known.of(rows.region(), rows.epoch());
      HashFilter hashes = table.hashes();
      if (hashes != null && mayHaveNewSeries(rows, hashes)) {
        for (int field = 0; field < rows.fields(); field++) {
          table.add(rows.series(field));
        }
      }
    }
  }
}
