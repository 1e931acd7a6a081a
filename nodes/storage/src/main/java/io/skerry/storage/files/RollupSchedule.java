package io.skerry.storage.files;

import io.skerry.base.format.Feature;
import io.skerry.control.SettingsLease;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo.Span;
import io.skerry.lsm.Months;
import io.skerry.lsm.RollingUp;
import io.skerry.lsm.RollupPlan;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupHolds;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.RollupProgress;
import io.skerry.storage.services.Removals;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Says when a node's regions may roll points up. A bucket cannot take a point in later, so every
 * write to its time must be in a file first: the node waits until those that gateways took under
 * earlier cutoffs have ended, and then each region flushes. It does the same after each of the
 * {@link RollupHolds}.
 */
final class RollupSchedule {
  /** The longest that a gateway goes by old settings, and then the longest that a write takes. */
  private static final Duration WRITES_END_WITHIN = SettingsLease.TERM.plusSeconds(30);

  /** Cutoffs, and what tells their rules from others. */
  private record Rules(RollupCutoffs cutoffs, long fingerprint) {
    boolean leadTo(Rules later) {
      return fingerprint == later.fingerprint
          && later.cutoffs.expiry().followFrom(cutoffs.expiry());
    }

    List<Span> timesLeftAfter(RollupProgress done) {
      return done.timesLeft(fingerprint, cutoffs);
    }
  }

  /** One region's way through all that is due, from the oldest points on. */
  static final class Pass {
    private @Nullable Rules rules;
    private long afterSequence;
    private long fromNanos;
  }

  private final Services services;
  private final Consumer<Checkpointer> onReady;
  private final Map<Integer, Checkpointer> waiting = new LinkedHashMap<>();

  /** The latest before which no write can come any more. */
  private @Nullable Rules closed;

  RollupSchedule(Services services, Consumer<Checkpointer> onReady) {
    this.services = services;
    this.onReady = onReady;
  }

  /** The next step, if there is one now. If the region must wait, it is offered again then. */
  Optional<RollupPlan> plan(Checkpointer region, Pass pass) {
    Removals removals = services.removals();
    Rules now = rulesNow();
    RollupProgress done = RollupProgress.of(region.data().manifest().rules());
    if (removals.rollupsAreHeld()
        || now.cutoffs.latestNanos() == Cutoffs.NEVER
        || now.timesLeftAfter(done).isEmpty()) {
      return Optional.empty();
    }
    Rules rules = pass.rules;
    if (rules == null || !rules.leadTo(now)) {
      rules = closed;
      if (rules == null || !rules.leadTo(now) || rules.timesLeftAfter(done).isEmpty()) {
        awaitWrites(now, region);
        return Optional.empty();
      }
      pass.rules = rules;
      pass.fromNanos = Long.MIN_VALUE;
      pass.afterSequence = region.flushSoon();
    }
    if (region.data().checkpoint().sequence() < pass.afterSequence) {
      return Optional.empty();
    }
    return Optional.of(
        new RollupPlan(
            region.data().manifest().files(),
            new Erasures(
                rules.cutoffs.expiry(),
                region.data().tombstones(),
                services.lineage().ownership(region.region()),
                removals.lapses()),
            rules.cutoffs,
            rules.timesLeftAfter(done).stream()
                .filter(span -> span.maxNanos() >= pass.fromNanos)
                .map(span -> new Span(Math.max(span.minNanos(), pass.fromNanos), span.maxNanos()))
                .toList(),
            removals.coarsestMillis(),
            removals.pairInterval(),
            Months.of(services.settings().lsm().day()),
            services.context().formats().has(Feature.SHOWN_SAMPLES_NOTED)));
  }

  /** Whether a step that was planned may run. A hold that has begun since changes the answer. */
  boolean mayGoOn(Pass pass) {
    return Objects.requireNonNull(pass.rules).leadTo(rulesNow());
  }

  private Rules rulesNow() {
    return new Rules(services.removals().rollups(), services.removals().rollupsFingerprint());
  }

  private void awaitWrites(Rules rules, Checkpointer region) {
    if (waiting.isEmpty()) {
      services.loop().after(WRITES_END_WITHIN, () -> onWritesEnded(rules));
    }
    waiting.put(region.region(), region);
  }

  private void onWritesEnded(Rules rules) {
    closed = rules;
    List<Checkpointer> ready = List.copyOf(waiting.values());
    waiting.clear();
    ready.forEach(onReady);
  }

  /** Takes in a finished step, and gives what notes it in the region's files. */
  static UnaryOperator<FileSet> finish(Pass pass, RollingUp step) {
    if (!step.compactions().isEmpty()) {
      pass.fromNanos = step.throughNanos() + 1;
      return set -> RollupProgress.of(set.rules()).afterRewrite().noteIn(set);
    }
    Rules rules = Objects.requireNonNull(pass.rules);
    pass.rules = null;
    return set ->
        new RollupProgress(
                rules.fingerprint,
                rules.cutoffs.expiry().clockMillis(),
                RollupProgress.of(set.rules()).rewrites())
            .noteIn(set);
  }
}
