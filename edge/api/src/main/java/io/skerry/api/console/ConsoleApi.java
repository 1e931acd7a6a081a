package io.skerry.api.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's files. They hold no data, so they need no token. */
public final class ConsoleApi {
  private static final Pattern IMPORT_MAP = Pattern.compile("<script type=\"importmap\">([^<]*)<");
  private static final Pattern FILE_NAME = Pattern.compile("[\\w-]+\\.(js|css)");

  private ConsoleApi() {}

  public static List<Route> routes() {
    return List.of(
        Route.get("/", Access.OPEN, ConsoleApi::servePage),
        Route.get("/console/{name}", Access.OPEN, exchange -> serveFile(exchange, "")),
        Route.get("/console/lib/{name}", Access.OPEN, exchange -> serveFile(exchange, "lib/")));
  }

  private static void servePage(HttpExchange exchange) {
    byte[] page = read("index.html");
    String importMap =
        IMPORT_MAP.matcher(new String(page, UTF_8)).results().findFirst().orElseThrow().group(1);
    // A browser hashes the text as it parsed it, with no carriage returns.
    exchange.setHeader("content-security-policy", policy(importMap.replace("\r", "")));
    respond(exchange, "text/html", page);
  }

  /**
   * The page may load nothing from elsewhere, and may not turn a string into markup. Its one inline
   * script is the import map, which is allowed by its hash.
   */
  private static String policy(String importMap) {
    return "default-src 'self'; script-src 'self' 'sha256-"
        + hash(importMap)
        + "'; img-src 'self' data:; base-uri 'none';"
        + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
  }

  private static void serveFile(HttpExchange exchange, String folder) {
    Matcher name = FILE_NAME.matcher(exchange.pathVariable("name"));
    if (!name.matches()) {
      throw noSuchFile();
    }
    String type = name.group(1).equals("js") ? "text/javascript" : "text/css";
    respond(exchange, type, read(folder + name.group()));
  }

  private static void respond(HttpExchange exchange, String type, byte[] content) {
    exchange.setHeader("cache-control", "no-cache").respond(200, type + "; charset=utf-8", content);
  }

  private static byte[] read(String name) {
    try (InputStream in = ConsoleApi.class.getResourceAsStream(name)) {
      if (in == null) {
        throw noSuchFile();
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpException noSuchFile() {
    return new HttpException(404, "the console has no such file");
  }

  private static String hash(String text) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new LinkageError("every JDK has SHA-256", e);
    }
  }
}
