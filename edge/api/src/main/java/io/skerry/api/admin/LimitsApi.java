package io.skerry.api.admin;

import io.skerry.api.read.ReadLimits;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Setting;
import io.skerry.base.env.Loop;
import io.skerry.base.format.Feature;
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
import io.skerry.runtime.security.Tokens;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code /admin/limits}: what each token writes, and the limits on its writes and reads. */
public final class LimitsApi {
  private static final String PATH = "/admin/limits";
  private static final String NONE = "none";
  private static final String CONCURRENT_QUERIES = "concurrent_queries";
  private static final String MAX_AGE = "max_age";
  private static final String CLOSED_THROUGH = "closed_through";
  private static final int METRICS_SHOWN = 5;
  private static final Pattern COUNT = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,6})?)([kKmM]?)");

  /** The tokens that write come with the most new series first. A limit that is not set is null. */
  record View(@Nullable Long maxFutureMs, List<TokenView> tokens, List<ReaderView> readers) {}

  record ReaderView(String name, String priority, @Nullable Long concurrentQueries) {}

  record TokenView(
      String name,
      @Nullable String db,
      long pointsLastMinute,
      @Nullable Long pointsPerSecond,
      long newSeriesLastHour,
      @Nullable Long newSeriesPerHour,
      @Nullable Long maxAgeMs,
      @Nullable Long closedThroughMs,
      long refusedWritesLastHour,
      List<Growth> growing) {}

  private final NodeContext context;
  private final Loop loop;
  private final GatewayLink link;
  private final Limiter limiter;
  private final Supplier<Tokens> tokens;

  public LimitsApi(
      NodeContext context, GatewayLink link, Limiter limiter, Supplier<Tokens> tokens) {
    this.context = context;
    loop = context.loop();
    this.link = link;
    this.limiter = limiter;
    this.tokens = tokens;
  }

  public List<Route> routes() {
    return List.of(
        Route.get(PATH, Access.ADMIN, exchange -> loop.post(() -> show(exchange))),
        Route.postOrPutForm(PATH, Access.ADMIN, this::change));
  }

  private void change(HttpExchange exchange) {
    List<AdminRequest> changes = changes(exchange);
    loop.post(() -> apply(changes, exchange));
  }

  private List<AdminRequest> changes(HttpExchange exchange) {
    List<AdminRequest> changes = new ArrayList<>();
    for (Limit limit : Limit.values()) {
      String text = exchange.parameter(limit.label());
      if (text != null) {
        changes.add(
            AdminRequest.Configure.of(
                limit.of(token(exchange, tokens.get().writers(), "write")),
                count(limit.label(), text)));
      }
    }
    String age = exchange.parameter(MAX_AGE);
    if (age != null) {
      var setting = Limit.maxAgeOf(token(exchange, tokens.get().writers(), "write"));
      long millis = millis(MAX_AGE, age);
      if (millis == 0) {
        throw new HttpException(400, MAX_AGE + " of zero would refuse all; none removes the limit");
      }
      changes.add(AdminRequest.Configure.of(setting, millis));
    }
    String closed = exchange.parameter(CLOSED_THROUGH);
    if (closed != null) {
      var setting = Limit.closedThroughOf(token(exchange, tokens.get().writers(), "write"));
      changes.add(AdminRequest.Configure.of(setting, closedThrough(closed)));
    }
    addReadLimits(exchange, changes);
    String future = exchange.parameter("max_future");
    if (future != null && exchange.parameter("name") != null) {
      throw new HttpException(400, "max_future holds for all tokens, so set it without a name");
    } else if (future != null) {
      changes.add(AdminRequest.Configure.of(Limit.MAX_FUTURE, millis("max_future", future)));
    } else if (changes.isEmpty()) {
      throw new HttpException(
          400,
          "give max_future, or a token's name and points_per_second, new_series_per_hour, max_age,"
              + " closed_through, priority or concurrent_queries");
    }
    return changes;
  }

  private long closedThrough(String text) {
    if (text.equalsIgnoreCase(NONE)) {
      return Limit.NONE;
    } else if (!context.formats().has(Feature.CLOSED_TIMES)) {
      throw new HttpException(400, Feature.CLOSED_TIMES.refusal(CLOSED_THROUGH));
    }
    Instant time;
    try {
      time = OffsetDateTime.parse(text.replace(' ', '+')).toInstant();
    } catch (DateTimeParseException e) {
      throw new HttpException(
          400, CLOSED_THROUGH + " must be a time such as 2027-01-01T00:00:00+01:00, or none");
    }
    if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.ofEpochMilli(loop.wallMillis()))) {
      throw new HttpException(
          400, CLOSED_THROUGH + " must lie between 1970 and now, or live points would be refused");
    }
    return time.toEpochMilli();
  }

  private void addReadLimits(HttpExchange exchange, List<AdminRequest> changes) {
    String priority = exchange.parameter("priority");
    if (priority != null) {
      var setting = ReadLimits.priorityOf(token(exchange, tokens.get().readers(), "read"));
      changes.add(AdminRequest.Configure.of(setting, priority(priority)));
    }
    String concurrent = exchange.parameter(CONCURRENT_QUERIES);
    if (concurrent != null) {
      var setting = ReadLimits.concurrentQueriesOf(token(exchange, tokens.get().readers(), "read"));
      long count = count(CONCURRENT_QUERIES, concurrent);
      if (count == 0) {
        throw new HttpException(400, CONCURRENT_QUERIES + " must be at least 1, or none");
      }
      changes.add(AdminRequest.Configure.of(setting, count));
    }
  }

  private static ReadLimits.Priority priority(String text) {
    return Arrays.stream(ReadLimits.Priority.values())
        .filter(priority -> priority.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(() -> new HttpException(400, "priority must be high, normal or low"));
  }

  /** The error does not repeat the name, which may be a token given by mistake. */
  private static String token(HttpExchange exchange, List<Caller> callers, String verb) {
    List<String> names = callers.stream().map(Caller::name).distinct().toList();
    String name = exchange.parameter("name");
    if (name == null || !names.contains(name)) {
      throw new HttpException(
          400, "name must be that of a token that may " + verb + ": " + String.join(", ", names));
    }
    return name;
  }

  private static long count(String name, String text) {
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
        400, name + " must be a whole number such as 2500, 50k or 1.5M, or none");
  }

  private static long millis(String name, String text) {
    long millis = Durations.parseMillis(text);
    if (millis < 0 && !text.equalsIgnoreCase(NONE)) {
      throw new HttpException(400, name + " must be a time such as 1h or 35d, or none");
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
    List<TokenView> writers =
        tokens.get().writers().stream()
            .map(this::view)
            .sorted(
                Comparator.comparingLong(TokenView::newSeriesLastHour)
                    .thenComparingLong(TokenView::pointsLastMinute)
                    .reversed())
            .toList();
    View view =
        new View(
            valueOf(Limit.MAX_FUTURE),
            writers,
            tokens.get().readers().stream()
                .map(Caller::name)
                .distinct()
                .map(this::readerView)
                .toList());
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
        valueOf(Limit.maxAgeOf(caller.name())),
        valueOf(Limit.closedThroughOf(caller.name())),
        usage.refusedWritesLastHour(),
        usage.growing().stream().limit(METRICS_SHOWN).toList());
  }

  private ReaderView readerView(String name) {
    return new ReaderView(
        name,
        link.settings().get(ReadLimits.priorityOf(name)).name().toLowerCase(Locale.ROOT),
        valueOf(ReadLimits.concurrentQueriesOf(name)));
  }

  private @Nullable Long valueOf(Setting<Long> setting) {
    long value = link.settings().get(setting);
    return value == Limit.NONE ? null : value;
  }
}
