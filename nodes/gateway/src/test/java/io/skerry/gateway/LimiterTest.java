package io.skerry.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.gateway.limits.Growth;
import io.skerry.gateway.limits.LeftOut;
import io.skerry.gateway.limits.Limit;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.limits.Sender;
import io.skerry.gateway.limits.UsageMessage;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.write.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Limits over simulated time, and under faults. These storage nodes never count series. */
class LimiterTest implements Sender {
  private static final int POINTS = 100;

  private final Rig rig = new Rig(1, GatewaySettings.defaults());
  private final List<String> endings = new ArrayList<>();
  private Limiter limiter;

  @Test
  void aFloodGetsItsRateAndOneSecondsBurst() {
    limit(Limit.POINTS_PER_SECOND, 1000);
    for (int write = 0; write < 1000; write++) {
      writeAndRun(ofMillis(10));
    }
    int stored = Collections.frequency(endings, "Stored");
    assertThat(stored * POINTS).isBetween(10_900, 11_100);
    assertThat(rig.regions.stream().mapToInt(region -> region.timestamps.size()).sum())
        .isEqualTo(stored * POINTS);
    assertThat(Collections.frequency(endings, "over")).isEqualTo(1000 - stored);
  }

  @Test
  void aWriteThatAdmissionRefusesIsNotCharged() {
    limit(Limit.POINTS_PER_SECOND, 1);
    rig.nodes.getFirst().setRoom(1 << 20, Room.Limit.closing(0, Room.Closure.LOG));
    rig.await(rig.write(2));
    writeAndRun(ofSeconds(5));
    rig.nodes.getFirst().setRoom(1 << 20);
    writeAndRun(ofSeconds(1));
    writeAndRun(ofSeconds(1));
    assertThat(endings).containsExactly("Refused", "Stored", "over");
  }

  @Test
  void leadersThatDoNotCountSeriesDoNotLiftTheLimit() {
    limit(Limit.NEW_SERIES_PER_HOUR, 0);
    writeAndRun(ofSeconds(4));
    assertThat(endings).containsExactly("Refused");
    assertThat(rig.regions).allMatch(region -> region.timestamps.isEmpty());
  }

  @Test
  void leadersThatDoNotCountSeriesOnlyDelayAWriteThatIsFarUnderTheLimit() {
    limit(Limit.NEW_SERIES_PER_HOUR, 100_000);
    writeAndRun(ofSeconds(1));
    assertThat(endings).isEmpty();
    rig.world.runFor(ofSeconds(1));
    assertThat(endings).containsExactly("Stored");
  }

  @Test
  void aTokenThatGrewPastItsLimitElsewhereIsNotFreedBySilentLeaders() {
    limit(Limit.NEW_SERIES_PER_HOUR, 10);
    var use =
        new UsageMessage.Use(
            token(), 11, 0, List.of(new Growth(11, "m", "m{}", host())), 0, Optional.empty());
    hear(use, List.of(Duration.ZERO));
    writeAndRun(ofSeconds(2));
    assertThat(endings).containsExactly("Refused");
    assertThat(rig.regions).allMatch(region -> region.timestamps.isEmpty());
  }

  @Test
  void whatIsLeftOutIsAProblemForAWhileWithOneExampleOfEachKind() {
    limit(Limit.POINTS_PER_SECOND, 1000);
    List<String> causes =
        new ArrayList<>(List.of("metric a\u001b: its type is not one that is stored"));
    for (int line = 1; line < 100; line++) {
      causes.addFirst("line " + line + ": the timestamp is outside the years");
    }
    rig.host.post(() -> limiter.noteLeftOut(token(), LeftOut.of(150, causes)));
    writeAndRun(Duration.ofMinutes(14));
    assertThat(limiter.problems()).hasSize(1);
    assertThat(limiter.problems().getFirst().text())
        .contains("token meters", "150 lines", "metric a : its type")
        .containsOnlyOnce("outside the years");
    writeAndRun(Duration.ofMinutes(2));
    assertThat(limiter.problems()).isEmpty();
  }

  @Test
  void reportsThatWaitedOutAPauseAreNoDebt() {
    limit(Limit.POINTS_PER_SECOND, 10_000);
    rig.world.runFor(ofSeconds(15));
    hear(
        points(900),
        IntStream.range(0, 150).mapToObj(tenths -> ofMillis(100L * tenths)).toList().reversed());
    rig.world.runFor(ofMillis(100));
    writeAndRun(ofSeconds(1));
    assertThat(limiter.usage(token()).pointsLastMinute()).isGreaterThanOrEqualTo(150 * 900);
    assertThat(endings).containsExactly("Stored");
  }

  @Test
  void aLateReportOfALargeWriteLeavesWhatIsStillOwed() {
    limit(Limit.POINTS_PER_SECOND, 1000);
    rig.world.runFor(ofSeconds(15));
    hear(points(20_000), List.of(ofSeconds(15)));
    rig.world.runFor(ofSeconds(3));
    writeAndRun(ofSeconds(2));
    writeAndRun(ofSeconds(1));
    assertThat(endings).containsExactly("over", "Stored");
  }

  @Test
  void aSlowClockElsewhereDoesNotRaiseTheLimitOfABusyToken() {
    limit(Limit.POINTS_PER_SECOND, 1000);
    for (int write = 0; write < 1000; write++) {
      writeAndRun(ofMillis(10));
    }
    hear(points(3000), List.of(ofSeconds(5)));
    rig.world.runFor(ofSeconds(2));
    writeAndRun(ofSeconds(1));
    assertThat(endings).endsWith("over");
  }

  private UsageMessage.Use points(long count) {
    return new UsageMessage.Use(token(), count, 0, List.of(), 0, Optional.empty());
  }

  /** Has another gateway report a use, once for each of these ages. */
  private void hear(UsageMessage.Use use, List<Duration> ages) {
    rig.world
        .addHost(Role.GATEWAY, "g2")
        .start(
            other ->
                other
                    .loop()
                    .after(
                        ofMillis(10),
                        () -> {
                          var channel = other.network().open(UsageMessage.PROTOCOL, (_, _) -> {});
                          for (Duration age : ages) {
                            long sentMillis = other.loop().wallMillis() - age.toMillis();
                            channel.send(
                                rig.host.info().address(),
                                new UsageMessage.Report(List.of(use), sentMillis));
                          }
                        }));
  }

  private void limit(Limit limit, long value) {
    var values = ClusterSettings.NONE.with(limit.of(token()), value).values();
    rig.host.post(
        () -> {
          limiter = new Limiter(rig.context, rig.gateway, List.of());
          rig.gateway.controlLink().adopt(new ClusterSettings(1, values));
        });
  }

  private void writeAndRun(Duration time) {
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < POINTS; device++) {
      batch.point("m", Map.of("id", "d" + device), 1, 1.5);
    }
    RoutedRows rows = RoutedRows.of(batch.build(), rig.gateway.partitioner());
    rig.host.post(() -> limiter.write(rig.gateway.pack(rows), rig.context.loop().nowNanos(), this));
    rig.world.runFor(time);
  }

  @Override
  public String token() {
    return "meters";
  }

  @Override
  public String host() {
    return "10.0.0.1";
  }

  @Override
  public void onOverLimit(String cause, Duration wait) {
    endings.add("over");
  }

  @Override
  public Sender withoutPoints(BitSet places, int total, String cause) {
    endings.add(places.cardinality() + " left out");
    return this;
  }

  @Override
  public void onResult(WriteResult result) {
    endings.add(result.getClass().getSimpleName());
  }
}
