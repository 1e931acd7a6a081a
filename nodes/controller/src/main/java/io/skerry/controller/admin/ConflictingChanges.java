package io.skerry.controller.admin;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.codec.Codec;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.AdminRequest.ChangeRetention;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.SettingsKeeper;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The changes of retention after which a late request would take points that are meant to stay. A
 * period's rival is a longer one for the same rule, or for the default.
 */
final class ConflictingChanges {
  private static final int RULES_MAX = 65_536;

  /**
   * A change that has begun.
   *
   * @param periodMillis for how long it lets points stay
   */
  private record Begun(long tick, long periodMillis) {}

  private final ControllerContext around;
  private final SettingsKeeper settings;

  /** The latest for each rule, by its digest, oldest first. */
  private final SequencedMap<Integer, Begun> begun = new LinkedHashMap<>();

  ConflictingChanges(ControllerContext around, SettingsKeeper settings) {
    this.around = around;
    this.settings = settings;
  }

  void onBegun(AdminRequest request) {
    if (request instanceof ChangeRetention change) {
      ruleOf(change)
          .ifPresent(
              rule -> begun.putLast(rule, new Begun(around.ticks().now(), periodOf(change))));
    }
    if (begun.size() > RULES_MAX) {
      begun.pollFirstEntry();
    }
  }

  /**
   * How long ago the latest rival of a call began.
   *
   * @param ahead the requests that may begin before it, at any moment
   */
  Optional<Long> millisSince(Call call, Stream<AdminRequest> ahead) {
    Optional<Long> own = Optional.empty();
    if (call.request() instanceof ChangeRetention late && ruleOf(late).isPresent()) {
      if (ahead.anyMatch(
          request ->
              request instanceof ChangeRetention other
                  && ruleOf(other).equals(ruleOf(late))
                  && undoes(late, periodOf(other)))) {
        return Optional.of(0L);
      }
      own =
          ruleOf(late)
              .map(begun::get)
              .filter(latest -> undoes(late, latest.periodMillis))
              .map(latest -> millisSinceTick(latest.tick));
    }
    return own.isEmpty() && mayHaveInheritedRival(call.request()) && !settings.inherited().has(call)
        ? Optional.of(millisSinceTick(settings.claimedAt()))
        : own;
  }

  private long millisSinceTick(long tick) {
    return Math.max(0, around.ticks().since(tick) - 1) * Ticks.PERIOD.toMillis();
  }

  private boolean undoes(ChangeRetention late, long periodMillis) {
    return late.confirmed()
        && (periodOf(late) < periodMillis || late.change().rollups().isPresent());
  }

  /**
   * Any change of an earlier controller may be a rival. Each was stored before this one's claim.
   */
  private boolean mayHaveInheritedRival(AdminRequest late) {
    return late instanceof ChangeRetention change
        && ruleOf(change).isPresent()
        && settings.inherited().hadController()
        && undoes(change, inheritedPeriodOf(change.change()));
  }

  private long inheritedPeriodOf(RetentionChange change) {
    Policy policy = settings.inherited().policy();
    return change
        .selector()
        .map(policy::periodOf)
        .orElse(OptionalLong.empty())
        .orElse(policy.periodMillis());
  }

  /** The removal of a rule leaves its series to the default period. */
  private long periodOf(ChangeRetention request) {
    return request
        .change()
        .periodMillis()
        .orElseGet(() -> settings.current().get(Retention.SETTING).policy().periodMillis());
  }

  /** Empty if the request changes no period. */
  private static Optional<Integer> ruleOf(ChangeRetention request) {
    RetentionChange change = request.change();
    if (!change.removeRule() && change.periodMillis().isEmpty()) {
      return Optional.empty();
    }
    byte[] coded = Codec.of(Selector.class).encode(change.selector().orElse(Selector.EVERYTHING));
    return Optional.of(Bytes.crc32c(coded, 0, coded.length));
  }
}
