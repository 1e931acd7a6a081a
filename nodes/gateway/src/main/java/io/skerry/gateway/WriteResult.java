package io.skerry.gateway;

/** How a write ended. */
public sealed interface WriteResult {
  /** Every point is durable and readable. */
  record Stored() implements WriteResult {}

  /** Nothing left the gateway. */
  record Refused(String cause) implements WriteResult {}

  /** Each region's batch is whole or absent, now or later. */
  record InDoubt(String cause) implements WriteResult {}
}
