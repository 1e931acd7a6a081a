package io.skerry.api.admin;

import io.skerry.api.read.Lookback;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.promql.syntax.Durations;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.retention.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What {@code /admin/lookback} shows, and the changes that its parameters ask for. */
final class LookbackApi {
  static final String PATH = "/admin/lookback";

  record State(long lookbackMs, List<RuleView> rules) {}

  record RuleView(String match, long lookbackMs) {}

  private LookbackApi() {}

  static State state(ClusterSettings settings) {
    return new State(
        settings.get(Lookback.SETTING),
        Lookback.rulesIn(settings).stream()
            .map(rule -> new RuleView(rule.selector().toString(), rule.millis()))
            .toList());
  }

  /** One for each selector, or else one for the default. */
  static List<AdminRequest> changes(HttpExchange exchange, Supplier<ClusterSettings> current) {
    // A misspelt selector would change the lookback of every series.
    RemovalParameters.takeOnly(exchange, "period", "match[]", "match", "remove");
    boolean remove = RemovalParameters.flag(exchange, "remove");
    List<Selector> selectors =
        Stream.of("match[]", "match")
            .flatMap(name -> exchange.parameters(name).stream())
            .map(text -> RetentionApi.selector(text, remove))
            .distinct()
            .toList();
    if (remove && (selectors.isEmpty() || exchange.parameter("period") != null)) {
      throw new HttpException(400, "remove takes a match[] and no period");
    } else if (remove) {
      return selectors.stream().map(selector -> removal(selector, current.get())).toList();
    }
    long millis = period(exchange);
    return selectors.isEmpty()
        ? List.of(AdminRequest.Configure.of(Lookback.SETTING, millis))
        : additions(selectors, millis, current.get());
  }

  private static long period(HttpExchange exchange) {
    String period = AdminApi.required(exchange, "period", "a time such as 20m");
    try {
      return Lookback.millisOf(Duration.ofMillis(Durations.parseMillis(period)));
    } catch (IllegalArgumentException _) {
      throw new HttpException(400, "period must be a time such as 20m, and at most a year");
    }
  }

  private static AdminRequest removal(Selector selector, ClusterSettings settings) {
    var setting = Lookback.Rule.settingOf(selector);
    if (!settings.has(setting)) {
      throw new HttpException(404, "there is no lookback for " + selector + ", so none is removed");
    }
    return new AdminRequest.Unset(setting.name());
  }

  private static List<AdminRequest> additions(
      List<Selector> selectors, long millis, ClusterSettings before) {
    String replicaLabel = before.get(Replicas.LABEL);
    ClusterSettings after = before;
    List<AdminRequest> changes = new ArrayList<>();
    for (Selector selector : selectors) {
      if (selector.names(replicaLabel)) {
        throw new HttpException(
            400, "a pair has one lookback, so match[] may not name the label " + replicaLabel);
      }
      var setting = Lookback.Rule.settingOf(selector);
      var rule = new Lookback.Rule(selector, millis);
      after = after.with(setting, rule);
      changes.add(AdminRequest.Configure.of(setting, rule));
    }
    Optional<String> objection = Lookback.objection(after);
    if (objection.isPresent()) {
      throw new HttpException(400, "nothing was changed, since " + objection.get());
    }
    return changes;
  }
}
