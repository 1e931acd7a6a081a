package io.skerry.lsm.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection.Use;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the joined series against histories whose true scrapes are known. */
class ReplicaChoiceTest {
  private static final long SECOND = 1_000_000_000L;
  private static final List<Slice> MARKS =
      List.of(
          Slice.EMPTY, Slice.of(new byte[] {0, 2, 'a', -1}), Slice.of(new byte[] {0, 2, 'b', -1}));

  @ParameterizedTest
  @ValueSource(ints = {7, 30, 60, 300, 1500})
  void aResetCountsOnceAndTheIncreaseIsWholeAtAnySkew(int skewMax) {
    Random random = new Random(skewMax);
    List<String> wrong = new ArrayList<>();
    for (int round = 0; round < 2000; round++) {
      int skew = random.nextInt(-skewMax, skewMax + 1);
      int phase = random.nextInt(15);
      int gapEnd = 3000 + 15 * random.nextInt(1, 20);
      int resetAt = random.nextInt(2950 - skewMax, gapEnd + 50 + skewMax);
      IntUnaryOperator counter = second -> second > resetAt ? second - resetAt : 1_000_000 + second;
      Points a = points(every(15, 0, 6000).filter(at -> at < 3000 || at >= gapEnd), counter);
      Points b = points(every(15, 15 + phase, 5970), at -> counter.applyAsInt(at - skew));
      Points joined = join(Use.COUNTERS, new Points(), a, b);
      double increase = 0;
      int resets = 0;
      for (int at = 1; at < joined.size(); at++) {
        boolean falls = joined.number(at) < joined.number(at - 1);
        increase += joined.number(at) - (falls ? 0 : joined.number(at - 1));
        resets += falls ? 1 : 0;
      }
      // No replica sees what the counter gains between its last scrape and the reset.
      if (resets != 1 || increase > 5985 || increase < 5985 - 30) {
        wrong.add(
            "%d resets and %.0f: skew %d, phase %d, gap to %d, reset at %d"
                .formatted(resets, increase, skew, phase, gapEnd, resetAt));
      }
    }
    assertThat(wrong.stream().limit(5)).as("%d in all", wrong.size()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30, 60, 300, 1500})
  void quickRestartsNeverAddTheCountersOldValueAtAnySkew(int skewMax) {
    Random random = new Random(skewMax);
    for (int round = 0; round < 500; round++) {
      int skew = random.nextInt(-skewMax, skewMax + 1);
      int gapEnd = 3000 + 15 * random.nextInt(1, 20);
      NavigableSet<Integer> starts = new TreeSet<>(List.of(-1_000_000));
      starts.add(random.nextInt(2850 - skewMax, gapEnd + 50 + skewMax));
      for (int more = random.nextInt(1, 3); more > 0; more--) {
        starts.add(starts.last() + random.nextInt(35, 200));
      }
      IntUnaryOperator counter = second -> second - starts.headSet(second).last();
      Points a = points(every(15, 0, 6000).filter(at -> at < 3000 || at >= gapEnd), counter);
      Points b =
          points(every(15, 15 + random.nextInt(15), 5970), at -> counter.applyAsInt(at - skew));
      Points joined = join(Use.COUNTERS, new Points(), a, b);
      double increase = 0;
      for (int at = 1; at < joined.size(); at++) {
        increase +=
            joined.number(at)
                - (joined.number(at) < joined.number(at - 1) ? 0 : joined.number(at - 1));
      }
      // Each restart hides up to a step, and a life of a few scrapes may count twice.
      assertThat(increase)
          .as("skew %d, gap to %d, starts %s", skew, gapEnd, starts)
          .isBetween(5985.0 - 90, 5985.0 + 60);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-300, -90, 0, 75, 90, 120, 300})
  void aLifeOfOneScrapeBetweenDowntimesDoesNotAddTheCountersOldValue(int skew) {
    IntPredicate isUp = at -> at < 457 || (496 < at && at < 516) || at > 555;
    IntUnaryOperator counter = at -> at - (at > 555 ? 555 : at > 496 ? 496 : -1_000_000);
    Points a = points(every(15, 0, 1800).filter(isUp), counter);
    Points b =
        points(
            every(15, 6, 1500).filter(isUp).map(at -> at + skew),
            at -> counter.applyAsInt(at - skew));
    Points joined = join(Use.COUNTERS, new Points(), a, b);
    assertThat(
            IntStream.range(0, joined.size()).mapToDouble(joined::number).dropWhile(v -> v >= 1e6))
        .filteredOn(value -> value >= 1e6)
        .as("values of the first life after its end")
        .isEmpty();
  }

