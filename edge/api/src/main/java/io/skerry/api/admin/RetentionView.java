package io.skerry.api.admin;

import io.skerry.control.admin.AdminReply;
import io.skerry.promql.syntax.Durations;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Retention as operators see it. Times are in RFC 3339, and null stands for the beginning of time.
 *
 * @param cutoff where the points of series that match no rule begin
 * @param recoverableFrom a longer period would bring back every point from this time on
 * @param heldBack how far the clock lags, if only an operator can make that up
 * @param drops what the change removes
 */
record RetentionView(
    String period,
    @Nullable String cutoff,
    List<Rule> rules,
    String grace,
    @Nullable String recoverableFrom,
    @Nullable String clock,
    @Nullable String heldBack,
    boolean needsConfirming,
    List<Drop> drops) {

  record Rule(String match, String period, @Nullable String cutoff) {}

  /** Points from one time up to another. With no match, those of series that match no rule. */
  record Drop(@Nullable String match, @Nullable String from, String before, String text) {
    static Drop of(@Nullable String match, @Nullable String from, String before) {
      String text =
          (match == null ? "the points " : "the points of " + match + " ")
              + (from == null ? "" : "from " + from + " and ")
              + "before "
              + before;
      return new Drop(match, from, before, text);
    }
  }

  static RetentionView of(RetentionChange change, AdminReply.RetentionState state) {
    Retention after = state.after();
    Cutoffs visible = after.visible();
    boolean running = after.clock().started();
    long lagMillis = running ? state.wallMillis() - after.clock().timeMillis() : 0;
    return new RetentionView(
        period(after.policy().periodMillis()),
        time(visible.nanosFor(after.policy().periodMillis())),
        after.policy().rules().stream()
            .map(
                rule ->
                    new Rule(
                        rule.selector().toString(),
                        period(rule.periodMillis()),
                        time(visible.nanosFor(rule.periodMillis()))))
            .toList(),
        period(after.graceMillis()),
        time(after.purgeable().latestNanos()),
        running ? Instant.ofEpochMilli(after.clock().timeMillis()).toString() : null,
        lagMillis > after.toleranceMillis() + after.stepMillis()
            ? period(lagMillis / 1000 * 1000)
            : null,
        !state.applied() && change.needsConfirming(state.before(), after),
        drops(state.before(), after));
  }

  /** Why a change was not made. */
  String warning() {
    String effect =
        drops.isEmpty()
            ? "remove points sooner"
            : drops.stream().map(Drop::text).collect(Collectors.joining(", and ", "drop ", ""));
    return "this would " + effect + "; to go ahead, add confirm=true";
  }

  private static List<Drop> drops(Retention before, Retention after) {
    List<Drop> drops = new ArrayList<>();
    Stream<Optional<Selector>> selectors =
        Stream.concat(before.policy().rules().stream(), after.policy().rules().stream())
            .map(rule -> Optional.of(rule.selector()));
    for (Optional<Selector> selector :
        Stream.concat(Stream.of(Optional.<Selector>empty()), selectors).distinct().toList()) {
      long from = cutoff(before, selector);
      long to = cutoff(after, selector);
      if (to > from) {
        String match = selector.map(Selector::toString).orElse(null);
        drops.add(Drop.of(match, time(from), Instant.EPOCH.plusNanos(to).toString()));
      }
    }
    return drops;
  }

  private static long cutoff(Retention retention, Optional<Selector> selector) {
    Policy policy = retention.policy();
    long period =
        selector
            .map(rule -> policy.periodOf(rule).orElse(policy.periodMillis()))
            .orElse(policy.periodMillis());
    return retention.visible().nanosFor(period);
  }

  private static String period(long millis) {
    return millis == Policy.FOREVER ? "forever" : Durations.format(millis);
  }

  private static @Nullable String time(long nanos) {
    return nanos == Cutoffs.NEVER ? null : Instant.EPOCH.plusNanos(nanos).toString();
  }
}
