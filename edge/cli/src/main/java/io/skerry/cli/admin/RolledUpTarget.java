package io.skerry.cli.admin;

import io.skerry.api.write.BucketTexts;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.series.Selection;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Opens a cluster's rolled-up times to one restore or import.
 *
 * <p>A bucket cannot take a point in, nor tell whether it holds one. So no selected series may have
 * anything left in its own buckets there, and nothing may be rolled up until this is closed.
 */
final class RolledUpTarget implements AutoCloseable {
  static final String AFTER_A_STOP =
      "so delete what it wrote at rolled-up times before you repeat it";

  private final ClusterClient client;
  private final String gateway;
  private final GatewayStore store;
  private final List<String> matches;
  private final List<Selection> asked;
  private ClusterSettings settings;
  private @Nullable RollupHold hold;

  /** The selections are those of the selectors, and share one range of time. */
  RolledUpTarget(
      ClusterClient client,
      String gateway,
      GatewayStore store,
      List<String> matches,
      List<Selection> asked)
      throws IOException {
    this.client = client;
    this.gateway = gateway;
    this.store = store;
    this.matches = matches;
    this.asked = asked;
    settings = SettingsStore.load(store);
  }

  /** Once it is open, nothing has been rolled up that these do not tell of. */
  ClusterSettings settings() {
    return settings;
  }

  /** Whether any of the selected points would lie at rolled-up times. */
  boolean isNeeded() {
    return untilNanos().isPresent();
  }

  /** Whether it selects a series, given by the value of each label. */
  boolean selects(UnaryOperator<String> labels) {
    return asked.stream()
        .anyMatch(
            each ->
                each.matchers().stream()
                    .allMatch(matcher -> matcher.matches(labels.apply(matcher.name()))));
  }

  /** The selections, with the rest of the buckets that their range cuts. */
  List<Selection> inWholeBuckets() {
    return inWholeBuckets(asked, new RolledUpTimes(settings));
  }

  /**
   * Opens the times, or says why they stay closed.
   *
   * @param source the settings under which the points were rolled up, as far as they are known
   */
  Optional<String> open(ClusterSettings source, Step beginning) throws IOException {
    if (asked.stream().anyMatch(Selection::namesReplica)) {
      return Optional.of("a selector names a replica");
    }
    try {
      Optional<String> objection = pointsLeft(source);
      if (objection.isPresent()) {
        return objection;
      }
      hold = new RollupHold(client, gateway, beginning);
      // More times may have been rolled up before the hold began.
      settings = SettingsStore.load(store);
      return pointsLeft(source);
    } catch (ClusterClient.Refused refusal) {
      if (refusal.status != 403) {
        throw refusal;
      }
      return Optional.of("they need an admin token");
    }
  }

  /** Where to send lines, once it is open. */
  String url(String precision) {
    return gateway
        + BucketTexts.PATH
        + "?precision="
        + ClusterClient.escape(precision)
        + (hold == null ? "" : "&hold=" + hold.id());
  }

  @Override
  public void close() {
    if (hold != null) {
      hold.close();
      hold = null;
    }
  }

  private OptionalLong untilNanos() {
    var rolledUp = new RolledUpTimes(settings);
    return inWholeBuckets().stream()
        .flatMap(each -> rolledUp.within(each).stream())
        .mapToLong(RolledUpTimes.Reach::untilNanos)
        .max();
  }

  private Optional<String> pointsLeft(ClusterSettings source) throws IOException {
    if (!isNeeded()) {
      return Optional.empty();
    }
    Selection whole = inWholeBuckets().getFirst();
    long startNanos = whole.minNanos();
    long endNanos = Math.min(untilNanos().orElseThrow() - 1, whole.maxNanos());
    long shownUntilNanos = new RolledUpTimes(settings).throughBucket(endNanos);
    var range = new RestoredRange(asked.getFirst(), source, settings);
    if (isEmpty(startNanos, endNanos)
        || !new ShownPoints(client, gateway)
            .any(matches, startNanos, shownUntilNanos, range::sharesBucketWith)) {
      return Optional.empty();
    }
    return Optional.of(
        "the cluster has some of these points %sup to %s; select only what is gone, or delete the rest first"
            .formatted(
                startNanos == Long.MIN_VALUE
                    ? ""
                    : "from " + Instant.EPOCH.plusNanos(startNanos) + " ",
                Instant.EPOCH.plusNanos(endNanos)));
  }

  private boolean isEmpty(long minNanos, long maxNanos) throws IOException {
    String form = ShownPoints.form(matches, minNanos, maxNanos);
    try {
      return client.post(gateway + "/admin/deletes/dry-run", form).path("points").asLong() == 0;
    } catch (ClusterClient.Refused refusal) {
      if (refusal.status != 400) {
        throw refusal;
      }
      // Such a delete would cut a bucket or part two spellings, so something is stored.
      return false;
    }
  }

  /** A delete takes the whole of a bucket that it cuts, of which the backup may have raw points. */
  private static List<Selection> inWholeBuckets(List<Selection> asked, RolledUpTimes rolledUp) {
    Selection range = asked.getFirst();
    long minNanos = range.minNanos();
    long maxNanos = range.maxNanos();
    for (var reach : asked.stream().flatMap(each -> rolledUp.within(each).stream()).toList()) {
      minNanos = Math.min(minNanos, Rollup.bucketStart(range.minNanos(), reach.resolutionMillis()));
      long last = Rollup.bucketEnd(range.maxNanos(), reach.resolutionMillis());
      maxNanos = last < reach.untilNanos() ? Math.max(maxNanos, last) : maxNanos;
    }
    List<Selection> whole = new ArrayList<>();
    for (Selection each : asked) {
      whole.add(
          new Selection(each.matchers(), minNanos, maxNanos, each.need(), Selection.Use.RESTORE));
    }
    return whole;
  }
}
