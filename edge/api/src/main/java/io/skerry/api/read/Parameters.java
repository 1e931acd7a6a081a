package io.skerry.api.read;

import io.skerry.api.params.ExtraLabel;
import io.skerry.base.RevisionMarks;
import io.skerry.ingest.request.Limits;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Durations;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the parameters of a request. A bad one is an error that names it. */
final class Parameters {
  static final String MAX_REVISION = "max_revision";

  /** What a character of a selector can take, in short matchers or a compiled expression. */
  static final int HEAP_PER_CHARACTER = 24;

  private static final Pattern PLAIN_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final int SELECTORS_MAX = 1000;
  private static final int NUMBER_LENGTH_MAX = 40;
  private static final BigDecimal SECONDS_MAX = BigDecimal.valueOf(QueryTimes.MILLIS_MAX / 1000);

  /** How Prometheus' client library writes "the end of time", which RFC 3339 cannot. */
  private static final String END_OF_TIME = "292277025-08-18T07:12:54.999999999Z";

  /** VictoriaMetrics' parameters that would change an answer, each with its harmless values. */
  private static final Map<String, String> UNSUPPORTED =
      Map.of("round_digits", "[1-9]\\d{2,}", "latency_offset", "0+[a-z]*", "trace", "0|false");

  private final HttpExchange exchange;
  private @Nullable Scope scope;

  Parameters(HttpExchange exchange) {
    this.exchange = exchange;
  }

  /** An empty parameter counts as missing. */
  Optional<String> text(String name) {
    return Optional.ofNullable(exchange.parameter(name)).filter(value -> !value.isEmpty());
  }

  void refuseUnsupported() {
    UNSUPPORTED.forEach(this::refuseUnless);
    // An agent's handshake may carry the parameters of its writes.
    if (text("revision").isPresent() && !exchange.path().equals("/query")) {
      throw invalid("revision", "it is for writes, and a read takes " + MAX_REVISION);
    }
  }

  /** Refuses a parameter that Skerry lacks, unless its value asks for nothing. */
  void refuseUnless(String name, String harmlessValues) {
    if (text(name).filter(value -> !value.matches(harmlessValues)).isPresent()) {
      throw invalid(name, "it is not supported here");
    }
  }

  /** Whether its token or tenant confines it to one db. */
  boolean isConfined() {
    return exchange.caller().db() != null;
  }

  String pathVariable(String name) {
    return exchange.pathVariable(name);
  }

