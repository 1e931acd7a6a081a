package io.skerry.runtime.http;

import io.netty.util.NetUtil;
import io.skerry.runtime.security.Access;
import java.util.Locale;
import java.util.Set;

/**
 * Refuses what another site's page has a browser send. Any page can reach loopback that way, or use
 * a password that the browser remembers.
 */
final class ForeignPages {
  /** Names for this machine that no outsider can own. */
  private static final Set<String> LOCAL_NAMES =
      Set.of("localhost", "host.docker.internal", "host.containers.internal");

  private ForeignPages() {}

  static void refuse(HttpExchange exchange, Access access, HttpServer.Options server) {
    if (exchange.method().equals("POST") && access != Access.READ && isCrossSite(exchange)) {
      throw new HttpException(403, "a page of another site may not change anything");
    }
    // A site can point its own name at this machine, and is then no other site to the browser. But
    // it has no token, and no certificate has its name.
    if (server.tokens().required() || server.tls() != null || access == Access.OPEN) {
      return;
    }
    // Browsers give every POST an origin. Agents give none, and drop the points that get a 403.
    boolean fromAgent = access == Access.WRITE && exchange.header("origin") == null;
    String host = exchange.header("host");
    if (host != null && !fromAgent && !isLocal(host, server.address().getHostString())) {
      throw new HttpException(
          403,
          "without tokens, Host must be localhost, an IP address or the name in --listen, unlike "
              + host);
    }
  }

  /** Browsers send {@code Sec-Fetch-Site} only over TLS, and to the usual names of loopback. */
  private static boolean isCrossSite(HttpExchange exchange) {
    String site = exchange.header("sec-fetch-site");
    if (site != null) {
      return site.matches("cross-site|same-site");
    }
    String origin = exchange.header("origin");
    return origin != null
        && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(exchange.header("host"))
        && !hasOwnToken(exchange);
  }

  /** No other site can set this header, and only Basic is added by the browser itself. */
  private static boolean hasOwnToken(HttpExchange exchange) {
    String authorization = exchange.header("authorization");
    return authorization != null && authorization.matches("(?i)(bearer|token) .*");
  }

  private static boolean isLocal(String host, String listenName) {
    String name = host.toLowerCase(Locale.ROOT).replaceFirst("\\.?(:\\d*)?$", "");
    return LOCAL_NAMES.contains(name)
        || name.endsWith(".localhost")
        || name.equalsIgnoreCase(listenName)
        || NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name);
  }
}
