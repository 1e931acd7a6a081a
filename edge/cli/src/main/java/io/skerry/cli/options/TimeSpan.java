package io.skerry.cli.options;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A length of time as Prometheus writes one, such as {@code 30d} or {@code 1h30m}. */
public record TimeSpan(Duration duration) {
  private record Unit(String suffix, long millis) {}

  private static final long DAY = 86_400_000;
  private static final List<Unit> UNITS =
      List.of(
          new Unit("y", 365 * DAY),
          new Unit("w", 7 * DAY),
          new Unit("d", DAY),
          new Unit("h", 3_600_000),
          new Unit("m", 60_000),
          new Unit("s", 1000),
          new Unit("ms", 1));
  private static final Pattern PART = Pattern.compile("\\G(\\d{1,12})(ms|[ywdhms])");

  /** Any longer span would overflow a count of nanoseconds. */
  private static final long MAX_MILLIS = 200 * 365 * DAY;

  /** For a wait that 0 turns off. */
  public static final class OrZero implements ITypeConverter<TimeSpan> {
    @Override
    public TimeSpan convert(String text) {
      return parseOrZero(text);
    }
  }

  static TimeSpan parse(String text) {
    TimeSpan span = parseOrZero(text);
    if (span.duration.isZero()) {
      throw new TypeConversionException("'" + text + "' is not a time above zero");
    }
    return span;
  }

  private static TimeSpan parseOrZero(String text) {
    if (text.equals("0")) {
      return new TimeSpan(Duration.ZERO);
    }
    double millis = 0;
    int end = 0;
    for (Matcher part = PART.matcher(text); part.find(); end = part.end()) {
      for (Unit unit : UNITS) {
        if (unit.suffix().equals(part.group(2))) {
          millis += Double.parseDouble(part.group(1)) * unit.millis();
        }
      }
    }
    if (text.isEmpty() || end < text.length() || millis > MAX_MILLIS) {
      throw new TypeConversionException("'" + text + "' is not a time such as 30s, 12h or 90d");
    }
    return new TimeSpan(Duration.ofMillis((long) millis));
  }

  @Override
  public String toString() {
    long millis = duration.toMillis();
    Unit unit =
        UNITS.stream().filter(each -> millis % each.millis() == 0).findFirst().orElseThrow();
    return millis == 0 ? "0s" : millis / unit.millis() + unit.suffix();
  }
}
