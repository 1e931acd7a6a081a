package io.skerry.storage.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.storage.manifest.Manifest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What must hold along every path through the table of transitions. */
final class StageTest {
  private static final List<Stage> IN_ORDER =
      List.of(
          new Stage.Opening(true),
          new Stage.Opening(false),
          new Stage.Inheriting(Optional.empty()),
          new Stage.Inheriting(Optional.of(Manifest.empty(1))),
          new Stage.Open(),
          new Stage.Sealing(7),
          new Stage.Stopping(0),
          new Stage.Sealed());

  @Test
  void aRegionOnlyGoesForwardAndNeverTakesItsRangeBack() {
    for (Stage from : IN_ORDER) {
      List<Stage> successors = IN_ORDER.stream().filter(from::mayBecome).toList();
      assertThat(successors.isEmpty())
          .as("%s is last", from)
          .isEqualTo(from instanceof Stage.Sealed);
      for (Stage to : successors) {
        assertThat(IN_ORDER.indexOf(to)).isGreaterThan(IN_ORDER.indexOf(from));
        assertThat(from.handedOver() && !to.handedOver()).as("%s to %s", from, to).isFalse();
      }
      assertThat(from.handedOver() && from.holdsWholeRange()).as("%s", from).isFalse();
    }
  }
}
