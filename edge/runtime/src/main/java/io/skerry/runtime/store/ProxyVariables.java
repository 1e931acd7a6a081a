package io.skerry.runtime.store;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.skerry.runtime.StartupException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads {@code HTTP_PROXY}, {@code HTTPS_PROXY} and {@code NO_PROXY} as curl and the AWS command
 * line do. The Java SDK takes the first for every scheme, and matches only whole names in the last.
 */
record ProxyVariables(Map<String, String> environment) {
  /** The proxy, with a port and perhaps a user, or none to connect directly. */
  Optional<URI> proxyFor(String scheme, String host, int port) {
    String name = host.toLowerCase(Locale.ROOT);
    if (Stream.of(variable("no_proxy").orElse("").toLowerCase(Locale.ROOT).split("[,|\\s]+"))
        .anyMatch(entry -> exempts(entry, name, port))) {
      return Optional.empty();
    }
    return variable(scheme + "_proxy").map(text -> parse(scheme, text));
  }

  private Optional<String> variable(String lowerCase) {
    return Stream.of(lowerCase, lowerCase.toUpperCase(Locale.ROOT))
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst();
  }

  private static boolean exempts(String entry, String host, int port) {
    String name =
        unbracketed(entry.replaceFirst("^\\*?\\.", "").replaceFirst(":" + port + "$", ""));
    if (name.contains("/")) {
      return isInSubnet(unbracketed(host), name.split("/", 2));
    } else if (name.endsWith("*")) {
      return host.startsWith(name.substring(0, name.length() - 1));
    }
    return !name.isEmpty() && (unbracketed(host).equals(name) || host.endsWith("." + name));
  }

  private static boolean isInSubnet(String host, String[] subnet) {
    try {
      return new IpSubnetFilterRule(
              InetAddress.ofLiteral(subnet[0]),
              Integer.parseInt(subnet[1]),
              IpFilterRuleType.ACCEPT)
          .matches(new InetSocketAddress(InetAddress.ofLiteral(host), 0));
    } catch (IllegalArgumentException notAddresses) {
      return false;
    }
  }

  private static String unbracketed(String host) {
    return host.replaceAll("[\\[\\]]", "");
  }

  /** The error does not quote the text, which may hold a password. */
  private static URI parse(String scheme, String text) {
    try {
      URI proxy = new URI(text.contains("://") ? text : "http://" + text).parseServerAuthority();
      if (proxy.getHost() != null && String.valueOf(proxy.getScheme()).matches("https?")) {
        String usualPort = proxy.getScheme().equals("https") ? ":443" : ":80";
        return new URI(
            proxy.getScheme()
                + "://"
                + proxy.getRawAuthority()
                + (proxy.getPort() < 0 ? usualPort : ""));
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new StartupException(
        scheme.toUpperCase(Locale.ROOT)
            + "_PROXY must be like http://USER:PASSWORD@HOST:3128, with any password"
            + " percent-encoded");
  }
}
