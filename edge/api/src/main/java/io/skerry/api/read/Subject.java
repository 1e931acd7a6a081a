package io.skerry.api.read;

import io.skerry.promql.model.QueryException;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a read asks for, as listings show it.
 *
 * @param text its query, or its selectors
 * @param rangeMillis from its start to its end, or 0 if it lacks either
 */
record Subject(String text, long rangeMillis) {
  /** Never throws: a read with a bad parameter has its own error to give. */
  static Subject of(HttpExchange exchange) {
    String text = "";
    try {
      text =
          Stream.of("query", "match[]", "match")
              .flatMap(name -> exchange.parameters(name).stream())
              .collect(Collectors.joining(" "));
      var parameters = new Parameters(exchange);
      return new Subject(
          text,
          parameters
              .millis("start")
              .flatMap(start -> parameters.millis("end").map(end -> end - start))
              .orElse(0L));
    } catch (QueryException | HttpException unreadable) {
      return new Subject(text, 0);
    }
  }

  /** The text, cut if it is long. */
  String shortText() {
    return shortened(text);
  }

  static String shortened(String text) {
    int charsMax = 2000;
    return text.length() <= charsMax ? text : text.substring(0, charsMax) + "...";
  }
}
