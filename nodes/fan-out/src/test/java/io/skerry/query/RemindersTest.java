package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemindersTest {
  /** A node that is behind would otherwise get more work the later it answers. */
  @Test
  void aScanWhoseAnswerIsLateRunsOnce() {
    var test = new ReadWorld(1);
    SimHost node = test.leader(test.regionOf(Labels.of("site", "s7")));
    Duration late = Duration.ofSeconds(2);
    test.world.network().delay(node.id(), ReadMessage.Page.class, late);
    test.world.network().delay(node.id(), ReadMessage.Failed.class, late);
    var nothing = new Matcher(Matcher.Type.REGEX, "id", "absent.*");
    var filter = ReadTask.Filter.of(Selection.of(Matcher.equal("site", "s7"), nothing));

    ReadWorld.Outcome outcome = test.read(new ReadTask.ListSeries(List.of(filter)));
    test.await(outcome);

    assertThat(outcome.failure).isNull();
    assertThat(node.metrics().value("skerry_storage_scans_total")).isEqualTo(1);
  }
}
