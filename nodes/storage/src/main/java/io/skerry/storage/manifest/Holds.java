package io.skerry.storage.manifest;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A <i>hold</i> is an empty object by which a backup asks that nothing of one region be deleted.
 * Storage nodes list the holds before each deletion, so a manifest that is its region's newest
 * after the hold was stored keeps all its files. A hold is renewed by storing it under a new name.
 *
 * <p>An operator's purge overrules a hold at once, and a <i>firm</i> one after a {@link #LEASE}.
 */
public final class Holds {
  /** A node deletes a hold that it has seen for this long, so a dead backup holds nothing. */
  public static final Duration LEASE = Duration.ofMinutes(10);

  /** In place of a region's id, for a hold on every region. 0.9.0 holds nothing for it. */
  public static final int ALL_REGIONS = 999_999_999;

  private static final String FIRM = "-firm";
  private static final String PREFIX = "cluster/holds/";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "[0-9]{1,9}-[0-9]+-[0-9]+(?:" + FIRM + ")?");

  private Holds() {}

  /**
   * Names a hold.
   *
   * @param holder tells backups apart
   */
  public static String key(int region, long holder, long serial) {
    return PREFIX + region + "-" + holder + "-" + serial;
  }

  public static String firm(String hold) {
    return hold + FIRM;
  }

  public static boolean isFirm(String hold) {
    return hold.endsWith(FIRM);
  }

  /** Blocks. */
  public static List<String> list(ObjectStore store) throws IOException {
    return store.list(PREFIX).stream().filter(KEY.asMatchPredicate()).toList();
  }

  /** The folders that a hold covers: its region's, and those of the ancestors' shared files. */
  public static List<String> folders(String hold, RegionLayout layout) {
    int region = Integer.parseInt(hold.substring(PREFIX.length(), hold.indexOf('-')));
    if (region == ALL_REGIONS) {
      return List.of(ManifestKey.PREFIX, "regions/");
    }
    // A node that has not heard of a region deletes nothing that the region could list.
    return region >= layout.idLimit()
        ? List.of()
        : Stream.concat(
                Stream.of(ManifestKey.regionPrefix(layout.cluster(), region)),
                layout.lineage(region).mapToObj(ObjectKeys::prefix))
            .toList();
  }
}
