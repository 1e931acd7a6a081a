package io.skerry.query.protocol;

/**
 * Whose read it is, for sharing the cluster fairly.
 *
 * @param token the token's name, which is no secret
 * @param sender the same for one program on one host
 */
public record ReadClient(Rank rank, String token, int sender) {
  /** Stands for every client of a gateway that does not name them. */
  public static final ReadClient UNKNOWN = new ReadClient(Rank.DASHBOARD, "", 0);

  /** A sender's reads of a few regions take turns with its others, and do not queue behind them. */
  public ReadClient forFewRegions() {
    return new ReadClient(rank, token, ~sender);
  }

  /** Likewise for regions that are asked for again, whose reads have queued once already. */
  public ReadClient forRetries() {
    return new ReadClient(rank, token, sender ^ (1 << 30));
  }

  /** The most urgent first. */
  public enum Rank {
    HIGH,
    RULE,
    DASHBOARD,
    LOW;

    public boolean isUrgent() {
      return this == HIGH || this == RULE;
    }
  }
}
