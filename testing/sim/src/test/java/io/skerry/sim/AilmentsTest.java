package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run throws if it breaks a promise. */
final class AilmentsTest {
  @ParameterizedTest
  @EnumSource(names = {"SICK_NODE", "PAUSE_IN_OUTAGE", "POISONED_REGION"})
  void oneAilingNodeOrRegionStopsNoOther(Scenario scenario) {
    assertThat(LongStream.range(0, 6).parallel().mapToObj(seed -> Run.of(seed, scenario)).toList())
        .allMatch(tally -> tally.acknowledged() > 0 && tally.inDoubt() == 0);
  }
}
