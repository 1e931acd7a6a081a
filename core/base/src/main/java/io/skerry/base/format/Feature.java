package io.skerry.base.format;

/**
 * Everything that depends on the format level, and the level that brought it.
 *
 * <p>Two releases run together during an upgrade, so what the older one cannot read or would
 * misread has to wait for the finalize. Code never compares levels. It asks one of two questions:
 *
 * <ul>
 *   <li>May the cluster use this now? That is {@code context.formats().has(feature)}, or {@link
 *       #isOnAt} where only the level is at hand. Once {@link Levels#oldest} has reached the
 *       feature the answer is always yes, and {@code FeatureTest} fails until the question is gone.
 *   <li>Did the release that stored this backup or store have it? That is {@link #isInDataOf}, and
 *       stays for good.
 * </ul>
 *
 * <p>Constants are neither stored nor sent, so they can be renamed and removed.
 */
public enum Feature {
  /** The settings have a version that releases which know of no levels refuse. */
  BARRED_SETTINGS(3),

  /** A topic notes its checkpoints in the store, so that a restore can tell what is missing. */
  NOTED_CHECKPOINTS(3),

  /** A backup leaves a token in its cluster, by which the next one recognises it. */
  BACKUP_TOKENS(4),

  /** The settings list every replica label that the cluster has had. */
  NOTED_REPLICA_LABELS(4),

  /** A purge waits for a backup's hold that asks it to. */
  FIRM_HOLDS(5),

  /** Tables have two copies, log entries their own checksums, and the audit's pages a chain. */
  LOSSES_CONTAINED(5),

  // Level 6 is that of 0.9.0.

  /** At one timestamp a point without the replica label shows, whichever was written last. */
  FIXED_RANK(6),

  /** A topic's note of progress has its committed position, and an idle topic moves that on. */
  NOTED_POSITIONS(6),

  /** The audit records the filters that an InfluxDB delete may also have meant. */
  DOUBTFUL_FILTERS(6),

  /** Cached results are stored beside a checkpoint. */
  STORED_RESULTS(6),

  /** A gateway or storage node restarts while the store is away, and generations come in blocks. */
  START_WITHOUT_STORE(6),

  // Level 7 is that of 0.10.0.

  /** A bucket keeps the samples by which an HA pair's next ones show, and notes rare polls. */
  SHOWN_SAMPLES_NOTED(7),

  /** OTLP's command lines get a digest under either naming, and the same in either encoding. */
  ALL_COMMAND_LINES_DIGESTED(7),

  /** An SDK's deltas that may share a time are dated by their values, so that both are kept. */
  LAST_DELTAS_KEPT(7),

  /** A hello has a hash of the cluster's id. 0.9.0 would take it for another cluster's. */
  HIDDEN_CLUSTER_ID(7),

  /** A frame, and an entry, may have its keys packed. 0.9.0 would read neither. */
  PACKED_KEYS(7),
  /** The audit has each delete's request keys, and each db a share of the deletes that wait. */
  AUDITED_REQUESTS(7),

  /** Deletes wait for a restore's writes, and a backup notes which deletes it can undo. */
  DELETES_BESIDE_COPIES(7),

  /** A token can be barred from times up to a fixed one. A gateway of 0.9.0 would take them. */
  CLOSED_TIMES(7);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  public int level() {
    return level;
  }

  /** Whether a cluster that runs at this level may use the feature. */
  public boolean isOnAt(int clusterLevel) {
    return clusterLevel >= level;
  }

  /** Whether the feature was on when a backup or a store of this level was written. */
  public boolean isInDataOf(int storedLevel) {
    return storedLevel >= level;
  }

  /** Why a request is refused while the feature is off. {@code what} is, say, "a revision". */
  public String refusal(String what) {
    return "%s needs format level %d. Upgrade every node, and run 'skerry upgrade --finalize'"
        .formatted(what, level);
  }
}
