package io.skerry.api.admin;

import io.skerry.base.cluster.Setting;
import io.skerry.base.env.Loop;
import io.skerry.control.GatewayLink;
import io.skerry.control.SettingsLease;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.limits.Growth;
import io.skerry.gateway.limits.Limit;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.limits.TokenUsage;
import io.skerry.promql.syntax.Durations;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Caller;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code /admin/limits}: what each token writes, and the limits on it. */
public final class LimitsApi {
  private static final String PATH = "/admin/limits";
  private static final String NONE = "none";
  private static final int METRICS_SHOWN = 5;
  private static final Pattern COUNT = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,6})?)([kKmM]?)");

  /** The tokens with the most new series first. A limit that is not set is null. */
  record View(@Nullable Long maxFutureMs, List<TokenView> tokens) {}

  record TokenView(
      String name,
      @Nullable String db,
      long pointsLastMinute,
      @Nullable Long pointsPerSecond,
      long newSeriesLastHour,
      @Nullable Long newSeriesPerHour,
      long refusedWritesLastHour,
      List<Growth> growing) {}

  private final Loop loop;
  private final GatewayLink link;
  private final Limiter limiter;
  private final List<Caller> writers;

  public LimitsApi(Loop loop, GatewayLink link, Limiter limiter, List<Caller> writers) {
    this.loop = loop;
    this.link = link;
    this.limiter = limiter;
    this.writers = writers;
  }

  public List<Route> routes() {
    return List.of(
        Route.get(PATH, Access.ADMIN, exchange -> loop.post(() -> show(exchange))),
        Route.postOrPutForm(
            PATH,
            Access.ADMIN,
            exchange -> {
              List<AdminRequest> changes = changes(exchange);
              loop.post(() -> apply(changes, exchange));
            }));
  }

  private List<AdminRequest> changes(HttpExchange exchange) {
    List<AdminRequest> changes = new ArrayList<>();
    for (Limit limit : Limit.values()) {
      String text = exchange.parameter(limit.label());
      if (text != null) {
        changes.add(AdminRequest.Configure.of(limit.of(token(exchange)), count(limit, text)));
      }
    }
    String future = exchange.parameter("max_future");
    if (future != null && exchange.parameter("name") != null) {
      throw new HttpException(400, "max_future holds for all tokens, so set it without a name");
    } else if (future != null) {
      changes.add(AdminRequest.Configure.of(Limit.MAX_FUTURE, millis(future)));
    } else if (changes.isEmpty()) {
      throw new HttpException(
          400, "give max_future, or a token's name and points_per_second or new_series_per_hour");
    }
    return changes;
  }

  /** The error does not repeat the name, which may be a token given by mistake. */
  private String token(HttpExchange exchange) {
    List<String> names = writers.stream().map(Caller::name).toList();
    String name = exchange.parameter("name");
    if (name == null || !names.contains(name)) {
      throw new HttpException(
          400, "name must be that of a token that may write: " + String.join(", ", names));
    }
    return name;
  }

  private static long count(Limit limit, String text) {
    Matcher number = COUNT.matcher(text);
    if (text.equalsIgnoreCase(NONE)) {
      return Limit.NONE;
    } else if (number.matches()) {
      int zeros = 3 * List.of("", "k", "m").indexOf(number.group(2).toLowerCase(Locale.ROOT));
      BigDecimal value = new BigDecimal(number.group(1)).movePointRight(zeros);
      if (value.stripTrailingZeros().scale() <= 0) {
        return value.longValueExact();
      }
    }
    throw new HttpException(
        400, limit.label() + " must be a whole number such as 2500, 50k or 1.5M, or none");
  }

  private static long millis(String text) {
    long millis = Durations.parseMillis(text);
    if (millis < 0 && !text.equalsIgnoreCase(NONE)) {
      throw new HttpException(400, "max_future must be a time such as 1h, or none");
    }
    return millis < 0 ? Limit.NONE : millis;
  }

  private void apply(List<AdminRequest> changes, HttpExchange exchange) {
    if (changes.isEmpty()) {
      show(exchange);
      return;
    }
    link.call(
        changes.getFirst(),
        AdminApi.requesterOf(exchange),
        reply -> {
          if (reply instanceof AdminReply.Failed failed) {
            exchange.fail(503, failed.cause());
          } else {
            apply(changes.subList(1, changes.size()), exchange);
          }
        });
  }

  private void show(HttpExchange exchange) {
    if (!link.lease().held()) {
      exchange.fail(503, link.explain(SettingsLease.NOT_HELD));
      return;
    }
    List<TokenView> tokens =
        writers.stream()
            .map(this::view)
            .sorted(
                Comparator.comparingLong(TokenView::newSeriesLastHour)
                    .thenComparingLong(TokenView::pointsLastMinute)
                    .reversed())
            .toList();
    View view = new View(valueOf(Limit.MAX_FUTURE), tokens);
    loop.offload(
        Loop.Pool.IO,
        () -> {
          AdminApi.respond(exchange, view);
          return view;
        },
        _ -> {},
        failure -> exchange.fail(500, failure.toString()));
  }

  private TokenView view(Caller caller) {
    TokenUsage usage = limiter.usage(caller.name());
    return new TokenView(
        caller.name(),
        caller.db(),
        usage.pointsLastMinute(),
        valueOf(Limit.POINTS_PER_SECOND.of(caller.name())),
        usage.newSeriesLastHour(),
        valueOf(Limit.NEW_SERIES_PER_HOUR.of(caller.name())),
        usage.refusedWritesLastHour(),
        usage.growing().stream().limit(METRICS_SHOWN).toList());
  }

  private @Nullable Long valueOf(Setting<Long> setting) {
    long value = link.settings().get(setting);
    return value == Limit.NONE ? null : value;
  }
}
