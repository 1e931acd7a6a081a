package io.skerry.api.admin;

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
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.Optional;

/** The requests and answers of {@code /admin/retention}. */
final class RetentionApi {
  static final String PATH = "/admin/retention";
  static final AdminRequest SHOW =
      new AdminRequest.ChangeRetention(RetentionChange.NONE, false, true);

  private static final int SELECTOR_LENGTH_MAX = 1024;

  private RetentionApi() {}

  static AdminRequest change(HttpExchange exchange) {
    Optional<Selector> selector = single(exchange, "match").map(RetentionApi::selector);
    Optional<Long> period =
        single(exchange, "period")
            .map(text -> text.equals("forever") ? Policy.FOREVER : millis("period", text));
    Optional<Long> grace = single(exchange, "grace").map(text -> millis("grace", text));
    boolean remove = flag(exchange, "remove");
    boolean acceptClock = flag(exchange, "accept_clock");
    if (remove && (selector.isEmpty() || period.isPresent())) {
      throw new HttpException(400, "remove takes a match and no period");
    } else if (selector.isPresent() && !remove && period.isEmpty()) {
      throw new HttpException(400, "match needs a period, or remove");
    }
    var change = new RetentionChange(selector, period, remove, grace, acceptClock);
    if (change.equals(RetentionChange.NONE)) {
      throw new HttpException(400, "give a period, a grace or accept_clock in the URL");
    }
    return new AdminRequest.ChangeRetention(
        change, flag(exchange, "confirm"), flag(exchange, "dry_run"));
  }

  static void answer(
      AdminRequest.ChangeRetention request,
      AdminReply.RetentionState state,
      HttpExchange exchange) {
    RetentionView view = RetentionView.of(request.change(), state);
    if (state.applied() || request.dryRun()) {
      AdminApi.respond(exchange, view);
    } else {
      exchange.fail(409, view.warning());
    }
  }

  private static Selector selector(String text) {
    if (text.length() > SELECTOR_LENGTH_MAX) {
      throw new HttpException(400, "match is over " + SELECTOR_LENGTH_MAX + " characters");
    }
    try {
      return Selector.of(Parser.parseSelector(text));
    } catch (QueryException | IllegalArgumentException bad) {
      throw new HttpException(400, "match is not a selector: " + bad.getMessage());
    }
  }

  private static long millis(String name, String text) {
    long millis = Durations.parseMillis(text);
    if (millis <= 0) {
      throw new HttpException(400, name + " " + Labels.quote(text) + " is not a time such as 90d");
    }
    return millis;
  }

  private static boolean flag(HttpExchange exchange, String name) {
    String value = single(exchange, name).orElse("false");
    if (!value.equals("true") && !value.equals("false")) {
      throw new HttpException(400, name + " must be true or false");
    }
    return value.equals("true");
  }

  private static Optional<String> single(HttpExchange exchange, String name) {
    List<String> values = exchange.parameters(name);
    // Left unread, a selector under the query API's name would make a rule apply to everything.
    if (values.size() > 1 || !exchange.parameters(name + "[]").isEmpty()) {
      throw new HttpException(400, "give " + name + " once, and without []");
    }
    return values.stream().findFirst();
  }
}
