package io.skerry.storage.census;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Network;
import io.skerry.query.node.RegionSource;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A leader's counts, over regions that start out empty. */
class SeriesCensusTest {
  private static final int REGIONS = 8;
  private static final long[] NAMES = {SeriesHashes.ofName("a"), SeriesHashes.ofName("b")};

  private final SimWorld world = new SimWorld(1, SimWorld.spec(REGIONS, 1, 3));
  private final SimHost storage = world.addHost(Role.STORAGE, "s1");
  private final SimHost gateway = world.addHost(Role.GATEWAY, "g1");
  private final List<SeriesMessage> answers = new ArrayList<>();
  private final Network.Channel<SeriesMessage> channel =
      gateway.start(
          node -> node.network().open(SeriesMessage.PROTOCOL, (_, answer) -> answers.add(answer)));

  @Test
  void seriesAreNewUntilTheyArePaidForAndTablesEndWithTheirEpoch() {
    start(1 << 20);
    assertThat(count(rows(1, 100, 1))).isEqualTo(200);
    assertThat(count(rows(1, 100, 1))).isEqualTo(200);
    send(new SeriesMessage.Learn(rows(1, 60, 1)));
    assertThat(count(rows(1, 100, 1))).isEqualTo(80);
    assertThat(count(rows(1, 100, 2))).isEqualTo(200);
  }

  @Test
  void tablesThatOutgrowTheirMemoryStillKnowOldSeriesAndNameNearlyAllNewOnes() {
    start(256 << 10);
    count(rows(1, 50_000, 1));
    send(new SeriesMessage.Learn(rows(1, 50_000, 1)));
    assertThat(count(rows(1, 50_000, 1))).isZero();
    assertThat(count(rows(2, 50_000, 1))).isCloseTo(100_000, withinPercentage(5));
  }

  private void start(long memoryBytes) {
    RegionSource regions =
        (ids, _, onDone) -> onDone.accept(List.of(new RegionSource.Pinned(ids[0], new Empty())));
    storage.start(node -> new SeriesCensus(node, regions, memoryBytes));
  }

  private static Slice rows(long seed, int count, long epoch) {
    var keys = new SplittableRandom(seed);
    var rows = new SeriesHashes.Writer(1);
    for (int row = 0; row < count; row++) {
      rows.add(row, row % REGIONS, epoch, keys.nextLong(), 0, NAMES);
    }
    return rows.rows();
  }

  private int count(Slice rows) {
    send(new SeriesMessage.Count(1, rows));
    var counted = (SeriesMessage.Counted) answers.removeLast();
    assertThat(counted.uncheckedRows()).isZero();
    assertThat(BitSet.valueOf(counted.newFields()).cardinality()).isEqualTo(counted.newSeries());
    return counted.newSeries();
  }

  private void send(SeriesMessage message) {
    gateway.post(() -> channel.send(storage.info().address(), message));
    world.runFor(Duration.ofSeconds(1));
  }

  private static final class Empty implements SeriesSnapshot, SeriesCursor {
    @Override
    public SeriesCursor open(Selection selection, ScanGuard guard) {
      return this;
    }

    @Override
    public boolean next() {
      return false;
    }

    @Override
    public SeriesKey key() {
      throw new IllegalStateException();
    }

    @Override
    public Points points() {
      throw new IllegalStateException();
    }

    @Override
    public void close() {}
  }
}
