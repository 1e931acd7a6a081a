package io.skerry.query.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class PrefetcherTest {
  private static final int PANELS = 1000;

  @Test
  void aRuleFetchesAheadOfTheDashboardsThatWait() {
    var world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    SimHost host = world.addHost(Role.STORAGE, "s1");
    Prefetcher prefetcher = host.start(context -> new Prefetcher(context.loop(), () -> false));
    var memory = new QueryMemory(1 << 30);
    List<Rank> done = new ArrayList<>();

    host.post(
        () -> {
          for (int scan = 0; scan <= PANELS; scan++) {
            Rank rank = scan < PANELS ? Rank.DASHBOARD : Rank.RULE;
            prefetcher.start(
                new ReadClient(rank, "", 0),
                List.of(new ColdRegion(Collections.nCopies(5, _ -> List.of()))),
                memory.newBudget(),
                () -> done.add(rank));
          }
        });
    world.await("every scan", Duration.ofMinutes(1), () -> done.size() > PANELS);

    assertThat(done.indexOf(Rank.RULE)).isLessThan(PANELS / 10);
  }

  @Test
  void onlyRulesFetchWhileTheNodeRecovers() {
    var world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    SimHost host = world.addHost(Role.STORAGE, "s1");
    var recovering = new AtomicBoolean(true);
    Prefetcher prefetcher = host.start(context -> new Prefetcher(context.loop(), recovering::get));
    List<Rank> done = new ArrayList<>();

    for (Rank rank : List.of(Rank.DASHBOARD, Rank.RULE)) {
      host.post(
          () ->
              prefetcher.start(
                  new ReadClient(rank, "", 0),
                  List.of(new ColdRegion(Collections.nCopies(50, _ -> List.of()))),
                  new QueryMemory(1 << 30).newBudget(),
                  () -> done.add(rank)));
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(done).containsExactly(Rank.RULE);

    recovering.set(false);
    world.await("the dashboard", Duration.ofSeconds(1), () -> done.size() == 2);
  }

  @Test
  void scansThatWantTheSameWholeFilesShareTheirFetches() {
    var world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    SimHost host = world.addHost(Role.STORAGE, "s1");
    Prefetcher prefetcher = host.start(context -> new Prefetcher(context.loop(), () -> false));
    var memory = new QueryMemory(1 << 30);
    var fetches = new AtomicInteger();
    var region = new ColdRegion(List.of(new WholeFile("a", fetches), new WholeFile("b", fetches)));
    List<Integer> fetchesWhenDone = new ArrayList<>();

    host.post(
        () -> {
          for (int scan = 0; scan < PANELS; scan++) {
            prefetcher.start(
                ReadClient.UNKNOWN,
                List.of(region),
                memory.newBudget(),
                () -> fetchesWhenDone.add(fetches.get()));
          }
        });
    world.await("every scan", Duration.ofMinutes(1), () -> fetchesWhenDone.size() == PANELS);

    assertThat(fetchesWhenDone).containsOnly(2);
  }

  @Test
  void largeRangesAreFetchedFewAtATime() {
    var world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    SimHost host = world.addHost(Role.STORAGE, "s1");
    Prefetcher prefetcher = host.start(context -> new Prefetcher(context.loop(), () -> false));
    var begun = new AtomicInteger();
    List<Integer> begunAtFirstAndLast = new ArrayList<>();

    host.post(
        () -> {
          prefetcher.start(
              ReadClient.UNKNOWN,
              List.of(new ColdRegion(Collections.nCopies(100, new LargeRange(begun)))),
              new QueryMemory(1 << 30).newBudget(),
              () -> begunAtFirstAndLast.add(begun.get()));
          begunAtFirstAndLast.add(begun.get());
        });
    world.await("the scan", Duration.ofMinutes(1), () -> begunAtFirstAndLast.size() == 2);

    assertThat(begunAtFirstAndLast).containsExactly(13, 100);
  }

  private record LargeRange(AtomicInteger begun) implements SeriesSnapshot.Prefetch {
    @Override
    public List<SeriesSnapshot.Prefetch> run(ScanGuard guard) {
      return List.of();
    }

    /** Asked once, as it begins. */
    @Override
    public double cacheShare() {
      begun.incrementAndGet();
      return 0;
    }

    @Override
    public long rangeBytes() {
      return 4 << 20;
    }
  }

  private record WholeFile(String name, AtomicInteger fetches) implements SeriesSnapshot.Prefetch {
    @Override
    public List<SeriesSnapshot.Prefetch> run(ScanGuard guard) {
      fetches.incrementAndGet();
      return List.of();
    }

    @Override
    public long wholeBytes() {
      return 2 << 20;
    }
  }

  private record ColdRegion(List<SeriesSnapshot.Prefetch> get)
      implements Supplier<List<SeriesSnapshot.Prefetch>> {}
}
