package io.skerry.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.lsm.FileInfo;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An old delete by replica leaves no labels behind, however often the store fails meanwhile. */
class VoidsAfterOutageTest {
  private static final String CUSTOMER = "the-customer-who-left";

  private final Rig rig = new Rig(3, 1, Rig.UNSETTLED);

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void theSearchForVoidsOutlastsFailedReads(int failures) throws IOException {
    Schema schema = Schema.of("m");
    double overwritten = Double.longBitsToDouble(ReplicaMarks.VOID_BITS);
    var pair =
        new BatchBuilder().row(schema, key("a"), 1, overwritten).row(schema, key("b"), 1, 2.0);
    rig.host("g1").post(() -> rig.sender.write(0, pair.build()));
    rig.runMillis(100);
    rig.flush(0);
    String name = rig.manifest(0).files().getFirst().name();
    assertThat(holdsCustomer()).isTrue();

    Matcher replica = Matcher.equal("replica", "b").asOnReplica();
    var deletion =
        new Deletion(
            List.of(Selector.of(List.of(Matcher.metric("m"), replica))),
            Long.MIN_VALUE,
            Long.MAX_VALUE);
    ClusterSettings settings =
        ClusterSettings.NONE
            .with(ReplicaMarks.LABEL, "replica")
            .with(Deletes.SETTING, Deletes.NONE.with(1, 7, deletion, Deletes.Reach.EVERYWHERE));
    // As an earlier release left it, which added the tombstone without a search.
    Manifest manifest = rig.manifest(0);
    FileSet set = manifest.fileSet();
    String key = rig.log.state(0).checkpoint().key();
    rig.host("s1").kill();
    manifest.with(set.withDelete(7, deletion, set.serialsEnd())).save(rig.world.store(), key);
    rig.world.store().failGets(name::equals);
    rig.host("s2").post(() -> rig.node("s2").services().removals().update(settings));
    rig.lead("s2", 0);
    for (int round = 0;
        round < 100 && rig.metric("s2", "store_failures_total") < failures;
        round++) {
      writeAFile();
    }
    assertThat(rig.metric("s2", "store_failures_total")).isGreaterThanOrEqualTo(failures);
    rig.world.store().failGets(_ -> false);
    for (int round = 0; round < 20; round++) {
      writeAFile();
    }
    assertThat(holdsCustomer()).isFalse();
  }

  private void writeAFile() {
    rig.write(0, 1, 10);
    rig.flush(0);
    rig.runMillis(2_000);
  }

  private boolean holdsCustomer() {
    return rig.manifest(0).files().stream()
        .map(FileInfo::name)
        .map(name -> new String(rig.world.store().get(name).orElseThrow(), UTF_8))
        .anyMatch(content -> content.contains(CUSTOMER));
  }

  private static Slice key(String replica) {
    return ReplicaMarks.replaceLabel(
        "replica".getBytes(UTF_8), Keys.encode(Map.of("id", CUSTOMER, "replica", replica)));
  }
}
