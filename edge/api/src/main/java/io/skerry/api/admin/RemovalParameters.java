package io.skerry.api.admin;

import io.skerry.api.params.ExtraLabel;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Labels;
import java.util.List;

/**
 * The rules for the parameters of a call that removes data. A parameter that went unread there may
 * be the one that was to narrow the call, so none may.
 */
final class RemovalParameters {
  private RemovalParameters() {}

  /** Refuses every other parameter, and an {@code extra_label} that has lost its value. */
  static void takeOnly(HttpExchange exchange, String... known) {
    for (String name : exchange.parameterNames()) {
      if (!List.of(known).contains(name)) {
        throw new HttpException(
            400,
            "the parameter %s is unknown, so nothing was changed; this call takes %s"
                .formatted(
                    Labels.quote(name), known.length == 0 ? "none" : String.join(", ", known)));
      }
    }
    for (ExtraLabel label : ExtraLabel.of(exchange)) {
      if (label.value().isEmpty()) {
        throw new HttpException(400, "extra_label gives " + label.name() + " no value");
      }
    }
  }

  /** Elsewhere an empty parameter is a missing one, which an unset shell variable must not mean. */
  static void refuseEmpty(HttpExchange exchange, String... names) {
    for (String name : names) {
      if (exchange.parameters(name).contains("")) {
        throw new HttpException(400, "the parameter " + name + " is empty");
      }
    }
  }

  /** Whether the call is only to count, which alone can be given a {@code timeout}. */
  static boolean isDryRun(HttpExchange exchange) {
    boolean dryRun = flag(exchange, "dry_run");
    if (!dryRun && exchange.parameter("timeout") != null) {
      throw new HttpException(400, "timeout goes only with dry_run=true");
    }
    return dryRun;
  }

  static boolean flag(HttpExchange exchange, String name) {
    return switch (exchange.parameter(name)) {
      case "true" -> true;
      case "false" -> false;
      case null -> false;
      default -> throw new HttpException(400, name + " must be true or false");
    };
  }
}
