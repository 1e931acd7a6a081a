package io.skerry.series.retention;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.series.retention.AuditLog.Page;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Brings the audit's pages from before 0.8.0 into its chain.
 *
 * <p>The settings name the last page, and each page names the one before, so that a restore notices
 * a lost one. Earlier releases named none. Their pages are linked in place, under their old keys,
 * and the chain's oldest page is pointed at them last. So {@code A B C←D←settings} becomes {@code
 * A←B←C←D←settings}. A run that dies leaves the chain as it was, and the next makes the same links.
 */
public final class AuditChain {
  private static final Comparator<Map.Entry<String, Page>> OLDEST_FIRST =
      Comparator.comparing(page -> page.getValue().lines().getLast(), AuditLog.OLDEST_FIRST);

  private AuditChain() {}

  /** Blocks. The controller may store pages meanwhile. */
  public static void linkOldPages(ObjectStore store) throws IOException {
    boolean linked;
    do {
      linked = tryToLink(store);
    } while (!linked);
  }

  /** Returns false if the chain has got its first page meanwhile, which can happen only once. */
  private static boolean tryToLink(ObjectStore store) throws IOException {
    // Listed before the settings are read, so a page that is newer than those follows one of
    // theirs.
    List<String> keys = AuditLog.pages(store);
    Set<String> chain = new HashSet<>();
    String oldest = "";
    Page recent = SettingsStore.load(store).get(AuditLog.RECENT);
    Page first = recent;
    while (!first.previous().isEmpty()) {
      oldest = first.previous();
      if (!chain.add(oldest)) {
        return true;
      }
      try {
        first = AuditLog.pageAt(store, oldest);
      } catch (NoSuchFileException | MalformedException _) {
        // Any restore that needs an older page stops for this one.
        return true;
      }
    }
    String last = "";
    for (Map.Entry<String, Page> loose : besides(chain, recent, keys, store)) {
      link(store, loose.getKey(), loose.getValue(), last);
      last = loose.getKey();
    }
    if (oldest.isEmpty()) {
      return last.isEmpty() || nameInSettings(store, last);
    }
    link(store, oldest, first, last);
    return true;
  }

  /**
   * The sound pages outside the chain, oldest first, but for those that the controller is adding.
   */
  private static List<Map.Entry<String, Page>> besides(
      Set<String> chain, Page recent, List<String> keys, ObjectStore store) throws IOException {
    Map<String, Page> pages = new TreeMap<>();
    for (String key : keys) {
      try {
        if (!chain.contains(key)) {
          pages.put(key, AuditLog.pageAt(store, key));
        }
      } catch (MalformedException _) {
        // A restore finds it damaged.
      }
    }
    return pages.entrySet().stream()
        .filter(page -> !chain.contains(page.getValue().previous()))
        .filter(page -> !recent.lines().containsAll(page.getValue().lines()))
        .sorted(OLDEST_FIRST)
        .toList();
  }

  private static void link(ObjectStore store, String key, Page page, String previous)
      throws IOException {
    if (!page.previous().equals(previous)) {
      // The controller may have masked it since it was read.
      AuditLog.replace(store, key, page.withPatternsMasked().after(previous));
    }
  }

  private static boolean nameInSettings(ObjectStore store, String last) throws IOException {
    return SettingsStore.update(
            store,
            settings -> {
              Page recent = settings.get(AuditLog.RECENT);
              return recent.previous().isEmpty()
                  ? settings.with(AuditLog.RECENT, recent.after(last))
                  : settings;
            })
        .get(AuditLog.RECENT)
        .previous()
        .equals(last);
  }
}
