package io.skerry.control.wire;

import io.skerry.base.codec.Tag;

/**
 * Where a storage node stands with one region.
 *
 * @param epoch as each {@link Phase} says; otherwise 0
 * @param pauseMicros when leading after a move, the time from the claim until taking writes
 * @param cause why an order was declined, or what keeps the region from opening or a leader from
 *     replaying
 * @param replaying whether a leader has yet to apply the entries of earlier epochs, or a follower
 *     that is catching up has the manifest
 * @param held whether a leader has been told not to
 */
@Tag(10)
public record RegionReport(
    int region,
    Phase phase,
    long epoch,
    long pauseMicros,
    String cause,
    boolean replaying,
    boolean held)
    implements Fact {

  /** The steps that the controller can see. */
  public enum Phase {
    /** The node has nothing of the region. */
    CLOSED,
    /** Loading or replaying before a claim, or before serving as a follower. */
    CATCHING_UP,
    /** A follower that has caught up once and serves reads. */
    FOLLOWING,
    /** Has won {@code epoch}, and has yet to load the manifest. It may take writes. */
    OPENING,
    /** Takes writes at {@code epoch}. */
    LEADING,
    /** Lost a claim or was fenced; {@code epoch} is the one that the log showed. */
    DEPOSED,
    /** Will not take over at {@code epoch}, the one in the order, as for lack of room. */
    DECLINED
  }

  public static RegionReport of(int region, Phase phase, long epoch) {
    return new RegionReport(region, phase, epoch, 0, "", false, false);
  }

  public static RegionReport leading(
      int region, long epoch, long pauseMicros, boolean replaying, boolean held) {
    return new RegionReport(region, Phase.LEADING, epoch, pauseMicros, "", replaying, held);
  }

  public static RegionReport declined(int region, long epoch, String cause) {
    return new RegionReport(region, Phase.DECLINED, epoch, 0, cause, false, false);
  }

  public static RegionReport damaged(int region, String cause) {
    return new RegionReport(region, Phase.CATCHING_UP, 0, 0, cause, false, false);
  }

  public static RegionReport awaitingStore(int region, long epoch, String cause) {
    return new RegionReport(region, Phase.OPENING, epoch, 0, cause, false, false);
  }

  /** Whether a leader only logs writes, since it cannot get its manifest. */
  public boolean awaitsStore() {
    return phase == Phase.OPENING && !cause.isEmpty();
  }

  public static RegionReport replayingAsFollower(int region) {
    return new RegionReport(region, Phase.CATCHING_UP, 0, 0, "", true, false);
  }

  /** Whether it is a follower's that has loaded a manifest, and so may lead without the store. */
  public boolean followsWithManifest() {
    return phase == Phase.FOLLOWING || (phase == Phase.CATCHING_UP && replaying);
  }

  public boolean showsDamage() {
    return phase == Phase.CATCHING_UP && !cause.isEmpty();
  }

  /** The same, for a leader whose replay waits for something that is lost. */
  public RegionReport stuckFor(String loss) {
    return new RegionReport(region, phase, epoch, pauseMicros, loss, replaying, held);
  }

  public boolean isStuck() {
    return phase == Phase.LEADING && !cause.isEmpty();
  }

  /** Whether the node believes that {@code epoch} is its own. */
  public boolean holdsEpoch() {
    return phase == Phase.OPENING || phase == Phase.LEADING;
  }

  @Override
  public int key() {
    return region;
  }

  @Override
  public boolean blank() {
    return phase == Phase.CLOSED;
  }
}
