package io.skerry.gateway.limits;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.gateway.GatewayNode;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Schema;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Estimates the new series of tokens that have no limit on them, at a cost that does not depend on
 * how much they write. Each second it draws a few of a token's stored points, and asks whether they
 * were their series' first.
 *
 * <p>While a token is quiet only one point is asked about, as a scout. The scout itself is never
 * counted, since it would stand for millions of points: it only gets the whole sample asked about,
 * until that has long found nothing.
 */
final class GrowthSampler {
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final int POINTS = 16;
  private static final int TOKENS_PER_ROUND = 4;
  private static final long GROWING_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long PROBE_DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A point, drawn from a row of {@code fields}. */
  private record Point(
      int partition,
      String metric,
      Slice key,
      long nanos,
      boolean string,
      int fields,
      String host) {}

  /** Independent, uniform draws from the rows so far: a scout, and then {@link #POINTS} more. */
  private static final class Sample {
    final Point[] points = new Point[1 + POINTS];

    /** For each point, the count of rows at which another takes its place. */
    final double[] replacedAt = new double[points.length];

    long rows;
  }

  private record Asked(Account account, Sample sample, int index, long sinceNanos) {}

  private final Loop loop;
  private final GatewayNode gateway;
  private final Network.Channel<SeriesMessage> channel;
  private final BiConsumer<Account, Growth> onGrowth;

  /** The longest waiting first. */
  private final LinkedHashMap<Account, Sample> samples = new LinkedHashMap<>();

  private final Map<String, Long> lastGrowthNanos = new HashMap<>();
  private final Map<Long, Asked> asked = new HashMap<>();
  private long nextId;

  GrowthSampler(
      Loop loop,
      GatewayNode gateway,
      Network.Channel<SeriesMessage> channel,
      BiConsumer<Account, Growth> onGrowth) {
    this.loop = loop;
    this.gateway = gateway;
    this.channel = channel;
    this.onGrowth = onGrowth;
    nextId = loop.random().nextLong();
  }

  void offer(Account account, RoutedRows rows, Sender sender) {
    if (rows.count() == 0) {
      return;
    } else if (samples.isEmpty()) {
      loop.after(ROUND, this::round);
    }
    Sample sample = samples.computeIfAbsent(account, _ -> new Sample());
    sample.rows += rows.count();
    for (int index = 0; index < sample.points.length; index++) {
      if (sample.rows > sample.replacedAt[index]) {
        sample.points[index] = draw(rows, sender.host());
        // A draw from n rows outlasts the first m with the chance n / m.
        sample.replacedAt[index] = sample.rows / (1 - loop.random().nextDouble());
      }
    }
  }

  void onProbed(SeriesMessage.Probed probed) {
    Asked probe = asked.remove(probed.id());
    // An estimate is never charged to a limit that was set meanwhile.
    if (probe == null || !probed.first() || probe.account.newSeries.isSet()) {
      return;
    }
    lastGrowthNanos.put(probe.account.token, loop.nowNanos());
    if (probe.index == 0) {
      askAll(probe.account, probe.sample);
      return;
    }
    Point point = probe.sample.points[probe.index];
    // The shares of a whole sample add up exactly.
    long points = probe.sample.rows * point.fields;
    long share = points * probe.index / POINTS - points * (probe.index - 1) / POINTS;
    if (share > 0) {
      onGrowth.accept(probe.account, Growth.of(share, point.metric, point.key, point.host));
    }
  }

  private Point draw(RoutedRows rows, String host) {
    int row = loop.random().nextInt(rows.count());
    Schema schema = rows.schema(row);
    int field = loop.random().nextInt(schema.size());
    ValueReader values = new ValueReader();
    values.reset(rows.bodies(), rows.valuesOffset(row));
    for (int skipped = 0; skipped < field; skipped++) {
      values.next();
    }
    return new Point(
        rows.partition(row),
        schema.name(field),
        Slice.of(Growth.keyOf(rows, row).toArray()),
        rows.nanos(row),
        values.next() == Values.STRING,
        schema.size(),
        host);
  }

  private void round() {
    long now = loop.nowNanos();
    asked.values().removeIf(probe -> now - probe.sinceNanos > PROBE_DEADLINE_NANOS);
    lastGrowthNanos.values().removeIf(nanos -> now - nanos > GROWING_NANOS);
    for (int token = 0; token < TOKENS_PER_ROUND && !samples.isEmpty(); token++) {
      Map.Entry<Account, Sample> next = samples.pollFirstEntry();
      if (lastGrowthNanos.containsKey(next.getKey().token)) {
        askAll(next.getKey(), next.getValue());
      } else {
        ask(next.getKey(), next.getValue(), 0);
      }
    }
    if (!samples.isEmpty()) {
      loop.after(ROUND, this::round);
    }
  }

  private void askAll(Account account, Sample sample) {
    for (int index = 1; index <= POINTS; index++) {
      ask(account, sample, index);
    }
  }

  private void ask(Account account, Sample sample, int index) {
    Point point = sample.points[index];
    int region = gateway.routes().tree().regionOf(point.partition);
    Address leader = gateway.routes().leader(region);
    if (leader != null) {
      long id = nextId++;
      asked.put(id, new Asked(account, sample, index, loop.nowNanos()));
      channel.send(
          leader,
          new SeriesMessage.Probe(id, region, point.metric, point.key, point.nanos, point.string));
    }
  }
}
