package io.skerry.query.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import io.skerry.series.Labels;
import io.skerry.series.retention.Cutoffs;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Which of a region's cached panels its heir gets, when there is no room for all. */
class KeptResultsTest {
  private static final int STEPS = 241;
  private static final int ROOM_BYTES = 64 << 10;

  private final QueryMemory memory = new QueryMemory(1 << 30);
  private final StoredResults.Copy copy =
      new StoredResults.Copy(0, "m", new ChangeLog().now(0), new ChangedTimes(), Cutoffs.NONE, 0);
  private long nowNanos;
  private final ResultCache cache = newCache();

  @Test
  void aPanelOfTheFleetIsNotCrowdedOutBySmallerOnes() {
    watch("max by (grid) (fleet)", 6, 2_500_000);
    for (int site = 0; site < 100; site++) {
      watch("max(m{site='%d'})".formatted(site), 1, 11_000);
    }
    assertThat(refresh(heir(), "max by (grid) (fleet)", 6, 0)).isEqualTo(STEPS);
  }

  @Test
  void norIsOneThatIsStillWatchedByThoseThatNoLongerAre() {
    for (int site = 0; site < 100; site++) {
      watch("max(m{site='%d'})".formatted(site), 1, 11_000);
    }
    nowNanos += TimeUnit.MINUTES.toNanos(5);
    watch("max(m{site='last'})", 1, 10_000);
    assertThat(refresh(heir(), "max(m{site='last'})", 1, 0)).isEqualTo(STEPS);
  }

  private ResultCache newCache() {
    return new ResultCache(64 << 20, () -> nowNanos, Metrics.NONE);
  }

  private ResultCache heir() {
    Slice coded =
        StoredResults.coding(cache, copy, 0, ROOM_BYTES).orElseThrow().get().orElseThrow();
    assertThat(coded.length()).isLessThan(ROOM_BYTES);
    ResultCache heir = newCache();
    assertThat(StoredResults.decode(coded.toArray()).addTo(heir, copy)).isTrue();
    return heir;
  }

  private void watch(String panel, int groups, long points) {
    refresh(cache, panel, groups, points);
    refresh(cache, panel, groups, 0);
  }

  /** Returns how many steps were cached. */
  private long refresh(ResultCache in, String panel, int groups, long points) {
    var times = new QueryTimes(0, 15_000L * (STEPS - 1), 15_000);
    var task =
        ReadTask.Evaluate.of(Query.plan(panel, times, 300_000, memory.newBudget()).fragments());
    var cached = new CachedTask(in, task, task.selections(), ReadSettings.defaults());
    var region = new CachedRegion(cached, 0, copy.version(), memory.newBudget(), (_, _) -> {});
    for (int group = 0; group < groups && !region.pipelines().isEmpty(); group++) {
      double[] states = new double[2 * STEPS];
      Arrays.fill(states, 1);
      region.accept(0, new Partial(Labels.of("grid", "g" + group), Partial.NO_NANOS, states));
    }
    region.onRead(points);
    region.finish(true);
    return cached.hitSteps();
  }
}