  @Test
  void aRestartInAGapOfOneScrapeShowsThoughTheCounterClimbsBackAtOnce() {
    IntUnaryOperator counter = at -> at < 592 ? 330 : Math.min(900, 20 * (at - 592));
    Points a = points(every(15, 0, 1200).filter(at -> at != 600), counter);
    for (int phase = -7; phase <= 7; phase++) {
      Points joined = join(Use.COUNTERS, new Points(), a, points(every(15, phase, 1190), counter));
      assertThat(
              IntStream.range(1, joined.size())
                  .filter(at -> joined.number(at) < joined.number(at - 1)))
          .containsExactly(40);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {760, 2000})
  void aRestartThatOnlyTheFirstReplicaSawHidesNoSample(int again) {
    IntUnaryOperator counter =
        at ->
            at < 613
                ? Math.min(58, at / 10)
                : at < again ? Math.min(400, 12 * (at - 613)) : 12 * (at - again);
    Points a = points(every(15, 0, 1200).filter(at -> at != 600), counter);
    Points b = points(every(15, 5, 1200), counter);
    Points joined = join(Use.COUNTERS, new Points(), a, b);
    assertThat(seconds(joined)).contains(605);
    assertThat(joined.number(40)).isEqualTo(58);
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void aCorrectionThatIsOutOfOrderHidesNoSampleOfACounter(int error) {
    for (int corrected : List.of(270, 285, 305, 350, 395, 405, 420)) {
      Points unmarked = points(IntStream.of(corrected), at -> 1000 + at + error);
      Points a =
          counterWithVoid(every(15, 0, 900).filter(at -> at < 300 || at > 400), 0, corrected);
      Points b = counterWithVoid(every(15, 5, 900), 0, corrected);
      assertThat(seconds(join(Use.COUNTERS, unmarked, a, b)))
          .isEqualTo(seconds(join(Use.POINTS, unmarked, a, b)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-90, -40, 40, 90})
  void aCorrectionAtTheEdgeOfAGapFakesNoResetUnderSkew(int skew) {
    for (int corrected : List.of(285, 405)) {
      Points joined =
          join(
              Use.COUNTERS,
              points(IntStream.of(corrected), at -> 1000 + at),
              counterWithVoid(every(15, 0, 900).filter(at -> at < 300 || at > 400), 0, corrected),
              counterWithVoid(every(15, 5, 900), skew, corrected));
      assertThat(IntStream.range(0, joined.size()).mapToDouble(joined::number)).isSorted();
    }
  }

  /** Both replicas have each timestamp, so a correction voided a sample of each. */
  @Test
  void aVoidOfTheSecondReplicaFakesNoReset() {
    Points joined =
        join(
            Use.COUNTERS,
            points(IntStream.of(900), at -> 1001 + at),
            counterWithVoid(every(60, 0, 1800).filter(at -> at < 780 || at > 840), 0, 900),
            counterWithVoid(every(60, 0, 1800), -120, 900));
    assertThat(IntStream.range(0, joined.size()).mapToDouble(joined::number)).isSorted();
  }

  /** A resend by b had replaced the correction, and both missed the scrape before. */
  @Test
  void aSampleThatShowsInPlaceOfAVoidIsJudgedAfterARestart() {
    IntUnaryOperator counter = at -> at < 600 ? 1000 + at : at - 600;
    Points a = points(every(60, 0, 2400).filter(at -> at != 1140), counter);
    Points b = points(every(60, 0, 2400).filter(at -> at != 1140), counter);
    a.values()[Timelines.find(a, 1200 * SECOND)] = ReplicaMarks.VOID_BITS;
    Points joined = join(Use.COUNTERS, counterWithVoid(IntStream.of(1200), 0, 1200), a, b);
    assertThat(Arrays.copyOf(joined.values(), joined.size()))
        .isEqualTo(Arrays.copyOf(b.values(), b.size()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionThatKeepsTheValueChangesNothingAtAnySkew(boolean voided) {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      int skew = random.nextInt(-300, 301);
      int gapEnd = 3000 + 15 * random.nextInt(1, 20);
      int resetAt = random.nextInt(2600, gapEnd + 400);
      IntUnaryOperator counter = second -> second > resetAt ? second - resetAt : 1_000_000 + second;
      Points a = points(every(15, 0, 6000).filter(at -> at < 3000 || at >= gapEnd), counter);
      Points b = points(every(15, 20, 5970), at -> counter.applyAsInt(at - skew));
      Points before = join(Use.COUNTERS, new Points(), a, b);
      int corrected =
          random.nextBoolean() ? 2985 - 15 * random.nextInt(3) : gapEnd + 15 * random.nextInt(3);
      if (voided) {
        a.values()[Timelines.find(a, corrected * SECOND)] = ReplicaMarks.VOID_BITS;
      }
      Points after = join(Use.COUNTERS, points(IntStream.of(corrected), counter), a, b);
      assertThat(Arrays.copyOf(after.values(), after.size()))
          .as("skew %d, gap to %d, reset at %d, corrected %d", skew, gapEnd, resetAt, corrected)
          .isEqualTo(Arrays.copyOf(before.values(), before.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-90, -40, 40, 90})
  void aCorrectionOfASkewedSampleFakesNoReset(int skew) {
    Points a = points(every(15, 0, 900).filter(at -> at < 300 || at > 400), at -> 1000 + at);
    Points b = points(every(15, 5, 900), at -> 1000 + at - skew);
    for (int corrected = 305; corrected < 400; corrected += 15) {
      Points unmarked = points(IntStream.of(corrected), at -> 1001 + at - skew);
      Points joined = join(Use.COUNTERS, unmarked, a, b);
      assertThat(IntStream.range(0, joined.size()).mapToDouble(joined::number)).isSorted();
    }
  }

  private static Points counterWithVoid(IntStream seconds, int skew, int corrected) {
    Points points = points(seconds, at -> 1000 + at - skew);
    int at = Timelines.find(points, corrected * SECOND);
    if (at >= 0) {
      points.values()[at] = ReplicaMarks.VOID_BITS;
    }
    return points;
  }

  @Test
  void aRestartWhileTheFirstReplicaIsStillDownHidesNoSample() {
    IntUnaryOperator counter = at -> at < 640 ? 1000 + at : at - 640;
    Points a = points(every(15, 0, 600), counter);
    for (int now = 600; now < 1200; now += 15) {
      Points b = points(every(15, 3, now), counter);
      assertThat(seconds(join(Use.COUNTERS, new Points(), a, b))).hasSize(now / 15);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theNewestSampleKeepsItsValueJustAfterARestart(int lastGain) {
    IntUnaryOperator counter =
        at -> at < 752 ? Math.min(67, at / 10) : at < 769 ? 67 + lastGain : 20 * (at - 769);
    Points a = points(every(15, 0, 751), counter);
    for (int now = 770; now < 900; now += 15) {
      Points joined = join(Use.COUNTERS, new Points(), a, points(every(15, 5, now + 1), counter));
      assertThat(joined.number(joined.size() - 1)).isEqualTo(counter.applyAsInt(now));
      assertThat(
              IntStream.range(1, joined.size())
                  .filter(at -> joined.number(at) < joined.number(at - 1)))
          .hasSize(1);
    }
  }

  /** The copies begin, pause, restart and end anywhere. */
  @Test
  void nothingBeyondTheReachBearsOnACounter() {
    Random random = new Random(1);
    var choice = new ReplicaChoice(300 * SECOND, Use.COUNTERS);
    for (int round = 0; round < 2000; round++) {
      int life = random.nextInt(20, 900);
      List<Points> copies = new ArrayList<>(List.of(new Points()));
      for (int skew : new int[] {0, random.nextInt(100)}) {
        int pause = random.nextInt(1200);
        int back = pause + random.nextInt(400);
        IntStream times = every(15, random.nextInt(400), random.nextInt(400, 1500));
        copies.add(points(times.filter(at -> at < pause || at > back), at -> (at + skew) % life));
      }
      for (long nanos : Arrays.copyOf(copies.getLast().timestamps(), copies.getLast().size())) {
        List<Points> near =
            copies.stream()
                .map(copy -> Timelines.only(copy, at -> choice.isInReach(copy, at, nanos)))
                .toList();
        Points ofAll = choice.join(MARKS, copies, nanos, nanos, ScanGuard.NONE);
        Points ofNear = choice.join(MARKS, near, nanos, nanos, ScanGuard.NONE);
        assertThat(Arrays.copyOf(ofNear.values(), ofNear.size()))
            .isEqualTo(Arrays.copyOf(ofAll.values(), ofAll.size()));
      }
    }
  }

  @Test
  void manyResetsBesideGapsTakeLittleMoreCpuThanNone() {
    var threads = ManagementFactory.getThreadMXBean();
    long[] least = {Long.MAX_VALUE, Long.MAX_VALUE};
    for (int round = 0; round < 400; round++) {
      int life = round % 2 == 0 ? 100_000 : 900;
      Points a = points(every(15, 0, 86_400).filter(at -> at % 1200 < 600), at -> at % life);
      Points b = points(every(15, 3, 86_400), at -> at % life);
      long start = threads.getCurrentThreadCpuTime();
      int size = join(Use.COUNTERS, new Points(), a, b).size();
      least[round % 2] = Math.min(least[round % 2], threads.getCurrentThreadCpuTime() - start);
      assertThat(size).isEqualTo(b.size());
    }
    assertThat(least[1]).isLessThan(10 * least[0]);
  }

  @Test
  void aRestartInBothReplicasGapsHidesNoSampleBeforeIt() {
    IntPredicate isUp = at -> at < 460 || (490 <= at && at < 510) || at >= 531;
    IntUnaryOperator counter = at -> at - (at >= 531 ? 531 : at >= 490 ? 490 : 0);
    Points a = points(every(15, 7, 900).filter(isUp).filter(at -> at < 390 || at > 525), counter);
    Points b = points(every(15, 5, 900).filter(isUp), counter);
    assertThat(seconds(join(Use.COUNTERS, new Points(), a, b)))
        .isEqualTo(seconds(join(Use.POINTS, new Points(), a, b)));
  }

  @Test
  void aStallOfTheFirstReplicaAddsNoSample() {
    for (int phase = -7; phase <= 7; phase++) {
      for (int stall = 0; stall < 15; stall++) {
        int late = 300 + stall;
        Points a = ones(every(15, 0, 600).map(at -> at == 300 ? late : at));
        Points b = ones(every(15, phase, 600 + phase));
        assertThat(seconds(join(Use.POINTS, new Points(), a, b))).isEqualTo(seconds(a));
      }
    }
  }

  @Test
  void aCorrectionHidesNoOtherScrapeOfASparseFirstReplica() {
    Points a = ones(every(15, 0, 900).filter(at -> at < 150 || at % 150 == 0));
    Points b = ones(every(15, 2, 900));
    List<Integer> before = seconds(join(Use.POINTS, new Points(), a, b));
    assertThat(before).hasSize(60);
    for (int corrected : before) {
      assertThat(seconds(join(Use.POINTS, ones(IntStream.of(corrected)), a, b))).isEqualTo(before);
    }
  }

  @Test
  void aDelayedMarkerEndsNoSeriesThatHasGoneOn() {
    Points a = ones(every(60, 0, 300));
    a.add(300 * SECOND, Points.FLOAT, Points.STALE_BITS);
    Points joined = join(Use.INSTANTS, ones(every(10, 340, 380)), a, ones(every(60, 55, 300)));
    assertThat(joined.isStaleMarker(joined.size() - 1)).isFalse();
  }

  @Test
  void aRemoteReadGetsAMarkerOnlyOnceTheOtherReplicaIsOverdue() {
    Points a = ones(every(60, 0, 300));
    a.add(300 * SECOND, Points.FLOAT, Points.STALE_BITS);
    Points joined = join(Use.REMOTE_READ, new Points(), a, ones(every(60, 20, 300)));
    assertThat(seconds(joined)).endsWith(240, 350);
  }

  @Test
  void aQuickSampleAfterAGapHidesNoFill() {
    Points a = ones(IntStream.of(0, 60, 120, 240, 260, 300, 360));
    Points b = ones(IntStream.of(0, 60, 120, 180, 240, 260, 300, 360));
    assertThat(seconds(join(Use.POINTS, new Points(), a, b))).isEqualTo(seconds(b));
  }

  @Test
  void resetsThatEachReplicaSawAloneBothCount() {
    IntUnaryOperator counter = second -> (second + 10) % 304;
    Points a = points(every(15, 0, 2200).filter(at -> at < 935 || at >= 1235), counter);
    Points b = points(every(15, 1, 2200).filter(at -> at < 1360 || at >= 1660), counter);
    assertThat(seconds(join(Use.COUNTERS, new Points(), a, b)))
        .isEqualTo(seconds(join(Use.POINTS, new Points(), a, b)));
  }

  private static Points join(Use use, Points unmarked, Points a, Points b) {
    return new ReplicaChoice(3600 * SECOND, use)
        .join(MARKS, List.of(unmarked, a, b), -100_000 * SECOND, 100_000 * SECOND, ScanGuard.NONE);
  }

  private static IntStream every(int step, int from, int end) {
    return IntStream.iterate(from, at -> at < end, at -> at + step);
  }

  private static Points ones(IntStream seconds) {
    return points(seconds, _ -> 1);
  }

  private static Points points(IntStream seconds, IntUnaryOperator value) {
    Points points = new Points();
    seconds.forEach(second -> points.addFloat(second * SECOND, value.applyAsInt(second)));
    return points;
  }

  private static List<Integer> seconds(Points points) {
    return Arrays.stream(points.timestamps(), 0, points.size())
        .mapToObj(nanos -> (int) (nanos / SECOND))
        .toList();
  }
}
