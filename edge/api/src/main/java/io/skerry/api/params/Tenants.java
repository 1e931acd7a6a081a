package io.skerry.api.params;

import io.skerry.base.cluster.FormatLevel;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Caller;
import java.util.List;
import java.util.regex.Pattern;

/** Mimir's {@code X-Scope-OrgID}, which confines a request to a db as a token can be confined. */
public final class Tenants {
  private static final String HEADER = "X-Scope-OrgID";

  /** Below this format level some gateway may ignore the header, so all do, but for deletes. */
  private static final int LEVEL = 4;

  /** In Mimir a bar joins several tenants. */
  private static final Pattern ONE_TENANT = Pattern.compile("[ -~&&[^|]]+");

  private Tenants() {}

  /** The same routes, which now honour the header or refuse it. */
  public static List<Route> honouredBy(List<Route> routes, FormatLevel formats) {
    return routes.stream()
        .map(
            route ->
                route.withHandler(
                    exchange -> {
                      String tenant = exchange.header(HEADER);
                      if (tenant != null && formats.level() >= LEVEL) {
                        confine(exchange, route.access(), tenant);
                      } else if (tenant != null && route.access() == Access.DELETE) {
                        throw new HttpException(
                            400,
                            HEADER
                                + " counts only once the upgrade is finalized, so this would reach"
                                + " every db");
                      }
                      route.handler().handle(exchange);
                    }))
        .toList();
  }

  private static void confine(HttpExchange exchange, Access access, String tenant) {
    Caller caller = exchange.caller();
    if (!access.keepsToDb()) {
      if (!exchange.method().equals("GET") && !exchange.method().equals("HEAD")) {
        throw new HttpException(400, "this call acts on every db, so it takes no " + HEADER);
      }
    } else if (access == Access.OPEN || (tenant.isEmpty() && access != Access.DELETE)) {
      return;
    } else if (!ONE_TENANT.matcher(tenant).matches()) {
      throw new HttpException(
          400, HEADER + " must name one db, in ASCII. To read several, use extra_filters[]");
    } else if (caller.db() != null && !caller.db().equals(tenant)) {
      throw new HttpException(
          403, "authorization failed: this token is only for the db " + caller.db());
    } else {
      exchange.setCaller(caller.confinedTo(tenant));
    }
  }
}
