package io.skerry.query.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.ReadClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
  private static final ScanClass RULES =
      new ScanClass(new ReadClient(ReadClient.Rank.RULE, "", 0), false);
  private static final ScanClass SITES_RULES = new ScanClass(RULES.client(), true);
  private static final ScanClass PANELS = new ScanClass(ReadClient.UNKNOWN, false);
  private static final int PLACES = 4;

  private boolean hasMemory = true;
  private final ScanQueue queue =
      new ScanQueue(PLACES, () -> hasMemory, Metrics.NONE.gauge("queued", ""));
  private final List<ScanClass> admitted = new ArrayList<>();

  private void arrive(ScanClass from, int count) {
    for (int scan = 0; scan < count; scan++) {
      if (queue.tryAdmit(from)) {
        admitted.add(from);
      } else {
        queue.enqueue(
            new ScanQueue.Waiter() {
              @Override
              public ScanClass scanClass() {
                return from;
              }

              @Override
              public void onAdmitted(ScanQueue by) {
                admitted.add(from);
              }
            });
      }
    }
  }

  @Test
  void panelsThatHoldEveryPlaceTakeNoneFromRules() {
    arrive(PANELS, 20);
    arrive(RULES, 20);
    assertThat(admitted).filteredOn(PANELS::equals).hasSize(PLACES);
    assertThat(admitted).filteredOn(RULES::equals).hasSize(PLACES);

    admitted.clear();
    queue.leave(PANELS);
    queue.leave(RULES);
    assertThat(admitted).containsExactly(RULES);
  }

  @Test
  void rulesOfSitesAndOfTheFleetTakeNoPlacesFromEachOther() {
    arrive(RULES, 20);
    arrive(SITES_RULES, 20);
    assertThat(admitted).filteredOn(SITES_RULES::equals).hasSize(PLACES);

    admitted.clear();
    queue.leave(SITES_RULES);
    queue.leave(RULES);
    assertThat(admitted).containsExactly(SITES_RULES, RULES);
  }

  @Test
  void withoutMemoryOneRuleIsAdmittedBesidePanels() {
    arrive(PANELS, 2);
    hasMemory = false;
    arrive(PANELS, 2);
    arrive(RULES, 3);
    assertThat(admitted).containsExactly(PANELS, PANELS, RULES);
  }

  @Test
  void aBacklogOfRulesLeavesPanelsOneTurnIn16() {
    arrive(RULES, 100);
    arrive(PANELS, 100);
    for (int ended = 0; ended < 64; ended++) {
      queue.leave(admitted.get(ended));
    }
    assertThat(admitted).filteredOn(PANELS::equals).hasSize(4);
  }
}
