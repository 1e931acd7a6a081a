package io.skerry.series.retention;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Setting;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.codec.Codec;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A cluster's {@link AuditLine}s. A line is born in the settings, in the same version as its
 * delete, and the controller later moves many at a time into an object. That changes only to have
 * its {@linkplain #maskPatterns patterns masked}, or to join the {@link AuditChain}. A purge that
 * an operator asked for is answered only after that move. Calls block.
 */
public final class AuditLog {
  public static final String PREFIX = "cluster/audit/";

  /** Has each page with request keys again, since a delete that is forgotten can run twice. */
  private static final String COPIES = "cluster/audit-copies/";

  /**
   * Some lines, oldest first.
   *
   * @param previous the key of the page that was stored before, by which its loss shows, or empty
   */
  @Since(2)
  public record Page(List<AuditLine> lines, @Since(5) String previous) {
    public static final Page EMPTY = new Page(List.of());

    public Page(List<AuditLine> lines) {
      this(lines, "");
    }

    public Page withLines(List<AuditLine> others) {
      return new Page(others, previous);
    }

    /** These lines, as they follow the page with a key. */
    public Page after(String key) {
      return new Page(lines, key);
    }

    public Page withPatternsMasked() {
      return withLines(lines.stream().map(AuditLine::withPatternsMasked).toList());
    }
  }

  /** The lines that may be in no object yet. */
  public static final Setting<Page> RECENT = Setting.of("audit", Page.class, Page.EMPTY);

  /**
   * The cluster in which the patterns of all lines have been masked. A restored cluster is another,
   * and may have been given pages that have them in clear.
   */
  public static final Setting<String> MASKED_IN = Setting.of("audit-masked-in", String.class, "");

  /** The keys of earlier clusters' pages that a restore could not hand on. */
  @Since(5)
  public record Gaps(List<String> pages) {}

  public static final Setting<Gaps> GAPS =
      Setting.of("audit-gaps", Gaps.class, new Gaps(List.of()));

  private static final int PAGES_PER_READ = 64;
  private static final int FULL_PAGE_BYTES = 1 << 20;

  private static final Pattern KEY = Pattern.compile(PREFIX + "[0-9a-f]{16}-[0-9a-f]{8}");

  private static final StoredFormat<Page> FORMAT = StoredFormat.of("skerry-audit", 1, Page.class);

  public static final Comparator<AuditLine> OLDEST_FIRST =
      Comparator.comparingLong(AuditLine::id)
          .thenComparing(AuditLine::isPurge)
          .thenComparingLong(AuditLine::askedAtMillis);

  private AuditLog() {}

  /** Returns its key. That depends on the content, so a late or repeated write replaces nothing. */
  public static String store(ObjectStore store, Page page) throws IOException {
    Slice bytes = FORMAT.encode(page);
    int checksum = Bytes.crc32c(bytes.array(), bytes.offset(), bytes.length() - Integer.BYTES);
    String key = "%s-%08x".formatted(keyOf(page.lines.getLast().id()), checksum);
    put(store, key, page, bytes);
    return key;
  }

  /** The copy comes first, since whoever finds the page as it should be does no more. */
  private static void put(ObjectStore store, String key, Page page, Slice bytes)
      throws IOException {
    if (page.lines.stream().anyMatch(line -> !line.requestKeys().isEmpty())) {
      store.put(copyOf(key), bytes);
    }
    store.put(key, bytes);
  }

  private static String copyOf(String page) {
    return COPIES + page.substring(PREFIX.length());
  }

  /** The {@link #pages}, and those of which only the copy is left. */
  public static List<String> pagesOrCopies(ObjectStore store) throws IOException {
    Stream<String> copied =
        store.list(COPIES).stream().map(copy -> PREFIX + copy.substring(COPIES.length()));
    return Stream.concat(pages(store).stream(), copied.filter(AuditLog::isPage))
        .distinct()
        .toList();
  }

  /** A page as it is stored, or else its copy. Empty if neither is sound. */
  public static Optional<byte[]> soundBytes(ObjectStore store, String page) throws IOException {
    Optional<byte[]> first = store.get(page).filter(AuditLog::isSound);
    return first.isPresent() ? first : store.get(copyOf(page)).filter(AuditLog::isSound);
  }

  /** Those of some pages that are sound, or have a sound copy, by their keys. */
  public static Map<String, Page> soundPagesOrCopies(ObjectStore store, List<String> keys)
      throws IOException {
    Map<String, Page> pages = soundPages(store, keys);
    for (String key : keys) {
      if (!pages.containsKey(key)) {
        soundPages(store, List.of(copyOf(key))).values().forEach(copy -> pages.put(key, copy));
      }
    }
    return pages;
  }

  /** Stores a whole audit, oldest first. Returns the key of its last page, or empty. */
  public static String storeInPages(ObjectStore store, List<AuditLine> lines) throws IOException {
    String key = "";
    for (int from = 0, to = 0; from < lines.size(); from = to) {
      for (long bytes = 0; to < lines.size() && bytes < FULL_PAGE_BYTES; to++) {
        bytes += Codec.of(AuditLine.class).encode(lines.get(to)).length;
      }
      key = store(store, new Page(lines.subList(from, to)).after(key));
    }
    return key;
  }

  /**
   * Hides the patterns that an earlier format level left in clear. Each page keeps its key, by
   * which readers and backups know it, and selects what it did. A damaged one stays as it is.
   */
  public static void maskPatterns(ObjectStore store) throws IOException {
    List<String> keys = pages(store);
    for (int from = 0; from < keys.size(); from += PAGES_PER_READ) {
      List<String> some = keys.subList(from, Math.min(keys.size(), from + PAGES_PER_READ));
      for (Map.Entry<String, Page> page : soundPages(store, some).entrySet()) {
        Page masked = page.getValue().withPatternsMasked();
        if (!masked.equals(page.getValue())) {
          replace(store, page.getKey(), masked);
        }
      }
    }
  }

  /** Those of some pages that are neither missing nor damaged, by their keys and in their order. */
  private static Map<String, Page> soundPages(ObjectStore store, List<String> keys)
      throws IOException {
    Map<String, byte[]> found = store.getAll(keys);
    Map<String, Page> pages = new LinkedHashMap<>();
    for (String key : keys) {
      byte[] bytes = found.get(key);
      if (bytes != null && isSound(bytes)) {
        pages.put(key, FORMAT.decode(bytes));
      }
    }
    return pages;
  }

  static void replace(ObjectStore store, String key, Page page) throws IOException {
    put(store, key, page, FORMAT.encode(page));
  }

  /** Takes lines one at a time. */
  public interface Sink {
    void accept(AuditLine line) throws IOException;
  }

  /** The lines whose id is at least {@code fromId}, oldest first. */
  public static List<AuditLine> load(ObjectStore store, long fromId) throws IOException {
    List<AuditLine> lines = new ArrayList<>();
    readFrom(store, fromId, lines::add);
    return lines.reversed();
  }

  /** The same, newest first. It holds about one page at a time. */
  public static void readFrom(ObjectStore store, long fromId, Sink sink) throws IOException {
    // The settings come first, since a line leaves them only once it is in an object.
    List<AuditLine> held = SettingsStore.load(store).get(RECENT).lines;
    for (String key : pages(store).reversed()) {
      if (lastIdOf(key) >= fromId) {
        held = giveAfter(lastIdOf(key), held, sink);
        held = Stream.concat(pageAt(store, key).lines.stream(), held.stream()).toList();
      }
    }
    var _ = giveAfter(fromId - 1, held, sink);
  }

  /** Gives each line with a higher id once, newest first, and returns the others. */
  private static List<AuditLine> giveAfter(long id, List<AuditLine> lines, Sink sink)
      throws IOException {
    Set<AuditLine> seen = new HashSet<>();
    List<AuditLine> rest = new ArrayList<>(lines);
    rest.removeIf(line -> !seen.add(line.withPatternsMasked()));
    rest.sort(OLDEST_FIRST);
    while (!rest.isEmpty() && rest.getLast().id() > id) {
      sink.accept(rest.removeLast());
    }
    return rest;
  }

  /**
   * Gives the lines of what was asked for from a time on, newest first. A purge has the id of the
   * delete before it, however old that is, so the last pages from before that time count too.
   */
  public static void readSince(ObjectStore store, long millis, Sink sink) throws IOException {
    long fromId =
        pages(store).stream()
            .mapToLong(AuditLog::lastIdOf)
            .filter(id -> id < millis)
            .max()
            .orElse(0);
    readFrom(
        store,
        fromId,
        line -> {
          if (Math.max(line.id(), line.askedAtMillis()) >= millis) {
            sink.accept(line);
          }
        });
  }

  /** The keys of the stored pages, oldest first, and of no stray file. */
  public static List<String> pages(ObjectStore store) throws IOException {
    return store.list(PREFIX).stream().filter(AuditLog::isPage).toList();
  }

  public static boolean isPage(String key) {
    return KEY.matcher(key).matches();
  }

  /** Throws {@link MalformedException}, which names the page, if it is damaged. */
  public static Page pageAt(ObjectStore store, String page) throws IOException {
    try {
      return FORMAT.decode(store.get(page).orElseThrow(() -> new NoSuchFileException(page)));
    } catch (MalformedException damage) {
      throw new MalformedException(page + ": " + damage.getMessage());
    }
  }

  public static boolean isSound(byte[] page) {
    try {
      FORMAT.decode(page);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /** The deletes that came before an operator last asked for a purge, oldest first. */
  public static List<AuditLine> erasures(ObjectStore store) throws IOException {
    return erasuresAmong(load(store, 0));
  }

  /** The same, in the order given. */
  public static List<AuditLine> erasuresAmong(List<AuditLine> all) {
    long through = all.stream().filter(AuditLine::isPurge).mapToLong(AuditLine::id).max().orElse(0);
    return all.stream().filter(line -> !line.isPurge() && line.id() <= through).toList();
  }

  /** The id of the last line of the page with this key. */
  public static long lastIdOf(String page) {
    return Long.parseUnsignedLong(page, PREFIX.length(), page.lastIndexOf('-'), 16);
  }

  private static String keyOf(long lastId) {
    return String.format(Locale.ROOT, "%s%016x", PREFIX, lastId);
  }
}
