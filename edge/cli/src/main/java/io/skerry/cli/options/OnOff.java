package io.skerry.cli.options;

import java.util.Locale;
import picocli.CommandLine.TypeConversionException;

/** A setting that is written {@code on} or {@code off}. */
public record OnOff(boolean on) {
  static OnOff parse(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "on", "true" -> new OnOff(true);
      case "off", "false" -> new OnOff(false);
      default -> throw new TypeConversionException("'" + text + "' is neither on nor off");
    };
  }

  @Override
  public String toString() {
    return on ? "on" : "off";
  }
}
