package io.skerry.gateway.limits;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import java.util.List;
import java.util.Optional;

/** What gateways tell each other, so that each holds a token to one limit for the whole cluster. */
public sealed interface UsageMessage {
  Protocol<UsageMessage> PROTOCOL = Protocol.of(13, UsageMessage.class);

  /** From a gateway that has started, until it is answered. */
  @Tag(1)
  record Hello() implements UsageMessage {}

  /** The answer to a {@link Hello}, so that a restart renews no allowance. */
  @Tag(2)
  record Levels(List<Level> levels) implements UsageMessage {}

  /** How much of a token's limits is used. */
  record Level(String token, double points, double newSeries) {}

  /**
   * What has gone through the sender since its last report.
   *
   * @param sentMillis by the sender's clock
   */
  @Tag(3)
  record Report(List<Use> uses, long sentMillis) implements UsageMessage {}

  /**
   * One token's share of a {@link Report}.
   *
   * @param reservedSeries the new series in all the sender's writes that are now on their way
   */
  record Use(
      String token,
      long points,
      long refusedWrites,
      List<Growth> growth,
      long reservedSeries,
      Optional<LeftOut> leftOut) {}
}
