package io.skerry.gateway.limits;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeSearch;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.ControlLink;
import io.skerry.control.admin.Problem;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every token's account. Each gateway keeps a whole copy and tells the others what it charges, so a
 * token may use all of a limit through any of them, and no write waits for another gateway.
 */
final class Ledger {
  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);
  private static final Duration SEARCH_PERIOD = Duration.ofMinutes(1);

  /** A gateway that starts without the store finds the others only by their reports. */
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(1);

  /** After this it takes it that there are none. */
  private static final Duration START_PATIENCE = REPORT_PERIOD.multipliedBy(5);

  private final NodeContext context;
  private final NodeSearch starts;
  private final Loop loop;
  private final ControlLink link;
  private final Network.Channel<UsageMessage> channel;
  private final Map<String, Account> accounts = new LinkedHashMap<>();
  private final Set<Account> untold = new LinkedHashSet<>();
  private final Set<Address> gateways = new LinkedHashSet<>();
  private final StoredUsage stored;

  /** The gateways that have answered a {@link UsageMessage.Hello}. */
  private final Set<Address> answered = new HashSet<>();

  private Loop.@Nullable Timer report;
  private long reportNanos;
  private boolean greeted;
  private boolean hasJustStarted = true;

  Ledger(NodeContext context, ControlLink link) {
    this.context = context;
    starts = new NodeSearch(context, Role.GATEWAY, List.of());
    this.link = link;
    loop = context.loop();
    channel = context.network().open(UsageMessage.PROTOCOL, this::receive);
    stored = new StoredUsage(context, accounts.values());
    link.watchSettings(settings -> accounts.values().forEach(each -> configure(each, settings)));
    loop.post(this::search);
    loop.every(REPORT_PERIOD, this::reportIfLimited);
    loop.after(START_PATIENCE, () -> hasJustStarted = false);
  }

  /** Whether it may yet hear what the tokens used before it started. */
  boolean awaitsCounts() {
    return hasJustStarted && answered.isEmpty() && !stored.isLoaded();
  }

  private void reportIfLimited() {
    if (report == null && accounts.values().stream().anyMatch(each -> each.newSeries.isSet())) {
      report();
    }
  }

  Account account(String token) {
    Account account = accounts.get(token);
    if (account == null) {
      account = new Account(token, context.metrics(), loop.nowNanos());
      configure(account, link.settings());
      accounts.put(token, account);
    }
    return account;
  }

  List<Problem> problems() {
    return accounts.values().stream()
        .flatMap(each -> each.problem(loop.nowNanos()).stream())
        .toList();
  }

  private void configure(Account account, ClusterSettings settings) {
    long before = account.newSeries.limit();
    account.configure(settings, loop.nowNanos());
    stored.applyTo(account);
    if (before != Limit.NONE && before != account.newSeries.limit()) {
      stored.onLimitChanged();
    }
  }

  /** Charges new series that have been stored. */
  void grow(Account account, Growth growth) {
    account.grow(growth, loop.nowNanos());
    stored.onCharged(account, growth.newSeries());
  }

  /** Has the other gateways told, within a delay, of what was just charged to an account. */
  void tell(Account account, Duration within) {
    untold.add(account);
    long dueNanos = loop.nowNanos() + within.toNanos();
    if (report != null && dueNanos - reportNanos >= 0) {
      return;
    } else if (report != null) {
      report.cancel();
    }
    reportNanos = dueNanos;
    report = loop.after(within, this::report);
  }

  private void report() {
    report = null;
    var message =
        new UsageMessage.Report(
            untold.stream().map(Account::takeUntold).toList(), loop.wallMillis());
    untold.clear();
    gateways.forEach(gateway -> channel.send(gateway, message));
  }

  private void receive(Address from, UsageMessage message) {
    gateways.add(from);
    long now = loop.nowNanos();
    switch (message) {
      case UsageMessage.Hello _ -> {
        // What is untold is in the levels, and must not reach the newcomer after them.
        if (report != null) {
          report.cancel();
          report();
        }
        channel.send(from, levels(now));
      }
      case UsageMessage.Levels(List<UsageMessage.Level> levels) -> {
        answered.add(from);
        for (UsageMessage.Level level : levels) {
          account(level.token()).points.raiseTo(level.points(), now);
          account(level.token()).newSeries.raiseTo(level.newSeries(), now);
        }
      }
      case UsageMessage.Report(List<UsageMessage.Use> uses, long sentMillis) -> {
        Duration age = Duration.ofMillis(loop.wallMillis() - sentMillis);
        uses.forEach(use -> account(use.token()).heard(from, use, age, now));
        if (!greeted && !answered.contains(from)) {
          channel.send(from, new UsageMessage.Hello());
        }
      }
    }
  }

  private UsageMessage levels(long now) {
    return new UsageMessage.Levels(
        accounts.values().stream()
            .map(
                each ->
                    new UsageMessage.Level(
                        each.token, each.points.used(now), each.newSeries.used(now)))
            .toList());
  }

  private void search() {
    loop.offload(
        Loop.Pool.IO,
        starts::list,
        this::onFound,
        failure -> {
          LOG.debug("cannot list the gateways in the store", failure);
          loop.after(greeted ? SEARCH_PERIOD : Duration.ofSeconds(1), this::search);
        });
  }

  private void onFound(List<Incarnation> found) {
    starts.onListed(found);
    found.forEach(start -> gateways.add(start.node().address()));
    gateways.remove(context.self().address());
    greeted = true;
    gateways.stream()
        .filter(gateway -> !answered.contains(gateway))
        .forEach(gateway -> channel.send(gateway, new UsageMessage.Hello()));
    loop.after(SEARCH_PERIOD, this::search);
  }
}
