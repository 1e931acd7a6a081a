package io.skerry.storage.files;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The end of a region's purge. Its listed files are clean by now, but replaced files and manifests
 * may still hold what was deleted. It is complete once a listing of the store shows none of them.
 */
public final class PurgeSweep {
  private final Checkpointer region;
  private final Janitor janitor;
  private final long throughId;

  /** What the first listing showed to be garbage, and each since has too. */
  private @Nullable List<String> left;

  private boolean listing;

  public PurgeSweep(Checkpointer region, Janitor janitor, long throughId) {
    this.region = region;
    this.janitor = janitor;
    this.throughId = throughId;
  }

  public boolean isOutdated(long purgeThrough) {
    return region.closed() || purgeThrough != throughId;
  }

  /** Returns whether it is complete. */
  public boolean proceed(boolean hasten) {
    if (left != null && left.isEmpty()) {
      return true;
    } else if (left != null && left.stream().anyMatch(janitor::willDelete)) {
      if (hasten) {
        janitor.hasten(left);
      }
    } else if (!listing) {
      listing = true;
      janitor.sweepNow(region, this::onGarbage);
    }
    return false;
  }

  private void onGarbage(List<String> garbage) {
    listing = false;
    Set<String> earlier = new HashSet<>(left == null ? garbage : left);
    left = garbage.stream().filter(earlier::contains).toList();
  }
}
