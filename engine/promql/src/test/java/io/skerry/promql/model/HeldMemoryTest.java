package io.skerry.promql.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.series.ScanBuffers;
import org.junit.jupiter.api.Test;

/** What a scan holds goes only when its query would otherwise be refused memory. */
final class HeldMemoryTest {
  private final QueryMemory memory = new QueryMemory(2000);
  private final QueryBudget budget = memory.newBudget();
  private final ScanBuffers holdings = new ScanBuffers(budget, Long.MAX_VALUE);

  @Test
  void holdingsFillTheBudgetAndGiveWayToAnyOtherNeed() {
    holdTenEach(100);
    assertThat(holdings.bytes()).isEqualTo(1000);
    budget.reserve(1000);
    assertThat(holdings.bytes()).isZero();
    assertThatThrownBy(() -> budget.reserve(1)).hasMessageContaining("needs more than");
  }

  @Test
  void aScanThatOthersCrowdHoldsLess() {
    memory.newBudget().reserve(1000);
    holdTenEach(100);
    assertThat(holdings.bytes()).isEqualTo(250);
    holdings.clear();
    assertThat(memory.usedBytes()).isEqualTo(1000);
  }

  private void holdTenEach(int count) {
    budget.whenShort(holdings::shrink);
    for (int each = 0; each < count; each++) {
      holdings.hold(10, 0, () -> {});
    }
  }
}
