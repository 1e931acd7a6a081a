package io.skerry.api.admin;

import io.skerry.api.read.PointCount;
import io.skerry.control.admin.AdminReply;
import io.skerry.promql.syntax.Durations;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Retention as operators see it. Times are in RFC 3339, and null stands for the beginning of time.
 *
 * @param cutoff where the raw points of series that match no rule begin
 * @param rollups what is kept of them before that
 * @param closedBefore former rules may have rolled points up until then, and writes to those are
 *     refused
 * @param recoverableFrom a longer period would bring back every point from this time on
 * @param heldBack how far the clock lags, if only an operator can make that up
 * @param drops what the change removes
 * @param countError why a dry run has left some of them without a count
 */
record RetentionView(
    String period,
    @Nullable String cutoff,
    List<Kept> rollups,
    List<Rule> rules,
    @Nullable String closedBefore,
    String grace,
    @Nullable String recoverableFrom,
    @Nullable String clock,
    @Nullable String heldBack,
    boolean needsConfirming,
    List<Drop> drops,
    @Nullable String countError) {

  record Rule(String match, String period, @Nullable String cutoff, List<Kept> rollups) {
    static Rule of(Policy.Rule rule, Cutoffs visible) {
      return new Rule(
          rule.selector().toString(),
          RetentionView.period(rule.rawMillis()),
          time(visible.nanosFor(rule.rawMillis())),
          RollupPeriods.of(rule).list().stream().map(each -> Kept.of(each, visible)).toList());
    }
  }

  record Kept(String resolution, String period, @Nullable String cutoff) {
    static Kept of(RollupPeriods.Kept kept, Cutoffs visible) {
      return new Kept(
          Durations.format(kept.resolutionMillis()),
          RetentionView.period(kept.periodMillis()),
          time(visible.nanosFor(kept.periodMillis())));
    }
  }

  /**
   * Points from one time up to another.
   *
   * @param match null for every series
   * @param except the series that match one of these are left out
   * @param rollup the resolution that is kept of them; null if they go for good
   * @param count of the points that are stored now, in a dry run
   */
  record Drop(
      @Nullable String match,
      List<String> except,
      @Nullable String from,
      String before,
      @Nullable String rollup,
      String text,
      @Nullable PointCount count) {
    static Drop of(RetentionDrop drop, @Nullable PointCount count) {
      String match = drop.match().conditions().isEmpty() ? null : drop.match().toString();
      List<String> except = drop.except().stream().map(Selector::toString).toList();
      String from = time(drop.fromNanos());
      String before = Instant.EPOCH.plusNanos(drop.beforeNanos()).toString();
      String rollup =
          drop.resolutionMillis() == RetentionDrop.FOR_GOOD
              ? null
              : Durations.format(drop.resolutionMillis());
      String text =
          (match == null ? "the points " : "the points of " + match + " ")
              + (from == null ? "" : "from " + from + " and ")
              + "before "
              + before
              + (except.isEmpty() ? "" : ", but for those of " + String.join(" or ", except))
              + (rollup == null ? "" : ", keeping rollups of " + rollup);
      return new Drop(match, except, from, before, rollup, text, count);
    }
  }

  static RetentionView of(
      RetentionChange change,
      AdminReply.RetentionState state,
      Map<RetentionDrop, PointCount> counts,
      @Nullable String countError) {
    Retention after = state.after();
    Cutoffs visible = after.visible();
    boolean running = after.clock().started();
    long lagMillis = running ? state.wallMillis() - after.clock().timeMillis() : 0;
    Rule byDefault = Rule.of(after.policy().byDefault(), visible);
    return new RetentionView(
        byDefault.period,
        byDefault.cutoff,
        byDefault.rollups,
        after.policy().rules().stream().map(rule -> Rule.of(rule, visible)).toList(),
        state.closedBeforeNanos().map(RetentionView::time).orElse(null),
        period(after.graceMillis()),
        time(after.purgeable().finerThan(Rollup.RESOLUTION_MILLIS_MIN).latestNanos()),
        running ? Instant.ofEpochMilli(after.clock().timeMillis()).toString() : null,
        lagMillis > after.toleranceMillis() + after.stepMillis()
            ? period(lagMillis / 1000 * 1000)
            : null,
        !state.applied() && change.needsConfirming(state.before(), after),
        RetentionDrop.withSecondSpellings(state.before(), after).stream()
            .filter(
                drop ->
                    !drop.ofSecondSpellings()
                        || counts.getOrDefault(drop, PointCount.NONE).points() > 0)
            .map(drop -> Drop.of(drop, counts.get(drop)))
            .toList(),
        countError);
  }

  /** Why a change was not made. */
  String warning() {
    String effect =
        drops.isEmpty()
            ? "remove points sooner"
            : drops.stream().map(Drop::text).collect(Collectors.joining(", and ", "drop ", ""));
    return "this would " + effect + "; to go ahead, add confirm=true";
  }

  private static String period(long millis) {
    return millis == Policy.FOREVER ? "forever" : Durations.format(millis);
  }

  private static @Nullable String time(long nanos) {
    return nanos == Cutoffs.NEVER ? null : Instant.EPOCH.plusNanos(nanos).toString();
  }
}
