package io.skerry.runtime.http;

import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Caller;
import java.util.regex.Pattern;

/** Mimir's {@code X-Scope-OrgID}, which confines a request to a db as a token can be confined. */
final class Tenant {
  private static final String HEADER = "X-Scope-OrgID";

  /** In Mimir a bar joins several tenants, and a proxy joins repeated headers with a comma. */
  private static final Pattern ONE_TENANT = Pattern.compile("[ -~&&[^|,]]+");

  private Tenant() {}

  /** The token's caller as the header confines it. Throws the refusal if there is any doubt. */
  static Caller confine(Caller caller, HttpExchange exchange, Access access) {
    String tenant = exchange.onlyHeader(HEADER);
    if (tenant == null || (tenant.isEmpty() && caller.db() != null)) {
      return caller;
    } else if (!access.keepsToDb()) {
      throw new HttpException(400, "this call concerns every db, so it takes no " + HEADER);
    } else if (!ONE_TENANT.matcher(tenant).matches()) {
      throw new HttpException(
          400, HEADER + " must name one db, in ASCII. To read several, use extra_filters[]");
    } else if (caller.db() != null && !caller.db().equals(tenant)) {
      throw new HttpException(
          403, "authorization failed: this token is only for the db " + caller.db());
    }
    return caller.confinedTo(tenant);
  }
}
