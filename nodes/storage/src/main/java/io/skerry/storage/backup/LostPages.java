package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.series.retention.AuditLog;
import java.io.IOException;
import java.util.List;

/**
 * The audit pages of which a backup has found no sound copy. A store of backups keeps an empty
 * object for each, since its copies of pages from before 0.8.0 may be outside the chain.
 */
final class LostPages {
  private static final String PREFIX = "backup/lost/";

  private LostPages() {}

  static void note(ObjectStore backups, String page) throws IOException {
    backups.put(PREFIX + page, Slice.EMPTY);
  }

  static List<String> notedIn(ObjectStore backups) throws IOException {
    return backups.list(PREFIX).stream()
        .map(key -> key.substring(PREFIX.length()))
        .filter(AuditLog::isPage)
        .toList();
  }
}
