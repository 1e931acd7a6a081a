package io.skerry.cli.options;

import io.skerry.runtime.StartupException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** {@code HOST:PORT}, {@code [IPV6]:PORT}, or a bare port on loopback. */
public record HostPort(String host, int port) {
  public static final String LOOPBACK = "127.0.0.1";
  public static final int MAX_PORT = 65535;

  private static final Pattern FORM =
      Pattern.compile("(?:(?:([\\w.-]+)|\\[([\\w:.%]+)]):)?(\\d{1,5})");

  /** Parses an option whose port may be left out. */
  public static HostPort withDefaultPort(String option, String text, int port) {
    try {
      return parse(text.matches(".*:\\d+") ? text : text + ":" + port);
    } catch (TypeConversionException _) {
      throw new StartupException(option + " takes HOST or HOST:PORT, not '" + text + "'");
    }
  }

  static HostPort parse(String text) {
    Matcher parts = FORM.matcher(text);
    int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new TypeConversionException("'" + text + "' is not an address such as 127.0.0.1:9400");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return new HostPort(Objects.requireNonNullElse(host, LOOPBACK), port);
  }

  /** Looks the host up. */
  public InetSocketAddress resolve() {
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw StartupException.passing("no address is known for the host " + host);
    }
    return address;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
