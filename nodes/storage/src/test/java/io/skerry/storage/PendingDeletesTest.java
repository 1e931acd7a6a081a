package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a node holds of the deletes that await their purge does not grow with its regions. */
class PendingDeletesTest {
  private static final int REGIONS = 8;
  private static final int SELECTORS = 5_000;

  private final Rig rig = new Rig(3, REGIONS);

  /** Each region gets a large delete and a small one of its own, so no two have the same. */
  private void deleteAndMove() {
    Deletes deletes = Deletes.NONE.with(0, 1, deletion(0, SELECTORS), Deletes.Reach.EVERYWHERE);
    for (int region = 0; region < REGIONS; region++) {
      rig.write(region, 5, 0);
      rig.flush(region);
      var reach = new Deletes.Reach(List.of(region), REGIONS);
      deletes = deletes.with(region + 1, 1, deletion(SELECTORS + region, 1), reach);
    }
    ClusterSettings settings = ClusterSettings.NONE.with(Deletes.SETTING, deletes);
    StorageNode leader = rig.node("s1");
    rig.host("s1").post(() -> leader.services().removals().update(settings));
    rig.keepWriting(100, () -> rig.host("s1").post(() -> leader.deleter().survey(0)));
    for (int each = 0; each < REGIONS; each++) {
      int region = each;
      rig.await("the deletes", () -> rig.manifest(region).tombstones().list().size() == 2);
    }
    rig.stopWriting();
    IntStream.range(0, REGIONS).forEach(region -> rig.move(region, "s2"));
  }

  @Test
  void regionsShareOneCopyOfADelete() {
    deleteAndMove();
    List<List<Selector>> copies = new ArrayList<>();
    for (var region : rig.node("s2").regions().all()) {
      copies.add(region.data().manifest().tombstones().list().getFirst().deletion().selectors());
    }
    assertThat(copies)
        .hasSize(REGIONS)
        .allSatisfy(copy -> assertThat(copy).isSameAs(copies.getFirst()));
  }

  @Test
  void onlyTheFirstRegionThatIsReadIndexesTheSelectors() {
    deleteAndMove();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    assertThat(rig.read("s2", 0, false)).contains(5L);
    for (int region = 1; region < REGIONS; region++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      assertThat(rig.read("s2", region, false)).contains(5L);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100L * SELECTORS);
    }
  }

  private static Deletion deletion(int first, int count) {
    List<Selector> selectors =
        IntStream.range(first, first + count)
            .mapToObj(id -> new Condition(Matcher.Type.REGEX, "id", id + "(-spare.*)?"))
            .map(condition -> new Selector(List.of(condition)))
            .toList();
    return new Deletion(selectors, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
