package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The controller refuses a change of retention that would forget what was rolled up. */
class RollupChangesTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 24 * 60 * MINUTE;

  private final ModelCluster cluster = ModelCluster.running(1, 4, 2, ControllerSettings.defaults());

  private static Optional<RollupPeriods> forTwoYears(long minutes) {
    return Optional.of(
        new RollupPeriods(List.of(new RollupPeriods.Kept(minutes * MINUTE, 730 * DAY))));
  }

  private static AdminRequest rule(String metric, long days, Optional<RollupPeriods> rollups) {
    var selector = Optional.of(Selector.of(List.of(Matcher.metric(metric))));
    return new AdminRequest.ChangeRetention(
        new RetentionChange(
            selector, Optional.of(days * DAY), false, Optional.of(1_000L), false, rollups),
        true,
        false);
  }

  /** The model's storage nodes finish no delete, so a longer period gets no answer. */
  private void set(String metric, long days, Optional<RollupPeriods> rollups) {
    Policy before = retention().policy();
    cluster.send(rule(metric, days, rollups));
    cluster.await(
        "the rule is past its grace",
        30_000,
        () -> !retention().policy().equals(before) && retention().replaced().isEmpty());
  }

  private void assertRefused(AdminRequest request, String cause) {
    assertThat(cluster.call(request))
        .isInstanceOfSatisfying(
            AdminReply.Failed.class, failed -> assertThat(failed.cause()).contains(cause));
  }

  private Retention retention() {
    return cluster.gateway.settings().get(Retention.SETTING);
  }

  @Test
  void aResolutionCountsThoughACoarserOneHasReplacedIt() {
    set("m", 3, forTwoYears(10));
    set("m", 3, forTwoYears(60));
    assertRefused(rule("m", 3, forTwoYears(15)), "600s, 900s, 3600s");
    set("m", 3, forTwoYears(20));
  }

  @Test
  void aResolutionIsForgottenOnceItsBucketsHaveExpired() {
    set("other", 3, forTwoYears(60));
    set("m", 3, forTwoYears(10));
    set("m", 3, Optional.of(RollupPeriods.NONE));
    assertThat(cluster.gateway.settings().get(FormerRollups.SETTING).list()).isEmpty();
    set("m", 3, forTwoYears(15));
  }

  @Test
  void aRestoreClosesTheTimesThatItMayGiveBuckets() {
    var change =
        new RetentionChange(
            Optional.empty(),
            Optional.of(3 * DAY),
            false,
            Optional.of(DAY),
            false,
            forTwoYears(60));
    cluster.call(new AdminRequest.ChangeRetention(change, true, false));
    assertThat(cluster.gateway.settings().get(FormerRollups.SETTING).closed()).isEmpty();
    cluster.call(new AdminRequest.HoldRollups(7, AdminRequest.HoldRollups.Step.BEGIN));
    assertThat(cluster.gateway.settings().get(FormerRollups.SETTING).closed()).hasSize(1);
  }

  @Test
  void aPeriodThatOutlastsTheRollupsMustSaySo() {
    set("m", 3, forTwoYears(60));
    assertRefused(rule("m", 730, Optional.empty()), "--rollup");
    set("m", 729, Optional.empty());
    assertThat(retention().policy().rules().getFirst().rollups()).hasSize(1);
    set("m", 730, Optional.of(RollupPeriods.NONE));
  }

  @Test
  void manyLengthenedRulesCloseNoOtherSeries() {
    for (int rule = 0; rule < Policy.RULES_MAX; rule++) {
      set("m" + rule, 30, forTwoYears(60));
      set("m" + rule, 60, Optional.empty());
    }
    assertThat(
            new RolledUpTimes(cluster.gateway.settings())
                .within(Selection.of(Matcher.metric("other"))))
        .isEmpty();
    assertRefused(rule("m0", 90, Optional.empty()), "its limit of 64 such changes");
  }
}
