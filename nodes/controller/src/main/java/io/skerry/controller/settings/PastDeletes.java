package io.skerry.controller.settings;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.ObjectStore;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.AuditLog.Page;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the deletes that have had some {@linkplain AuditLine#requestKeys request keys}. The audit
 * is kept for good, so no delete is forgotten and none takes another's room.
 *
 * <p>The audit's pages fall into 64 groups by their names. Each group has a Bloom filter of its
 * keys, which is one bit of every word of an array. So a new key seldom needs a page, and a known
 * one needs only its group's. A crowded filter costs more reads, and never a wrong answer.
 *
 * <p>Calls block, and come one at a time.
 */
final class PastDeletes {
  private static final Logger LOG = LoggerFactory.getLogger(PastDeletes.class);

  private static final int WORDS_MIN = 1 << 10;
  private static final int WORDS_MAX = 1 << 20;
  private static final int KEYS_PER_WORD = 2;
  private static final int WORDS_PER_KEY = 6;
  private static final int KEYS_PER_USUAL_PAGE = 128;
  private static final int PAGES_PER_READ = 16;

  private final ObjectStore store;
  private long[] words = {};
  private long keys;

  /** The filters have this page and all before it. Null if they are yet to be filled. */
  private @Nullable String newest;

  PastDeletes(ObjectStore store) {
    this.store = store;
  }

  /**
   * For each of these keys that a delete has had, the id of the latest such delete.
   *
   * @param recent the lines in the settings, which name the page before them
   */
  Map<Long, Long> find(Set<Long> wanted, Page recent) throws IOException {
    Map<Long, Long> found = new HashMap<>();
    note(recent, wanted, found);
    Set<Long> left = new HashSet<>(wanted);
    left.removeAll(found.keySet());
    if (left.isEmpty()) {
      return found;
    }
    if (needsRefill() || !catchUp(recent.previous())) {
      refill(recent.previous());
    }
    long groups = left.stream().mapToLong(this::groupsWith).reduce(0, (a, b) -> a | b);
    if (groups != 0) {
      List<String> pages =
          AuditLog.pagesOrCopies(store).stream()
              .filter(name -> (groupOf(name) & groups) != 0)
              .toList();
      read(pages, (_, page) -> note(page, left, found));
    }
    return found;
  }

  private static void note(Page page, Set<Long> wanted, Map<Long, Long> found) {
    for (AuditLine line : page.lines()) {
      for (long key : line.requestKeys()) {
        if (wanted.contains(key)) {
          found.merge(key, line.id(), Math::max);
        }
      }
    }
  }

  /** Follows the chain back to the pages that it knows. False if it must start afresh. */
  private boolean catchUp(String last) throws IOException {
    String name = last;
    while (!name.equals(newest)) {
      if (name.isEmpty()) {
        return false;
      }
      try {
        Page page = AuditLog.pageAt(store, name);
        add(name, page);
        name = page.previous();
      } catch (NoSuchFileException | MalformedException _) {
        return false;
      }
    }
    newest = last;
    return true;
  }

  /** Whether the next look-up would read the whole audit. It does not block. */
  boolean needsRefill() {
    return newest == null
        || (words.length < WORDS_MAX && keys > (long) KEYS_PER_WORD * words.length);
  }

  /** Another, which has read the audit up to a page. This one may be used meanwhile. */
  PastDeletes refilled(String last) throws IOException {
    PastDeletes next = new PastDeletes(store);
    next.keys = keys;
    next.refill(last);
    return next;
  }

  private void refill(String last) throws IOException {
    newest = null;
    List<String> pages = AuditLog.pagesOrCopies(store);
    long expected = Math.max(2 * keys, (long) KEYS_PER_USUAL_PAGE * pages.size());
    words = new long[Math.clamp(Long.highestOneBit(expected), WORDS_MIN, WORDS_MAX)];
    keys = 0;
    read(pages, this::add);
    newest = last;
  }

  private void read(List<String> names, BiConsumer<String, Page> reader) throws IOException {
    for (int from = 0; from < names.size(); from += PAGES_PER_READ) {
      List<String> some = names.subList(from, Math.min(names.size(), from + PAGES_PER_READ));
      Map<String, Page> pages = AuditLog.soundPagesOrCopies(store, some);
      pages.forEach(reader);
      some.stream()
          .filter(name -> !pages.containsKey(name))
          .forEach(
              name ->
                  LOG.warn(
                      "{} is damaged and has no sound copy, so its deletes could run again", name));
    }
  }

  private void add(String name, Page page) {
    long group = groupOf(name);
    for (AuditLine line : page.lines()) {
      for (long key : line.requestKeys()) {
        placesOf(key).forEach(place -> words[place] |= group);
        keys++;
      }
    }
  }

  private long groupsWith(long key) {
    return placesOf(key).mapToLong(place -> words[place]).reduce(-1, (a, b) -> a & b);
  }

  /** A key is a hash but for its two lowest bits. */
  private IntStream placesOf(long key) {
    return IntStream.range(0, WORDS_PER_KEY)
        .map(each -> (int) ((key >>> 2) + each * (key >>> 32 | 1)) & (words.length - 1));
  }

  private static long groupOf(String page) {
    return 1L << (page.hashCode() & (Long.SIZE - 1));
  }
}
