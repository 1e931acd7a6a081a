package io.skerry.series.retention;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Orders a restore's writes and the deletes that are made beside it. Calls block.
 *
 * <p>Each write names the latest delete that its restore has heeded. Its gateway stores an empty
 * <i>sign</i>, and then refuses the write if the settings have a later delete. The controller
 * stores a delete, and then holds it back while there is a sign from before it. So one of the two
 * sees the other: either the delete covers the write, or the restore learns of the delete first.
 */
public final class RestoredWrites {
  /** The parameter of an import that names that delete. */
  public static final String PARAMETER = "deletes_through";

  /** No write is logged later than this after it was let in, so its sign may then be removed. */
  public static final Duration LIFE = Duration.ofSeconds(30);

  private static final String PREFIX = "cluster/restoring/";
  private static final Pattern SIGN = Pattern.compile(PREFIX + "[0-9]{1,18}-[0-9a-f]+");

  private RestoredWrites() {}

  public static String sign(long deletesThrough, long random) {
    return PREFIX + deletesThrough + "-" + Long.toHexString(random);
  }

  /** Stores a sign, and says whether its write may go ahead. */
  public static boolean begin(ObjectStore store, String sign) throws IOException {
    store.put(sign, Slice.EMPTY);
    return SettingsStore.load(store).get(Deletes.SETTING).lastId() <= deleteOf(sign);
  }

  /** The signs of the writes that may be under way, and that have not heeded a delete. */
  public static List<String> unawareOf(ObjectStore store, long id) throws IOException {
    return store.list(PREFIX).stream()
        .filter(key -> SIGN.matcher(key).matches() && deleteOf(key) < id)
        .toList();
  }

  private static long deleteOf(String sign) {
    return Long.parseLong(sign, PREFIX.length(), sign.indexOf('-'), 10);
  }
}
