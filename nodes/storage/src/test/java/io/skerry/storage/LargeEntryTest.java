package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.data.RegionData;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An entry that would hold up the loop is applied over many turns, and still shows at once. */
class LargeEntryTest {
  private static final int ROWS = 4_000;

  private final Rig rig = new Rig(5, 1, Rig.UNSETTLED.withWriteBufferBytes(3 << 20));

  @Test
  void noTurnOfALeaderOrAFollowerTakesInMuchOfIt() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.write(0, 1, 0);
    rig.runMillis(200);
    writeLargePart();
    assertTakenInSlices("s1", "s2");
    rig.assertWhole(0);
  }

  @Test
  void itIsReplayedInSlices() {
    rig.write(0, 1, 0);
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), true));
    rig.awaitLeader("s2", 0);
    writeLargePart();
    rig.write(0, 1, 0);

    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), false));
    assertTakenInSlices("s2");
    rig.assertWhole(0);
  }

  @Test
  void readersAndFlushesSeeAllOfItOrNone() {
    rig.write(0, 1, 0);
    rig.runMillis(200);
    RegionData data = dataOn("s1");
    long before = data.bytes();
    writeLargePart();
    rig.host("g1").post(() -> rig.sender.write(0));
    var files = rig.node("s1").services().files();
    int[] looks = {0};
    rig.await(
        "the entry's end",
        () -> {
          if (data.applied() == 1 && data.bytes() > before) {
            looks[0]++;
            data.applier().freeze();
            var buffers = data.buffers().all().stream().map(Buffer::snapshot).toList();
            try (var view = files.view(List.of(), buffers, Long.MIN_VALUE, () -> {})) {
              assertThat(Content.parts(view, rig.sender)).isEqualTo(1);
            }
          }
          return data.applied() > 1;
        });

    assertThat(looks[0]).isPositive();
    rig.await("the flush that was asked for", () -> data.checkpoint().sequence() >= 2);
    rig.assertWhole(0);
    assertThat(rig.metric("s1", "entries_deferred_total")).isZero();
    rig.lead("s3", 0);
    rig.assertWhole(0);
  }

  @Test
  void aRegionThatIsDroppedHalfwayKeepsNoMemory() {
    rig.write(0, 1, 0);
    writeLargePart();
    rig.await("a slice", () -> textsOn("s1") > 100);
    rig.order("s1", new RegionOrder.Drop(0));
    rig.lead("s2", 0);

    rig.assertWhole(0);
    assertThat(rig.memory("s1").used()).isZero();
  }

  private void assertTakenInSlices(String... ids) {
    int[] texts = new int[ids.length];
    rig.await(
        "all texts",
        () -> {
          for (int node = 0; node < ids.length; node++) {
            int now = textsOn(ids[node]);
            assertThat(now - texts[node]).as("texts in one turn").isLessThan(ROWS / 3);
            texts[node] = Math.max(texts[node], now);
          }
          return Arrays.stream(texts).allMatch(count -> count >= ROWS);
        });
  }

  /** The sender's next part, with rows of another choice of fields each between its two ends. */
  private void writeLargePart() {
    long part = rig.sender.written(0) + 1;
    Map<String, String> labels = Map.of("by", rig.sender.name());
    BatchBuilder batch = new BatchBuilder().point("left", labels, part, part);
    for (int row = 0; row < ROWS; row++) {
      Schema schema = Schema.of("holding_register_", List.of("a" + row / 64, "b" + row % 64));
      batch.row(schema, Keys.encode(labels), row, 1, 2);
    }
    batch.point("right", labels, part, part).point("last", labels, 0, part);
    rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
  }

  private RegionData dataOn(String id) {
    return rig.node(id).regions().get(0).data();
  }

  @Test
  void aFollowerThatGivesUpItsBuffersInMidEntryReplaysAgain() {
    Rig small = new Rig(1, 1);
    small.order("s2", new RegionOrder.Follow(0));
    small.runMillis(100);
    RegionData follower = small.node("s2").regions().get(0).data();
    small.host("g1").post(() -> small.sender.write(0, 20_000));
    small.await("the entry", follower.applier()::hasQueuedEntries);
    small.host("s2").post(follower::dropBuffers);
    small.runMillis(1_000);
    small.write(0, 1, 0);
    small.runMillis(1_000);

    assertThat(follower.applied()).isEqualTo(small.log.state(0).nextSequence() - 1);
  }

  private int textsOn(String id) {
    SeriesTable table = dataOn(id).table().current();
    return table == null ? 0 : table.count();
  }
}
