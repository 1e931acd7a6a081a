package io.skerry.controller.admin;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.codec.Codec;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.controller.process.Surroundings;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.SettingsKeeper;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The changes after which a late request would take points that are meant to stay. A delete's rival
 * is its repeat, unless its client gave it an id by which that is known. That of a period is a
 * longer one for the same rule, or for the default.
 */
final class Rivals {
  /** As many as there can be deletes that await their purge. */
  private static final int SUBJECTS_MAX = 65_536;

  /** What rivals have in common, as a digest. */
  private record Subject(boolean ofDelete, int checksum) {}

  /**
   * A change that has begun.
   *
   * @param periodMillis for how long it lets points stay
   */
  private record Begun(long tick, long periodMillis) {}

  private final Surroundings around;
  private final SettingsKeeper settings;

  /** The latest for each subject, oldest first. */
  private final SequencedMap<Subject, Begun> begun = new LinkedHashMap<>();

  Rivals(Surroundings around, SettingsKeeper settings) {
    this.around = around;
    this.settings = settings;
  }

  void onBegun(AdminRequest request) {
    subjectOf(request)
        .ifPresent(
            subject -> begun.putLast(subject, new Begun(around.ticks().now(), periodOf(request))));
    if (begun.size() > SUBJECTS_MAX) {
      begun.pollFirstEntry();
    }
  }

  /**
   * How long ago the latest rival of a call began.
   *
   * @param ahead the requests that may begin before it, at any moment
   */
  Optional<Long> millisSince(Call call, Stream<AdminRequest> ahead) {
    AdminRequest late = call.request();
    Optional<Subject> subject = subjectOf(late);
    if (subject.isEmpty() || (late instanceof AdminRequest.Delete each && each.requestKey() != 0)) {
      return Optional.empty();
    } else if (ahead.anyMatch(other -> isAlike(other, late) && undoes(late, periodOf(other)))) {
      return Optional.of(0L);
    }
    return subject
        .map(begun::get)
        .filter(latest -> undoes(late, latest.periodMillis))
        .map(latest -> millisSinceTick(latest.tick))
        .or(() -> millisSinceUnknown(late).filter(_ -> !settings.inherited().has(call)));
  }

  private long millisSinceTick(long tick) {
    return Math.max(0, around.ticks().since(tick) - 1) * Ticks.PERIOD.toMillis();
  }

  private static boolean isAlike(AdminRequest first, AdminRequest second) {
    return (first instanceof AdminRequest.Delete one && second instanceof AdminRequest.Delete other)
        ? one.deletion().equals(other.deletion())
        : subjectOf(first).equals(subjectOf(second));
  }

  private boolean undoes(AdminRequest late, long periodMillis) {
    return !(late instanceof AdminRequest.ChangeRetention change)
        || (change.confirmed()
            && (periodOf(late) < periodMillis || change.change().rollups().isPresent()));
  }

  /**
   * Any change of an earlier controller may be a rival. Each was stored before this one's claim.
   */
  private Optional<Long> millisSinceUnknown(AdminRequest late) {
    boolean possible =
        late instanceof AdminRequest.ChangeRetention(RetentionChange change, _, _)
            ? settings.inherited().hadController() && undoes(late, inheritedPeriodOf(change))
            : settings.inherited().hadDeletes();
    return possible ? Optional.of(millisSinceTick(settings.claimedAt())) : Optional.empty();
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
  private long periodOf(AdminRequest request) {
    return request instanceof AdminRequest.ChangeRetention(RetentionChange change, _, _)
        ? change
            .periodMillis()
            .orElseGet(() -> settings.current().get(Retention.SETTING).policy().periodMillis())
        : Policy.FOREVER;
  }

  private static Optional<Subject> subjectOf(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Delete(Deletion deletion, _, _) ->
          Optional.of(subject(true, Codec.of(Deletion.class).encode(deletion)));
      case AdminRequest.ChangeRetention(RetentionChange change, _, _)
          when change.removeRule() || change.periodMillis().isPresent() -> {
        Selector rule = change.selector().orElse(new Selector(List.of()));
        yield Optional.of(subject(false, Codec.of(Selector.class).encode(rule)));
      }
      default -> Optional.empty();
    };
  }

  private static Subject subject(boolean ofDelete, byte[] coded) {
    return new Subject(ofDelete, Bytes.crc32c(coded, 0, coded.length));
  }
}
