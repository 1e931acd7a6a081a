package io.skerry.api.params;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.ArrayList;
import java.util.List;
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

  private static final int SLASHES_MAX = 32;

  /** A bucket is {@code db} or {@code db/rp}, as in InfluxDB 1.8. */
  public static Database of(HttpExchange exchange) {
    String bucket = text(exchange, "bucket");
    // A token that is confined to a db with a slash in its name could reach no other.
    String own = exchange.caller().db();
    int slash = bucket.indexOf('/', own != null && bucket.startsWith(own) ? own.length() : 0);
    if (slash == 0) {
      throw new HttpException(400, "bucket must be DB or DB/RP, unlike '" + bucket + "'");
    }
    return new Database(
        either("db", text(exchange, "db"), slash < 0 ? bucket : bucket.substring(0, slash)),
        either("rp", text(exchange, "rp"), slash < 0 ? "" : bucket.substring(slash + 1)));
  }

  /**
   * What else a bucket may mean, since a db's name can have slashes, and 0.4.0 stored a whole
   * bucket as the db. A token that is confined to a db leaves no doubt.
   */
  public static List<Database> otherReadings(HttpExchange exchange) {
    String bucket = text(exchange, "bucket");
    int slash = bucket.indexOf('/');
    List<Database> readings = new ArrayList<>();
    if (slash < 0 || exchange.caller().db() != null || !text(exchange, "db").isEmpty()) {
      return readings;
    }
    while ((slash = bucket.indexOf('/', slash + 1)) >= 0) {
      readings.add(new Database(bucket.substring(0, slash), bucket.substring(slash + 1)));
      if (readings.size() == SLASHES_MAX) {
        throw new HttpException(
            400, "bucket has over " + SLASHES_MAX + " slashes; give db and rp instead");
      }
    }
    readings.add(new Database(bucket, ""));
    return readings;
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
