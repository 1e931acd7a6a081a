package io.skerry.query.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Metrics;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.ChangeLog;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CachedTaskTest {
  @Test
  void aLongQueryJoinsItsScatteredMissingSteps() {
    assertThat(fragmentsAfterCorrections(1)).isEqualTo(20);
    assertThat(fragmentsAfterCorrections(1024)).isEqualTo(1024);
  }

  private static int fragmentsAfterCorrections(int terms) {
    String sum = "sum_over_time(m[1s])";
    for (int count = 1; count < terms; count *= 2) {
      sum = "(%s)+(%<s)".formatted(sum);
    }
    var budget = new QueryMemory(1 << 30).newBudget();
    var times = new QueryTimes(0, 1_500_000, 15_000);
    var asked =
        ReadTask.Evaluate.of(Query.plan("count(" + sum + ")", times, 1, budget).fragments());
    var cache = new ResultCache(256 << 20, () -> 0, Metrics.NONE);
    var task = new CachedTask(cache, asked, asked.selections(), ReadSettings.defaults());
    var changes = new ChangeLog();
    var first = new CachedRegion(task, 0, changes.now(0), budget, (_, _) -> {});
    first.onRead(1L << 40);
    first.finish(true);
    for (long minute = 1; minute <= 20; minute++) {
      long nanos = TimeUnit.MINUTES.toNanos(minute);
      changes.record(changed -> changed.add(nanos, nanos));
    }
    return task.selectionsFor(0, changes.now(0)).size();
  }
}
