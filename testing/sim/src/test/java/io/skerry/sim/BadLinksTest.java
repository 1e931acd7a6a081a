package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.sim.faults.BadLinks;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A run throws if it breaks a promise. */
final class BadLinksTest {
  @Test
  void clientsGoOnWhicheverLinkIsCut() {
    assertThat(
            LongStream.range(0, BadLinks.KINDS)
                .parallel()
                .mapToObj(kind -> Run.of(2 * kind * Scenario.values().length, Scenario.CUT_LINK))
                .toList())
        .allMatch(tally -> tally.acknowledged() > 0 && tally.inDoubt() == 0);
  }
}
