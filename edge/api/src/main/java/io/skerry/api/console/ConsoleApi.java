package io.skerry.api.console;

import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Serves the console's files. They hold no data, so they need no token. */
public final class ConsoleApi {
  /** The page may load nothing from elsewhere, and may not turn a string into markup. */
  private static final String POLICY =
      "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'";

  private static final List<String> SCRIPTS =
      List.of("main.js", "client.js", "dom.js", "nodes.js", "tables.js", "graph.js");

  private ConsoleApi() {}

  public static List<Route> routes() {
    List<Route> routes = new ArrayList<>();
    routes.add(file("/", "index.html", "text/html"));
    routes.add(file("/console/style.css", "style.css", "text/css"));
    SCRIPTS.forEach(name -> routes.add(file("/console/" + name, name, "text/javascript")));
    return routes;
  }

  private static Route file(String path, String name, String type) {
    return Route.get(
        path,
        Access.OPEN,
        exchange ->
            exchange
                .setHeader("content-security-policy", POLICY)
                .setHeader("cache-control", "no-cache")
                .respond(200, type + "; charset=utf-8", read(name)));
  }

  private static byte[] read(String name) {
    try (InputStream in =
        Objects.requireNonNull(ConsoleApi.class.getResourceAsStream(name), name)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
