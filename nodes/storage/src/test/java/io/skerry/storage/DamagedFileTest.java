package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that cannot be read holds up only the rewrites that need it. */
class DamagedFileTest {
  private final Rig rig = new Rig(3, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesGoAroundItAndAPurgeThatNeedsItNamesIt(boolean missing) {
    rig.write(0, 5, 100);
    rig.flush(0);
    String name = rig.manifest(0).files().getFirst().name();
    byte[] content = rig.world.store().get(name).orElseThrow().clone();
    content[20] ^= 1;
    rig.world.store().delete(name);
    if (!missing) {
      rig.world.store().put(name, Slice.of(content));
    }
    StorageNode leader = rig.node("s1");
    rig.host("s1").post(() -> leader.services().files().forget(name));
    for (int file = 0; file < 30; file++) {
      rig.write(0, 5, 100);
      rig.flush(0);
      rig.runMillis(1_000);
    }
    assertThat(rig.manifest(0).files()).hasSizeLessThan(16);

    Deletion all =
        new Deletion(
            List.of(Selector.of(List.of(Matcher.metric("padding")))),
            Long.MIN_VALUE,
            Long.MAX_VALUE);
    Deletes deletes = Deletes.NONE.with(1, 7, all, Deletes.Reach.EVERYWHERE).purging(true);
    rig.host("s1")
        .post(
            () ->
                leader
                    .services()
                    .removals()
                    .update(ClusterSettings.NONE.with(Deletes.SETTING, deletes)));
    List<String> awaited = new ArrayList<>();
    rig.keepWriting(
        100,
        () ->
            rig.host("s1")
                .post(
                    () -> awaited.add(leader.deleter().survey(0).regions().getFirst().awaited())));
    rig.runMillis(10_000);
    assertThat(awaited.getLast()).contains(name + " is damaged or missing");
  }
}
