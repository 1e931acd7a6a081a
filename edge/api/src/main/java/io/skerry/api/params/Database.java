package io.skerry.api.params;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.Objects;

/**
 * InfluxDB's database and retention policy, from {@code db}, {@code rp} and {@code bucket}. Writes
 * and deletes both read them here, so that one name means the same series to both.
 *
 * @param name empty if none is given
 * @param policy empty if none is given
 */
public record Database(String name, String policy) {
  /** The policy whose series have no label {@code rp}. */
  public static final String DEFAULT_POLICY = "autogen";

  /** A bucket is {@code db} or {@code db/rp}, as in InfluxDB 1.8. */
  public static Database of(HttpExchange exchange) {
    String bucket = text(exchange, "bucket");
    // A token that is confined to a db with a slash in its name could reach no other.
    int slash = bucket.equals(exchange.caller().db()) ? -1 : bucket.indexOf('/');
    if (slash == 0) {
      throw new HttpException(400, "bucket must be DB or DB/RP, unlike '" + bucket + "'");
    }
    return new Database(
        either("db", text(exchange, "db"), slash < 0 ? bucket : bucket.substring(0, slash)),
        either("rp", text(exchange, "rp"), slash < 0 ? "" : bucket.substring(slash + 1)));
  }

  /** The value of the label {@code rp}, which is empty if its series have none. */
  public String policyLabel() {
    return policy.equals(DEFAULT_POLICY) ? "" : policy;
  }

  private static String either(String name, String given, String inBucket) {
    if (!given.isEmpty() && !inBucket.isEmpty() && !given.equals(inBucket)) {
      throw new HttpException(
          400,
          "the parameters give the label %s as both %s and %s".formatted(name, given, inBucket));
    }
    return given.isEmpty() ? inBucket : given;
  }

  private static String text(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.parameter(name), "");
  }
}
