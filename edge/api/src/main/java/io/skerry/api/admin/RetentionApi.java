package io.skerry.api.admin;

import io.skerry.api.read.PointCount;
import io.skerry.api.read.ReadApi;
import io.skerry.api.read.StoredPoints;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Durations;
import io.skerry.promql.syntax.Parser;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Labels;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The requests and answers of {@code /admin/retention}. */
final class RetentionApi {
  static final String PATH = "/admin/retention";
  static final AdminRequest SHOW =
      new AdminRequest.ChangeRetention(RetentionChange.NONE, false, true);

  private static final int SELECTOR_LENGTH_MAX = 1024;

  private RetentionApi() {}

  static AdminRequest.ChangeRetention change(HttpExchange exchange) {
    RemovalParameters.takeOnly(
        exchange,
        "period",
        "match",
        "rollup",
        "remove",
        "grace",
        "accept_clock",
        "confirm",
        "dry_run",
        "timeout");
    boolean remove = RemovalParameters.flag(exchange, "remove");
    Optional<Selector> selector = single(exchange, "match").map(text -> selector(text, remove));
    Optional<Long> period = single(exchange, "period").map(text -> period("period", text));
    Optional<Long> grace = single(exchange, "grace").map(text -> millis("grace", text));
    boolean acceptClock = RemovalParameters.flag(exchange, "accept_clock");
    if (remove && (selector.isEmpty() || period.isPresent())) {
      throw new HttpException(400, "remove takes a match and no period");
    } else if (selector.isPresent() && !remove && period.isEmpty()) {
      throw new HttpException(400, "match needs a period, or remove");
    }
    Optional<RollupPeriods> rollups = single(exchange, "rollup").map(text -> rollups(text, period));

    var change = new RetentionChange(selector, period, remove, grace, acceptClock, rollups);
    if (change.equals(RetentionChange.NONE)) {
      throw new HttpException(400, "give a period, a grace or accept_clock");
    }
    return new AdminRequest.ChangeRetention(
        change, RemovalParameters.flag(exchange, "confirm"), RemovalParameters.isDryRun(exchange));
  }

  /** Only {@code skerry restore} and {@code skerry import} ask for this. */
  static AdminRequest hold(HttpExchange exchange) {
    try {
      return new AdminRequest.HoldRollups(
          Long.parseLong(AdminApi.required(exchange, "id", "a random number")),
          AdminRequest.HoldRollups.Step.valueOf(
              AdminApi.required(exchange, "step", "what to do with the hold")));
    } catch (IllegalArgumentException _) {
      throw new HttpException(
          400, "id must be a whole number, and step BEGIN, BEGIN_IMPORT, RENEW or END");
    }
  }

  static void answer(
      AdminRequest.ChangeRetention request,
      AdminReply.RetentionState state,
      ReadApi reads,
      HttpExchange exchange) {
    RetentionView view = RetentionView.of(request.change(), state, Map.of(), null);
    Optional<Selector> unknown =
        request
            .change()
            .selector()
            .filter(_ -> request.change().removeRule())
            .filter(selector -> state.before().policy().periodOf(selector).isEmpty());
    if (unknown.isPresent()) {
      // A mistyped selector leaves a rule in force, which goes on dropping points.
      exchange.fail(404, "retention has no rule " + unknown.get() + ", so none is removed");
    } else if (request.dryRun() && (view.needsConfirming() || !view.drops().isEmpty())) {
      reads.inspect(
          exchange,
          false,
          points -> AdminApi.respond(exchange, counted(request.change(), state, points)));
    } else if (state.applied() || request.dryRun()) {
      AdminApi.respond(exchange, view);
    } else {
      exchange.fail(409, view.warning());
    }
  }

  /** A failed count still shows the change, since a sick cluster may be the one that needs it. */
  private static RetentionView counted(
      RetentionChange change, AdminReply.RetentionState state, StoredPoints points)
      throws IOException {
    Map<RetentionDrop, PointCount> counts = new HashMap<>();
    try {
      for (RetentionDrop drop : RetentionDrop.withSecondSpellings(state.before(), state.after())) {
        counts.put(
            drop,
            points.countWithin(List.of(drop.filter()), drop.takes(state.before(), state.after())));
      }
      return RetentionView.of(change, state, counts, null);
    } catch (QueryException failure) {
      return RetentionView.of(change, state, counts, failure.getMessage());
    }
  }

  static Selector selector(String text, boolean stored) {
    if (text.length() > SELECTOR_LENGTH_MAX) {
      throw new HttpException(400, "match is over " + SELECTOR_LENGTH_MAX + " characters");
    }
    try {
      return Selector.of(stored ? Parser.parseStoredSelector(text) : Parser.parseSelector(text));
    } catch (QueryException | IllegalArgumentException bad) {
      throw new HttpException(400, "match is not a selector: " + bad.getMessage());
    }
  }

  private static RollupPeriods rollups(String text, Optional<Long> rawMillis) {
    if (rawMillis.isEmpty()) {
      throw new HttpException(400, "rollup needs a period, for which the raw points are kept");
    } else if (text.equals("none")) {
      return RollupPeriods.NONE;
    }
    List<RollupPeriods.Kept> given = new ArrayList<>();
    for (String item : text.split(",", -1)) {
      String[] halves = item.split(":", -1);
      if (halves.length != 2) {
        throw new HttpException(
            400, "rollup " + Labels.quote(text) + " is not a list such as 15m:2y,1h:7y, or none");
      }
      given.add(
          new RollupPeriods.Kept(
              millis("the resolution", halves[0].strip()),
              period("the period", halves[1].strip())));
    }
    try {
      return RollupPeriods.after(rawMillis.get(), given);
    } catch (IllegalArgumentException bad) {
      throw new HttpException(400, "rollup " + Labels.quote(text) + ": " + bad.getMessage());
    }
  }

  private static long period(String name, String text) {
    return text.equals("forever") ? Policy.FOREVER : millis(name, text);
  }

  private static long millis(String name, String text) {
    long millis = Durations.parseMillis(text);
    if (millis <= 0) {
      throw new HttpException(400, name + " " + Labels.quote(text) + " is not a time such as 90d");
    }
    return millis;
  }

  private static Optional<String> single(HttpExchange exchange, String name) {
    return Optional.ofNullable(exchange.parameter(name));
  }
}
