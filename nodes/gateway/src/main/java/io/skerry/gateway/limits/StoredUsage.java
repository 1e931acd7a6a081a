package io.skerry.gateway.limits;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Loop;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the object store how much of their limits on new series the tokens have used, for when
 * no gateway is left to tell one that starts. Each knows the whole count, so any may replace it.
 */
final class StoredUsage {
  /** What a token had used of its limit at a time of the wall clock. */
  record Level(String token, double used, long limit, long millis) {
    /** A time that is still far ahead came from a wrong clock, and says nothing. */
    double usedAt(long nowMillis) {
      if (millis - nowMillis > SKEW_MAX.toMillis()) {
        return 0;
      }
      double nanos = 1e6 * (double) Math.max(0, nowMillis - millis);
      return used - nanos / Limit.NEW_SERIES_PER_HOUR.periodNanos * limit;
    }
  }

  /** Earlier releases never read it, so it is written at any format level. */
  @Since(3)
  record Usage(List<Level> levels) {}

  private static final Logger LOG = LoggerFactory.getLogger(StoredUsage.class);
  private static final String KEY = "cluster/usage";
  private static final StoredFormat<Usage> FORMAT = StoredFormat.of("skerry-usage", 1, Usage.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration SKEW_MAX = Duration.ofSeconds(5);

  /** A gateway stores the levels whenever it has charged a token this share of its limit. */
  private static final double STEP = 0.01;

  private final NodeContext context;
  private final Loop loop;
  private final Collection<Account> accounts;

  /** By token, the stored levels that wait until its limit is known. */
  private final Map<String, Level> unapplied = new LinkedHashMap<>();

  private final Map<String, Long> unstored = new LinkedHashMap<>();
  private boolean busy = true;
  private boolean due;
  private boolean loaded;

  /** The collection shows accounts as they are added. */
  StoredUsage(NodeContext context, Collection<Account> accounts) {
    this.context = context;
    this.accounts = accounts;
    loop = context.loop();
    loop.post(this::load);
  }

  boolean isLoaded() {
    return loaded;
  }

  /** Called whenever an account's limits may have become known. */
  void applyTo(Account account) {
    Allowance allowance = account.newSeries;
    Level level = allowance.isSet() ? unapplied.remove(account.token) : null;
    if (level != null) {
      double used = Math.min(level.usedAt(loop.wallMillis()), (double) allowance.limit());
      allowance.raiseTo(used, loop.nowNanos());
    }
  }

  /** A limit that is lowered or lifted takes some of the count with it. */
  void onLimitChanged() {
    due = true;
    storeIfDue();
  }

  void onCharged(Account account, long series) {
    if (account.newSeries.isSet()
        && unstored.merge(account.token, series, Long::sum) > STEP * account.newSeries.limit()) {
      due = true;
      storeIfDue();
    }
  }

  private void load() {
    loop.offload(
        Loop.Pool.IO,
        this::read,
        levels -> {
          levels.forEach(level -> unapplied.put(level.token, level));
          accounts.forEach(this::applyTo);
          loaded = true;
          onIdle();
        },
        failure -> {
          LOG.debug("cannot read {}", KEY, failure);
          loop.after(RETRY, this::load);
        });
  }

  private List<Level> read() throws IOException {
    try {
      return context.store().get(KEY).map(bytes -> FORMAT.decode(bytes).levels).orElse(List.of());
    } catch (MalformedException stray) {
      LOG.warn("ignoring {} in the object store: {}", KEY, stray.getMessage());
      return List.of();
    }
  }

  private void onIdle() {
    busy = false;
    storeIfDue();
  }

  private void storeIfDue() {
    if (busy || !due) {
      return;
    }
    busy = true;
    due = false;
    unstored.clear();
    Usage usage = usage();
    loop.offload(
        Loop.Pool.IO,
        () -> {
          context.store().put(KEY, FORMAT.encode(usage));
          return usage;
        },
        _ -> onIdle(),
        failure -> {
          LOG.debug("cannot write {}", KEY, failure);
          due = true;
          loop.after(RETRY, this::onIdle);
        });
  }

  private Usage usage() {
    long millis = loop.wallMillis();
    List<Level> levels = new ArrayList<>(unapplied.values());
    for (Account account : accounts) {
      Allowance allowance = account.newSeries;
      levels.add(
          new Level(account.token, allowance.used(loop.nowNanos()), allowance.limit(), millis));
    }
    return new Usage(
        levels.stream().filter(level -> level.limit > 0 && level.usedAt(millis) > 0).toList());
  }
}
