package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds a request's route. A literal path wins over one with variables. */
final class Router {
  record Match(Route route, Map<String, String> variables) {}

  private final Map<String, List<Match>> literal = new HashMap<>();
  private final List<Route> patterns = new ArrayList<>();

  Router(List<Route> routes) {
    for (Route route : routes) {
      if (route.path().contains("{")) {
        patterns.add(route);
      } else {
        literal
            .computeIfAbsent(route.path(), _ -> new ArrayList<>())
            .add(new Match(route, Map.of()));
      }
    }
  }

  /** Every route for the path, whatever its methods. */
  List<Match> find(String rawPath) {
    List<Match> exact = literal.get(rawPath);
    if (exact != null) {
      return exact;
    }
    List<Match> matches = new ArrayList<>();
    String[] segments = rawPath.split("/", -1);
    for (Route route : patterns) {
      Map<String, String> variables = bind(route.path().split("/", -1), segments);
      if (variables != null) {
        matches.add(new Match(route, variables));
      }
    }
    return matches;
  }

  private static @Nullable Map<String, String> bind(String[] pattern, String[] segments) {
    if (pattern.length != segments.length) {
      return null;
    }
    Map<String, String> variables = new HashMap<>();
    for (int index = 0; index < pattern.length; index++) {
      String expected = pattern[index];
      if (expected.startsWith("{") && !segments[index].isEmpty()) {
        variables.put(expected.substring(1, expected.length() - 1), decode(segments[index]));
      } else if (!expected.equals(segments[index])) {
        return null;
      }
    }
    return variables;
  }

  private static String decode(String segment) {
    // In a path, unlike a form, a plus sign stands for itself.
    String bytes = new String(segment.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
    return SentText.of(URLDecoder.decode(bytes, ISO_8859_1), "the path");
  }
}
