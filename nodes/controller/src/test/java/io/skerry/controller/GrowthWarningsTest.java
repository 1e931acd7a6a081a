package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.controller.process.ControllerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowthWarningsTest {
  private final ModelCluster cluster =
      ModelCluster.running(1, 60, 3, ControllerSettings.defaults());

  @Test
  void tablesAreToldOfBeforeADeathWouldOutgrowThemAndUntilANodeIsAdded() {
    cluster.tableBytesPerRegion = ModelStorage.BUFFER_LIMIT / 31;
    assertThat(problems()).isEmpty();
    cluster.tableBytesPerRegion = ModelStorage.BUFFER_LIMIT / 25;
    assertThat(problems())
        .containsExactly("If one storage node dies, the others' series will outgrow their tables.");
    cluster.crash("s3");
    assertThat(problems())
        .contains("The series on storage nodes s1, s2 have outgrown their tables.");
    cluster.addStorage(2);
    cluster.run(60_000);
    assertThat(problems()).noneMatch(problem -> problem.contains("tables"));
  }

  private List<String> problems() {
    cluster.run(10_000);
    return ((AdminReply.Problems) cluster.call(new AdminRequest.ListProblems()))
        .problems().stream().map(Problem::what).toList();
  }
}
