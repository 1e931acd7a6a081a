package io.skerry.cli.options;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A positive amount of memory or disk, such as {@code 64MiB}, {@code 1.5GB} or {@code 512m}. */
public record ByteSize(long bytes) {
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,15}(?:\\.\\d{1,6})?) ?(?:b|([kmgt])(b|ib|i)?)?");
  private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  /** For an option that 0 turns off. */
  public static final class OrZero implements ITypeConverter<ByteSize> {
    @Override
    public ByteSize convert(String text) {
      return text.matches("0[a-zA-Z]*") ? new ByteSize(0) : parse(text);
    }
  }

  static ByteSize parse(String text) {
    Matcher parts = FORM.matcher(text.toLowerCase(Locale.ROOT));
    if (parts.matches()) {
      int power = parts.group(2) == null ? 0 : "kmgt".indexOf(parts.group(2)) + 1;
      BigDecimal unit = BigDecimal.valueOf("b".equals(parts.group(3)) ? 1000 : 1024).pow(power);
      BigDecimal bytes = new BigDecimal(parts.group(1)).multiply(unit);
      if (bytes.doubleValue() >= 1 && bytes.doubleValue() < 0x1p56) {
        return new ByteSize(bytes.longValue());
      }
    }
    throw new TypeConversionException(
        "'" + text + "' is not a size above zero, such as 64MiB or 2GiB");
  }

  @Override
  public String toString() {
    int power = Math.min(Long.numberOfTrailingZeros(bytes) / 10, UNITS.size() - 1);
    return (bytes >> (10 * power)) + UNITS.get(power);
  }
}