  /** One of the choices, the first being the default. */
  String choice(String name, String... choices) {
    String value = text(name).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw invalid(name, "it must be " + String.join(" or ", choices));
    }
    return value;
  }

  boolean fromFollowers() {
    return choice("read_from", "leader", "follower").equals("follower");
  }

  boolean allowsCache() {
    String control = Objects.requireNonNullElse(exchange.header("cache-control"), "");
    return text("nocache").map(value -> value.matches("(?i)0|f|false|no")).orElse(true)
        && !control.toLowerCase(Locale.ROOT).contains("no-store");
  }

  /** The highest revision that a read is to see. */
  Optional<Integer> maxRevision() {
    Optional<Integer> highest = text(MAX_REVISION).map(RevisionMarks::parse);
    if (highest.orElse(0) < 0) {
      throw invalid(MAX_REVISION, "it must be a whole number from 0 to " + RevisionMarks.HIGHEST);
    }
    return highest;
  }

  /** The most results wanted. */
  int limit() {
    String value = text("limit").orElse("0");
    if (!value.matches("\\d{1,18}")) {
      throw invalid("limit", "it must be a whole number, or 0 for no limit");
    }
    long limit = Long.parseLong(value);
    return limit == 0 ? Integer.MAX_VALUE : Math.clamp(limit, 1, Integer.MAX_VALUE);
  }

  /** The request's time zone, unless that is UTC. */
  Optional<ZoneId> zone() {
    return text(RangeParameters.TIMEZONE)
        .filter(name -> !name.matches(RangeParameters.UTC))
        .map(RangeParameters::zone);
  }

  /**
   * The text of a time. If there is a {@code timezone}, a plain date stands for its start there.
   */
  Optional<String> time(String name) {
    return text(name)
        .map(
            value -> {
              if (text(RangeParameters.TIMEZONE).isEmpty()
                  || !PLAIN_DATE.matcher(value).matches()) {
                return value;
              }
              try {
                var start = LocalDate.parse(value).atStartOfDay(zone().orElse(ZoneOffset.UTC));
                return start.toInstant().toString();
              } catch (DateTimeParseException e) {
                throw invalid(name, "there is no date " + value);
              }
            });
  }

  /** A time given as seconds since 1970 or in RFC 3339, exactly, in seconds. */
  Optional<BigDecimal> seconds(String name) {
    return text(name).map(value -> seconds(name, value));
  }

  static BigDecimal seconds(String name, String value) {
    return Objects.requireNonNullElseGet(decimal(value), () -> dateSeconds(name, value));
  }

  /** Whether a time is given as a number rather than a date. */
  static boolean isNumber(String time) {
    return decimal(time) != null;
  }

  /** As Prometheus reads a time: a number is rounded, and a date is cut to its millisecond. */
  Optional<Long> millis(String name) {
    return millis(name, Parameters::seconds);
  }

  /** The same, with another way to read a named text as seconds. */
  Optional<Long> millis(String name, BiFunction<String, String, BigDecimal> asSeconds) {
    return time(name)
        .map(
            value ->
                toMillis(
                    asSeconds.apply(name, value),
                    isNumber(value) ? RoundingMode.HALF_UP : RoundingMode.FLOOR));
  }

  /** The millisecond in which a look-up starts, so that it misses no point from its start on. */
  Optional<Long> startMillis() {
    return seconds("start").map(seconds -> toMillis(seconds, RoundingMode.FLOOR));
  }

  /** A positive duration, given in seconds or with units. */
  Optional<Long> durationMillis(String name) {
    return text(name)
        .map(
            value -> {
              long millis = millisOf(value);
              if (millis <= 0) {
                throw invalid(name, Labels.quote(value) + " is not a duration of at least 1 ms");
              }
              return millis;
            });
  }

  /** Not positive unless the text is a duration of at least a millisecond. */
  static long millisOf(String duration) {
    BigDecimal seconds = decimal(duration);
    return seconds == null ? Durations.parseMillis(duration) : toMillis(seconds, RoundingMode.DOWN);
  }

  /** A duration of which zero asks for the default, as if it were missing. */
  Optional<Long> durationMillisUnlessZero(String name) {
    return text(name).filter(value -> !isZero(value)).flatMap(_ -> durationMillis(name));
  }

  private static boolean isZero(String duration) {
    BigDecimal seconds = decimal(duration);
    return seconds == null ? Durations.parseMillis(duration) == 0 : seconds.signum() == 0;
  }

  /**
   * Filters for the {@code match[]} selectors, within the {@link #scope}.
   *
   * @param optional whether no selector means every series
   */
  List<ReadTask.Filter> filters(
      long minNanos, long maxNanos, Selection.Need need, boolean optional) {
    if (maxNanos < minNanos) {
      throw invalid("end", "end timestamp must not be before start time");
    }
    List<List<Condition>> selectors = selectors("match");
    if (selectors.isEmpty() && !optional) {
      throw missing("match[]");
    }
    if (selectors.size() * scope().alternatives().size() > SELECTORS_MAX) {
      throw invalid(Scope.PARAMETER, "with match[] they make over " + SELECTORS_MAX + " selectors");
    }
    return scope()
        .narrow(
            orEverything(selectors).stream()
                .map(conditions -> new ReadTask.Filter(conditions, minNanos, maxNanos, need))
                .toList());
  }

  Scope scope() {
    if (scope == null) {
      scope = parseScope();
    }
    return scope;
  }

  private Scope parseScope() {
    List<Condition> labels =
        ExtraLabel.of(exchange).stream()
            .map(label -> new Condition(Matcher.Type.EQUAL, label.name(), label.value()))
            .toList();
    if (labels.size() > Limits.REQUEST_LABELS) {
      throw invalid("extra_label", "the limit is " + Limits.REQUEST_LABELS + " labels");
    }
    List<Condition> common =
        Scope.both(
            labels, maxRevision().map(Matcher::upToRevision).map(Condition::of).stream().toList());
    return new Scope(
        orEverything(selectors("extra_filters")).stream()
            .map(filter -> Scope.both(common, filter))
            .toList());
  }

  private static List<List<Condition>> orEverything(List<List<Condition>> selectors) {
    return selectors.isEmpty() ? List.of(List.of()) : selectors;
  }

  /** The values of a parameter, which may be named with or without brackets. */
  List<String> texts(String name) {
    return Stream.concat(
            exchange.parameters(name + "[]").stream(), exchange.parameters(name).stream())
        .toList();
  }

  /** What its selectors and filters can take once they are parsed. */
  long selectorBytes() {
    long length = 0;
    for (String name : List.of("match[]", "match", Scope.PARAMETER, "extra_filters")) {
      for (String text : exchange.parameters(name)) {
        length += text.length();
      }
    }
    return HEAP_PER_CHARACTER * length;
  }

  private List<List<Condition>> selectors(String name) {
    List<String> texts = texts(name);
    if (texts.size() > SELECTORS_MAX || Parser.isTooLong(texts)) {
      throw invalid(
          name + "[]",
          "the limits are %d selectors and %s".formatted(SELECTORS_MAX, Parser.LENGTH_LIMITS));
    }
    return texts.stream()
        .map(text -> name.equals("match") ? Parser.parseSelector(text) : Parser.parseFilter(text))
        .map(
            matchers ->
                ReadTask.Filter.of(Selection.of(matchers.toArray(Matcher[]::new))).conditions())
        .toList();
  }

  static QueryException missing(String name) {
    return invalid(name, "it is required");
  }

  static QueryException invalid(String name, String reason) {
    return QueryException.badRequest("invalid parameter \"" + name + "\": " + reason);
  }

  private static long toMillis(BigDecimal seconds, RoundingMode rounding) {
    return seconds
        .min(SECONDS_MAX)
        .max(SECONDS_MAX.negate())
        .movePointRight(3)
        .setScale(0, rounding)
        .longValue();
  }

  private static @Nullable BigDecimal decimal(String text) {
    boolean number =
        text.length() <= NUMBER_LENGTH_MAX
            && text.matches("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,2})?");
    return number ? new BigDecimal(text) : null;
  }

  private static BigDecimal dateSeconds(String name, String text) {
    if (text.equals(END_OF_TIME)) {
      return SECONDS_MAX;
    }
    try {
      // The plus of a time zone arrives as a space when a URL is typed by hand.
      Instant time = OffsetDateTime.parse(text.replace(' ', '+')).toInstant();
      return BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
    } catch (DateTimeParseException e) {
      throw invalid(
          name,
          "cannot parse "
              + Labels.quote(text)
              + " as Unix seconds or an RFC 3339 time"
              + (PLAIN_DATE.matcher(text).matches()
                  ? ": add a time and an offset, as in " + text + "T00:00:00Z"
                  : ""));
    }
  }
}
