package io.skerry.query.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PrefetcherTest {
  private static final int PANELS = 1000;

  @Test
  void aRuleFetchesAheadOfTheDashboardsThatWait() {
    var world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    SimHost host = world.addHost(Role.STORAGE, "s1");
    Prefetcher prefetcher = host.start(context -> new Prefetcher(context.loop()));
    var memory = new QueryMemory(1 << 30);
    List<Rank> done = new ArrayList<>();

    host.post(
        () -> {
          for (int scan = 0; scan <= PANELS; scan++) {
            Rank rank = scan < PANELS ? Rank.DASHBOARD : Rank.RULE;
            prefetcher.start(
                new ReadClient(rank, "", 0),
                List.of(new ColdRegion()),
                List.of(),
                memory.newBudget(),
                () -> done.add(rank));
          }
        });
    world.await("every scan", Duration.ofMinutes(1), () -> done.size() > PANELS);

    assertThat(done.indexOf(Rank.RULE)).isLessThan(PANELS / 10);
  }

  private static final class ColdRegion implements SeriesSnapshot {
    @Override
    public List<Prefetch> prefetches(List<Selection> selections) {
      return Collections.nCopies(5, _ -> List.of());
    }

    @Override
    public SeriesCursor open(Selection selection, ScanGuard guard) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
