package io.skerry.storage.census;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.MemorySnapshot;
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
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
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

  private Loop storageLoop;
  private SeriesSnapshot stored = new Empty();
  private boolean readable = true;
  private long readableSinceNanos = Long.MIN_VALUE;
  private Duration readTime = Duration.ZERO;

  @Test
  void seriesAreNewUntilTheyArePaidForAndTablesEndWithTheirEpoch() {
    start(1 << 20);
    assertThat(count(rows(1, 100, 1))).isEqualTo(200);
    assertThat(count(rows(1, 100, 1))).isEqualTo(200);
    send(new SeriesMessage.Learn(rows(1, 60, 1), 0, new long[0]));
    assertThat(count(rows(1, 100, 1))).isEqualTo(80);
    assertThat(count(rows(1, 100, 2))).isEqualTo(200);
  }

  @Test
  void aSecondSpellingIsKnownByItsNameAsSent() {
    start(1 << 20);
    long nanos = storageLoop.wallMillis() * 1_000_000;
    Points points = new Points();
    points.addFloat(nanos, 1);
    stored = new MemorySnapshot(Map.of(Labels.of(Labels.METRIC_NAME, "a_b_c::a"), points));
    var rows = new SeriesHashes.Writer(1);
    rows.add(
        0,
        0,
        1,
        Partitioner.hash(new byte[0], 0, 0),
        0,
        SeriesHashes.ofNames(Schema.of("a_b_c", "a_b_d")),
        Spelling.of("a"));
    assertThat(count(rows.rows())).isEqualTo(1);
    assertThat(
            FirstPoint.is(
                new SeriesMessage.Probe(1, 0, "a_b_c", Slice.EMPTY, nanos + 1, false), stored))
        .isFalse();
  }

  @Test
  void eachFurtherSpellingOfASeriesOfLinesIsNew() {
    start(1 << 20);
    assertThat(count(line("a_b"))).isOne();
    send(new SeriesMessage.Learn(line("a_b"), 0, new long[0]));

    assertThat(count(line("a_b_c"))).isOne();
    assertThat(count(line("a_b"))).isZero();
    assertThat(count(line(""))).as("no line").isZero();
  }

  @Test
  void eachFurtherSpellingOfAStoredSeriesIsNew() {
    start(1 << 20);
    stored =
        new Empty() {
          @Override
          public Extent seriesBeyond(Extent earlier, long sinceNanos, Consumer<SeriesKey> found) {
            var key = new SeriesKey();
            found.accept(key.set("a_b_c_d", new byte[0], 0, 0).spelled(Spelling.of("a_b")));
            found.accept(key.set("a_b_c_d::a", new byte[0], 0, 0).spelled(Spelling.of("a")));
            return Extent.NOTHING;
          }
        };
    assertThat(count(line("a"))).as("renamed before").isZero();
    assertThat(count(line("a_b"))).as("the owner of the name").isZero();
    assertThat(count(line("a_b_c"))).isOne();
    assertThat(count(line("a_b"))).isZero();
    assertThat(count(line(""))).as("no line").isZero();
  }

  @Test
  void aSeriesWithNoRecordedSpellingStaysKnownWhicheverSpellingComesFirst() {
    start(1 << 20);
    Points points = new Points();
    points.addFloat(storageLoop.wallMillis() * 1_000_000, 1);
    stored =
        new MemorySnapshot(
            Map.of(
                Labels.of(Labels.METRIC_NAME, "a_b_c_d"), points,
                Labels.of(Labels.METRIC_NAME, "a_b_c_d::a"), points));
    assertThat(count(line("a"))).as("renamed before").isZero();
    send(new SeriesMessage.Learn(line("a"), 0, new long[0]));
    assertThat(count(line("a_b_c"))).as("the first to go on with an import").isZero();
    assertThat(count(line("a_b"))).isZero();
    assertThat(count(line(""))).as("no line").isZero();
  }

  @Test
  void onlyOneSpellingGoesOnWithAnImportedSeries() {
    start(1 << 20);
    stored =
        new Empty() {
          @Override
          public Extent seriesBeyond(Extent earlier, long sinceNanos, Consumer<SeriesKey> found) {
            found.accept(
                new SeriesKey().set("a_b_c_d", new byte[0], 0, 0).spelled(Spelling.NO_LINE));
            return Extent.NOTHING;
          }
        };
    assertThat(count(line("a_b"))).as("the first").isZero();
    assertThat(count(line("a_b_c"))).isOne();
    assertThat(count(line("a_b"))).isZero();
    assertThat(count(line(""))).as("no line").isZero();
  }

  @Test
  void theSenderOfARenamedImportDoesNotTakeThePlainNameFromItsOwner() {
    start(1 << 20);
    stored =
        new Empty() {
          @Override
          public Extent seriesBeyond(Extent earlier, long sinceNanos, Consumer<SeriesKey> found) {
            var key = new SeriesKey();
            found.accept(key.set("a_b_c_d", new byte[0], 0, 0).spelled(Spelling.NO_LINE));
            found.accept(key.set("a_b_c_d::a", new byte[0], 0, 0).spelled(Spelling.NO_LINE));
            return Extent.NOTHING;
          }
        };
    assertThat(count(line("a"))).isZero();
    send(new SeriesMessage.Learn(line("a"), 0, new long[0]));
    assertThat(count(line("a_b"))).isZero();
  }

  @Test
  void millionsOfFieldsAreCountedAndLearnedWhileOtherWritesAreAnswered() {
    start(64 << 20);
    count(rows(1, REGIONS, 1));
    send(new SeriesMessage.Learn(rows(1, REGIONS, 1), 0, new long[0]));
    long[] names = new SplittableRandom(7).longs(4000).toArray();
    var keys = new SplittableRandom(8);
    var wide = new SeriesHashes.Writer(1);
    for (int row = 0; row < 300; row++) {
      wide.add(row, row % REGIONS, 1, keys.nextLong(), 0, names);
    }
    var counted = counted(wide.rows(), 1_200_000);
    assertThat(counted.newSeries()).isCloseTo(1_200_000, withinPercentage(1));

    var learn = new SeriesMessage.Learn(wide.rows(), 2, counted.newFields());
    var other = new SeriesMessage.Count(3, rows(1, REGIONS, 1), Optional.empty(), "");
    gateway.post(() -> channel.send(storage.info().address(), learn));
    send(other);
    assertThat(answers.getFirst()).isInstanceOf(SeriesMessage.Counted.class);
    assertThat(answers.getLast()).isEqualTo(new SeriesMessage.Learned(2, 1_200_000));
    answers.clear();

    var again = new SeriesMessage.Count(4, wide.rows(), Optional.empty(), "");
    gateway.post(() -> channel.send(storage.info().address(), again));
    send(other);
    assertThat(answers).extracting("id", "newSeries").containsExactly(tuple(3L, 0), tuple(4L, 0));
  }

  private SeriesMessage.Counted counted(Slice rows, int newFields) {
    send(new SeriesMessage.Count(1, rows, Optional.empty(), ""));
    var counted = (SeriesMessage.Counted) answers.removeLast();
    assertThat(counted.unsure()).isFalse();
    assertThat(BitSet.valueOf(counted.newFields()).cardinality()).isEqualTo(newFields);
    return counted;
  }

  private static Slice line(String measurement) {
    var rows = new SeriesHashes.Writer(1);
    long[] names = {SeriesHashes.ofName("a_b_c_d")};
    rows.add(0, 0, 1, Partitioner.hash(new byte[0], 0, 0), 0, names, Spelling.of(measurement));
    return rows.rows();
  }

  @Test
  void tablesThatOutgrowTheirMemoryStillKnowOldSeriesAndNameNearlyAllNewOnes() {
    start(256 << 10);
    count(rows(1, 50_000, 1));
    send(new SeriesMessage.Learn(rows(1, 50_000, 1), 0, new long[0]));
    assertThat(count(rows(1, 50_000, 1))).isZero();
    assertThat(count(rows(2, 50_000, 1))).isCloseTo(100_000, withinPercentage(5));
  }

  @Test
  void ofWritesThatWereAllToldOfANewSeriesTheFirstToBeStoredPays() {
    start(1 << 20);
    long[] first = counted(rows(1, 60, 1)).newFields();
    long[] second = counted(rows(1, 100, 1)).newFields();
    send(new SeriesMessage.Learn(rows(1, 60, 1), 7, first));
    send(new SeriesMessage.Learn(rows(1, 100, 1), 8, second));
    assertThat(answers)
        .containsExactly(new SeriesMessage.Learned(7, 120), new SeriesMessage.Learned(8, 80));
  }

  @Test
  void aLeaderThatCannotReadItsRegionAgainIsUnsureOnlyOfNewSeries() {
    start(1 << 20);
    assertThat(counted(rows(1, 60, 1)).unsure()).isFalse();
    send(new SeriesMessage.Learn(rows(1, 60, 1), 0, new long[0]));
    readable = false;
    assertThat(counted(rows(1, 60, 1)).unsure()).isFalse();
    assertThat(counted(rows(1, 61, 1)).unsure()).isTrue();
    readable = true;
    assertThat(counted(rows(1, 61, 1)).unsure()).isFalse();
  }

  @Test
  void anOldRowThatCannotBeJudgedIsNotChargedAndStopsNoLaterOne() {
    start(1 << 20);
    long now = storageLoop.wallMillis();
    assertThat(count(rows(1, 8, 1))).isEqualTo(16);
    readableSinceNanos = (now - Duration.ofDays(3).toMillis()) * 1_000_000;
    send(
        new SeriesMessage.Count(
            1, rows(2, 8, 1), Optional.of(now - Duration.ofDays(30).toMillis()), ""));
    var old = (SeriesMessage.Counted) answers.removeLast();
    assertThat(List.of(old.newSeries(), old.uncheckedRows())).containsExactly(16, 8);
    assertThat(old.unsure()).as("so a gateway neither charges nor drops them").isTrue();

    send(new SeriesMessage.Count(2, rows(3, 8, 1), Optional.of(now), ""));
    var live = (SeriesMessage.Counted) answers.removeLast();
    assertThat(live.newSeries()).isEqualTo(16);
    assertThat(live.unsure()).isFalse();
  }

  @Test
  void readsThatFailSlowlyHoldUpABacklogOnlyOnce() {
    start(1 << 20);
    assertThat(count(rows(1, 1, 1))).isEqualTo(2);
    readable = false;
    readTime = Duration.ofSeconds(5);
    Optional<Long> oldest = Optional.of(storageLoop.wallMillis() - Duration.ofDays(3).toMillis());
    for (int attempt = 0; attempt < 3; attempt++) {
      send(new SeriesMessage.Count(attempt, rows(2, 1, 1), oldest, ""));
      world.runFor(Duration.ofMinutes(2));
    }
    assertThat(answers)
        .extracting(answer -> ((SeriesMessage.Counted) answer).pendingSeries())
        .containsExactly(2, 0, 0);
  }

  @Test
  void writesWaitOnlyASecondForARegionsFirstRead() {
    start(1 << 20);
    readable = false;
    for (int tenth = 0; tenth < 200; tenth++) {
      var count = new SeriesMessage.Count(tenth, rows(1, 1, 1), Optional.empty(), "");
      gateway.post(() -> channel.send(storage.info().address(), count));
      world.runFor(Duration.ofMillis(100));
    }
    List<Integer> pending =
        answers.stream().map(answer -> ((SeriesMessage.Counted) answer).pendingSeries()).toList();
    assertThat(pending.subList(0, 10)).containsOnly(2);
    assertThat(pending.subList(11, 200)).containsOnly(0);

    readable = true;
    world.runFor(Duration.ofSeconds(1));
    assertThat(count(rows(1, 1, 1))).isEqualTo(2);
  }

  @Test
  void theWaitForAPlaceIsNoPartOfAReadsMinute() {
    start(1 << 20);
    count(rows(1, 4, 1));
    readTime = Duration.ofSeconds(40);
    Optional<Long> oldest = Optional.of(storageLoop.wallMillis() - Duration.ofDays(3).toMillis());
    var backlog = new SeriesMessage.Count(2, rows(2, 4, 1), oldest, "");
    send(backlog);
    world.runFor(Duration.ofSeconds(70));
    send(backlog);
    world.runFor(SeriesMessage.PATIENCE);
    assertThat(((SeriesMessage.Counted) answers.getLast()).pendingSeries()).isEqualTo(2);
  }

  @Test
  void readsOfOlderFilesLeaveRoomForAnotherRegionsReads() {
    start(1 << 20);
    Slice known = rows(1, REGIONS - 1, 1);
    count(known);
    send(new SeriesMessage.Learn(known, 0, new long[0]));
    readTime = Duration.ofSeconds(10);
    Optional<Long> oldest = Optional.of(storageLoop.wallMillis() - Duration.ofDays(3).toMillis());
    var backlog = new SeriesMessage.Count(2, rows(2, REGIONS - 1, 1), oldest, "");
    send(backlog);
    world.runFor(SeriesMessage.PATIENCE);

    // The last region is read for the first time, and then again to catch up.
    readTime = Duration.ZERO;
    for (int read = 0; read < 2; read++) {
      var live = counted(rows(1, REGIONS, 1));
      assertThat(live.newSeries()).isEqualTo(2);
      assertThat(live.unsure()).isFalse();
    }

    world.runFor(Duration.ofSeconds(10));
    send(backlog);
    var old = (SeriesMessage.Counted) answers.removeLast();
    assertThat(List.of(old.newSeries(), old.uncheckedRows())).containsExactly(14, 0);
  }

  @Test
  void filtersOfAnyKindAndSizeKeepEveryMemberWhenJoined() {
    for (int ownHalvings = 0; ownHalvings < 4; ownHalvings++) {
      for (int otherHalvings = 0; otherHalvings < 4; otherHalvings++) {
        HashFilter own = filter(1, ownHalvings);
        own.addAll(filter(2, otherHalvings));
        assertThat(new SplittableRandom(1).longs(1000).filter(own::isNew)).isEmpty();
        assertThat(new SplittableRandom(2).longs(1000).filter(own::isNew)).isEmpty();
        assertThat(new SplittableRandom(3).longs(1000).filter(own::isNew).count())
            .isGreaterThan(900);
      }
    }
  }

  private static HashFilter filter(long seed, int halvings) {
    HashFilter filter = new HashFilter();
    new SplittableRandom(seed).longs(1000).forEach(filter::add);
    for (int halving = 0; halving < halvings; halving++) {
      filter.halve();
    }
    return filter;
  }

  private void start(long memoryBytes) {
    RegionSource regions =
        (request, onDone) ->
            storageLoop.after(
                readTime,
                () ->
                    onDone.accept(
                        List.of(
                            readable
                                ? new RegionSource.Pinned(request.regions()[0], stored, false)
                                : new RegionSource.NotHere(
                                    request.regions()[0],
                                    Optional.empty(),
                                    RegionLayout.UNSPLIT))));
    storage.start(
        node -> {
          storageLoop = node.loop();
          return new SeriesCensus(node, regions, memoryBytes);
        });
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
    return counted(rows).newSeries();
  }

  private SeriesMessage.Counted counted(Slice rows) {
    send(new SeriesMessage.Count(1, rows, Optional.empty(), ""));
    var counted = (SeriesMessage.Counted) answers.removeLast();
    assertThat(counted.uncheckedRows()).isZero();
    assertThat(BitSet.valueOf(counted.newFields()).cardinality()).isEqualTo(counted.newSeries());
    return counted;
  }

  private void send(SeriesMessage message) {
    gateway.post(() -> channel.send(storage.info().address(), message));
    world.runFor(Duration.ofSeconds(1));
  }

  private class Empty implements SeriesSnapshot, SeriesCursor {
    @Override
    public SeriesCursor open(Selection selection, ScanGuard guard) {
      if (selection.minNanos() < readableSinceNanos) {
        throw new IllegalStateException("an old file is missing");
      }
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
