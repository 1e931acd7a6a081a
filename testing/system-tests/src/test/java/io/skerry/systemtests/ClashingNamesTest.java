package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway keeps one spelling's point from another's for as long as that point exists. */
class ClashingNamesTest {
  private static final String FIRST = "grid_power max=1 1700000000000000000";
  private static final String SECOND = "grid power_max=2 1700000000000000000";

  @Test
  void untilThePointIsDeleted(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      assertThat(cluster.write(FIRST).statusCode()).isEqualTo(204);
      var refused = cluster.write(SECOND);
      assertThat(refused.statusCode()).isEqualTo(400);
      assertThat(refused.body()).contains("'grid power_max'", "'grid_power max'");

      Programs.run(
          Programs.skerry(), "delete", "--url=" + cluster.url(), "--yes", "--match=grid_power_max");
      Await.until("the other spelling is taken", () -> cluster.write(SECOND).statusCode() == 204);
    }
  }
}
