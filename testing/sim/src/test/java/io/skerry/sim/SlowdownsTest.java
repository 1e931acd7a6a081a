package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run throws if writes keep waiting for a slow node, or if a healthy one is set aside. */
final class SlowdownsTest {
  @ParameterizedTest
  @EnumSource(names = {"SLOW_LOG_LEADER", "SLOW_STORAGE_MACHINE", "NOBODY_IS_SLOW"})
  void slowNodesAndNoOthersAreSetAside(Scenario scenario) {
    assertThat(LongStream.range(0, 10).parallel().mapToObj(seed -> Run.of(seed, scenario)).toList())
        .allMatch(tally -> tally.acknowledged() > 0 && tally.inDoubt() == 0);
  }
}
