package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import io.skerry.base.env.ObjectStore.OldVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What may be left of the deletes that are purged from the store's objects.
 *
 * @param wipedThrough no node's disk holds anything of these
 * @param goneThrough nor does the store keep an old version from before their purge
 * @param kept the deletes between the two, oldest first
 */
public record Traces(long wipedThrough, long goneThrough, List<Kept> kept) {
  public static final Traces NONE = new Traces(0, 0, List.of());
  public static final Setting<Traces> SETTING = Setting.of("traces", Traces.class, NONE);

  private static final int KEPT_MAX = 64;

  /**
   * Deletes that are gone once all that was deleted by some time is.
   *
   * @param deletedByMillis by the store's own clock
   */
  public record Kept(long throughId, long deletedByMillis) {}

  /** Takes in a look at the store that began after the deletes up to an id were wiped. */
  public Traces after(long wiped, Optional<OldVersions> found) {
    long nowWiped = Math.max(wiped, wipedThrough);
    if (found.isEmpty()) {
      return new Traces(nowWiped, nowWiped, List.of());
    }
    List<Kept> left = new ArrayList<>(kept);
    long gone = goneThrough;
    while (!left.isEmpty() && left.getFirst().deletedByMillis < found.get().firstDeletedMillis()) {
      gone = left.removeFirst().throughId;
    }
    if (nowWiped > wipedThrough) {
      if (left.size() == KEPT_MAX) {
        // Its deletes then wait for the same versions as the new ones.
        left.removeLast();
      }
      left.add(new Kept(nowWiped, found.get().lastDeletedMillis()));
    }
    return new Traces(nowWiped, gone, List.copyOf(left));
  }
}
