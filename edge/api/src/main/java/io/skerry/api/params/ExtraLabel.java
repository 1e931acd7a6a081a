package io.skerry.api.params;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.List;
import java.util.stream.Stream;

/** VictoriaMetrics' {@code extra_label=NAME=VALUE}: a label to add, or one to filter by. */
public record ExtraLabel(String name, String value) {
  /**
   * Those of a request, and the db that its token is confined to. Every write, read and delete goes
   * through here, which is what confines it.
   */
  public static List<ExtraLabel> of(HttpExchange exchange) {
    return Stream.concat(
            Stream.ofNullable(exchange.caller().db()).map(db -> new ExtraLabel("db", db)),
            exchange.parameters("extra_label").stream().map(ExtraLabel::parse))
        .toList();
  }

  private static ExtraLabel parse(String text) {
    int equals = text.indexOf('=');
    if (equals <= 0) {
      throw new HttpException(400, "extra_label must be NAME=VALUE, unlike '" + text + "'");
    }
    return new ExtraLabel(text.substring(0, equals), text.substring(equals + 1));
  }
}
