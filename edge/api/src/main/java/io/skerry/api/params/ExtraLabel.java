package io.skerry.api.params;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.List;

/** VictoriaMetrics' {@code extra_label=NAME=VALUE}: a label to add, or one to filter by. */
public record ExtraLabel(String name, String value) {
  public static List<ExtraLabel> of(HttpExchange exchange) {
    return exchange.parameters("extra_label").stream().map(ExtraLabel::parse).toList();
  }

  private static ExtraLabel parse(String text) {
    int equals = text.indexOf('=');
    if (equals <= 0) {
      throw new HttpException(400, "extra_label must be NAME=VALUE, unlike '" + text + "'");
    }
    return new ExtraLabel(text.substring(0, equals), text.substring(equals + 1));
  }
}
