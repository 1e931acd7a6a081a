package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Name;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelKeys;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's access to a file's keys and label index, read in place from the pages. A
 * <em>term</em> is a label as it stands in a key. The file has a sorted table of keys, a sorted
 * table of terms, and the keys of each term. A key's first label is left out of the terms, since
 * the sorted keys already index it.
 */
final class KeyIndex {
  /** Keys that a matcher accepts: (first, end) pairs of keys, and terms. */
  private static final class Hits {
    final IntList ranges = new IntList();
    final IntList terms = new IntList();
    final Matcher matcher;
    long keyCount;

    Hits(Matcher matcher) {
      this.matcher = matcher;
    }
  }

  /**
   * Receives a string that has a label, and the span of the label's value in its bytes. Returns
   * false to skip the higher values of that length.
   */
  @FunctionalInterface
  private interface Visitor {
    boolean visit(int number, byte[] bytes, long value, boolean valueIsNew);
  }

  /** A mark is a label with no name. */
  private static final Matcher MARKED = new Matcher(Matcher.Type.NOT_EQUAL, "", "");

  /** So few candidates are not worth narrowing by metric. */
  private static final int FEW_KEYS = 64;

  /** Listing this many keys from postings costs as much as reading one. */
  private static final int POSTINGS_PER_KEY = 16;

  /** Searching for one key costs as much as reading this many in turn. */
  private static final int KEYS_PER_SEARCH = 16;

  private static final int UNTESTED_PER_TESTED = 2;

  private static final int KEYS_PER_REPORT = 256;

  private final List<Name> names;
  private final StringCursor keys;
  private final StringCursor terms;
  private final PostingsCursor postings;

  KeyIndex(FileIndex index, PageSource pages) {
    StoredIndex.Keys stored = index.keys();
    names = stored.names();
    keys = new StringCursor(stored.keys(), new PageReader(index, pages));
    terms = new StringCursor(stored.terms(), new PageReader(index, pages));
    postings = new PostingsCursor(stored.postings(), keys.count(), new PageReader(index, pages));
  }

  /** A cursor at a key, until the next call of any method. */
  StringCursor key(int key) {
    keys.moveTo(key);
    keys.checkLabels();
    return keys;
  }

  /** Only its bytes, for a reader that does not walk its labels. */
  Slice uncheckedKey(int key) {
    keys.moveTo(key);
    return new Slice(keys.bytes(), 0, keys.length());
  }

  /**
   * The keys that all label matchers accept, ascending, or null for all the file's keys. The
   * candidates come from the narrowest matcher that lists its values, or from the selected metrics,
   * or else from a matcher that needs its label present. The rest are tested on each.
   */
  int @Nullable [] select(Selection selection, MetricKeys metricKeys, ScanGuard guard) {
    Hits narrowest = null;
    Matcher needsLabel = null;
    int labelMatchers = 0;
    for (Matcher matcher : selection.matchers()) {
      if (!matcher.onMetricName()) {
        List<String> values = matcher.requiredValues();
        guard.admitKeys(values == null ? 0 : values.size());
        Hits hits = values == null ? null : lookUp(matcher, values);
        if (hits != null && hits.keyCount == 0) {
          return new int[0];
        } else if (hits != null && (narrowest == null || hits.keyCount < narrowest.keyCount)) {
          narrowest = hits;
        } else if (hits == null && !matcher.matchesEmpty() && !matcher.onReplica()) {
          needsLabel = matcher;
        }
        labelMatchers += hits != null && hits.keyCount == keys.count() ? 0 : 1;
      }
    }
    long bound = narrowest == null ? keys.count() : narrowest.keyCount;
    // The metrics' keys would each be read and tested, where one matcher's hits need no test.
    long worthwhile = narrowest != null && labelMatchers == 1 ? bound / UNTESTED_PER_TESTED : bound;
    int[] ofMetrics =
        narrowest == null || bound > FEW_KEYS ? metricKeys.ifFewerThan(worthwhile) : null;
    if (ofMetrics != null) {
      return labelMatchers == 0 ? ofMetrics : filter(ofMetrics, null, selection, guard);
    }
    if (needsLabel != null && (narrowest == null || narrowest.keyCount > keys.count() / 2)) {
      narrowest = test(needsLabel, guard);
      labelMatchers -= narrowest.keyCount == keys.count() ? 1 : 0;
    }
    if (narrowest == null || narrowest.keyCount == keys.count()) {
      return labelMatchers == 0 ? null : filter(all(guard), null, selection, guard);
    }
    int[] candidates = list(narrowest, guard);
    return labelMatchers == 1
        ? candidates
        : filter(candidates, narrowest.matcher, selection, guard);
  }

  private Hits lookUp(Matcher matcher, List<String> values) {
    Hits hits = new Hits(matcher);
    Name name = name(matcher.nameBytes());
    ByteWriter term = new ByteWriter();
    for (int at = 0; name != null && at < values.size(); at++) {
      term.reset();
      term.writeSized(name.text());
      term.writeSized(Slice.of(values.get(at).getBytes(UTF_8)));
      Slice prefix = term.slice();
      int first = name.leading() ? keys.firstFrom(prefix) : keys.count();
      if (keys.startsWith(first, prefix)) {
        addRange(
            hits, first, keys.startsWith(first + 1, prefix) ? keys.firstAfter(prefix) : first + 1);
      }
      int found = name.inner() ? terms.firstFrom(prefix) : terms.count();
      if (terms.startsWith(found, prefix)) {
        addTerm(hits, found);
      }
    }
    return hits;
  }

  /**
   * Tests each value of the matcher's label. If it accepts a missing label, the hits are the keys
   * that it rejects.
   */
  private Hits test(Matcher matcher, ScanGuard guard) {
    Hits hits = new Hits(matcher);
    Name name = name(matcher.nameBytes());
    if (name != null) {
      Reservation memory = new Reservation(guard);
      boolean[] accepted = {false};
      boolean inverts = matcher.matchesEmpty();
      for (StringCursor table : tablesOf(name)) {
        forEach(
            table,
            name,
            guard,
            (number, bytes, value, valueIsNew) -> {
              int start = LabelKeys.start(value);
              if (valueIsNew) {
                accepted[0] =
                    matcher.matches(bytes, start, LabelKeys.end(value) - start) != inverts;
              }
              memory.growTo(IntList.heapBytesToHold(hits.ranges.size() + hits.terms.size() + 2L));
              if (accepted[0] && table == keys) {
                addRange(hits, number, number + 1);
              } else if (accepted[0]) {
                addTerm(hits, number);
              }
              return true;
            });
      }
    }
    return hits;
  }

  /** The keys that have a mark, ascending. */
  int[] marked(ScanGuard guard) {
    return list(test(MARKED, guard), guard);
  }

  /** The numbers of those of some keys that the file has. */
  BitSet numbersOf(ByteKeyTable set, ScanGuard guard) {
    BitSet numbers = new BitSet();
    if ((long) KEYS_PER_SEARCH * set.size() > keys.count()) {
      guard.admitKeys(keys.count() / POSTINGS_PER_KEY);
      for (int number = 0; number < keys.count(); number++) {
        keys.moveTo(number);
        numbers.set(number, set.find(keys.bytes(), 0, keys.length()) >= 0);
      }
      return numbers;
    }
    guard.admitKeys(set.size());
    for (int member = 0; member < set.size(); member++) {
      Slice key = new Slice(set.arena(), set.start(member), set.end(member) - set.start(member));
      int number = keys.firstFrom(key);
      if (keys.startsWith(number, key) && key(number).length() == key.length()) {
        numbers.set(number);
      }
    }
    return numbers;
  }

  /** False if no key has a replica's mark, which is a label with no name. */
  boolean mayHaveCopies() {
    return name(new byte[0]) != null;
  }

  void names(ScanGuard guard, LabelSink sink) {
    names.forEach(name -> sink.accept(name.text()));
    if (names.isEmpty()) {
      findNames(keys, guard, sink);
      findNames(terms, guard, sink);
    }
  }

  /** Reports the names that a table's strings start with. */
  private static void findNames(StringCursor table, ScanGuard guard, LabelSink sink) {
    for (int number = 0; number < table.count(); number++) {
      table.moveTo(number);
      table.checkLabels();
      if (table.length() > 0) {
        long name = LabelKeys.spanAt(table.bytes(), 0);
        sink.accept(table.bytes(), LabelKeys.start(name), LabelKeys.end(name));
      }
      guard.check();
    }
  }

  void values(byte[] nameBytes, ScanGuard guard, LabelSink values) {
    Name name = name(nameBytes);
    if (name != null) {
      for (StringCursor table : tablesOf(name)) {
        forEach(
            table,
            name,
            guard,
            (_, bytes, value, valueIsNew) ->
                !valueIsNew || values.accept(bytes, LabelKeys.start(value), LabelKeys.end(value)));
      }
    }
  }

  private List<StringCursor> tablesOf(Name name) {
    return name.leading() && name.inner()
        ? List.of(keys, terms)
        : List.of(name.leading() ? keys : terms);
  }

  /** Visits the table's strings that start with this name. Values of one length are together. */
  private static void forEach(StringCursor table, Name name, ScanGuard guard, Visitor visitor) {
    Slice prefix = prefixOf(name);
    ByteWriter previous = new ByteWriter();
    int visited = 0;
    for (int number = table.firstFrom(prefix); table.startsWith(number, prefix); ) {
      table.checkLabels();
      long value = LabelKeys.spanAt(table.bytes(), prefix.length());
      int end = LabelKeys.end(value);
      boolean valueIsNew =
          !Arrays.equals(table.bytes(), 0, end, previous.array(), 0, previous.size());
      if (valueIsNew) {
        previous.reset();
        previous.write(table.bytes(), 0, end);
      }
      if (visitor.visit(number, table.bytes(), value, valueIsNew)) {
        number++;
      } else {
        Slice sameLength = new Slice(previous.array(), 0, LabelKeys.start(value));
        number = Math.max(number + 1, table.firstAfter(sameLength));
      }
      if (++visited % KEYS_PER_REPORT == 0) {
        guard.admitKeys(KEYS_PER_REPORT);
      }
    }
  }

  private static Slice prefixOf(Name name) {
    ByteWriter sized = new ByteWriter();
    sized.writeSized(name.text());
    return sized.slice();
  }

  private @Nullable Name name(byte[] wanted) {
    if (names.isEmpty()) {
      return new Name(Slice.of(wanted), true, true);
    }
    for (Name name : names) {
      Slice text = name.text();
      if (Arrays.equals(text.array(), text.offset(), text.end(), wanted, 0, wanted.length)) {
        return name;
      }
    }
    return null;
  }

  private static void addRange(Hits hits, int first, int end) {
    int last = hits.ranges.size() - 1;
    if (last > 0 && hits.ranges.get(last) == first) {
      hits.ranges.set(last, end);
    } else {
      hits.ranges.add(first);
      hits.ranges.add(end);
    }
    hits.keyCount += Math.max(0, end - first);
  }

  private void addTerm(Hits hits, int term) {
    hits.terms.add(term);
    hits.keyCount += postings.count(term);
  }

  private int[] all(ScanGuard guard) {
    guard.reserve((long) Integer.BYTES * keys.count());
    int[] all = new int[keys.count()];
    Arrays.setAll(all, key -> key);
    return all;
  }

  /** The keys of the hits, ascending. */
  private int[] list(Hits hits, ScanGuard guard) {
    int[] found = listUnsorted(hits, guard);
    if (hits.ranges.size() / 2 + hits.terms.size() > 1) {
      Arrays.sort(found);
    }
    return found;
  }

  private int[] listUnsorted(Hits hits, ScanGuard guard) {
    if (hits.keyCount > keys.count()) {
      throw new MalformedException("a label has more keys than the file");
    }
    long listBytes = IntList.heapBytesToHold(hits.keyCount);
    guard.reserve(listBytes + Integer.BYTES * hits.keyCount);

    IntList found = new IntList();
    found.clearFor((int) hits.keyCount);
    for (int at = 0; at < hits.ranges.size(); at += 2) {
      for (int key = hits.ranges.get(at); key < hits.ranges.get(at + 1); key++) {
        found.add(key);
      }
    }
    for (int at = 0; at < hits.terms.size(); at++) {
      postings.addKeys(hits.terms.get(at), found);
    }
    int[] all = found.toArray();
    guard.release(listBytes);
    return all;
  }

  /** The candidates that the matchers accept, of which one may be known to accept them all. */
  private int[] filter(
      int[] candidates, @Nullable Matcher known, Selection selection, ScanGuard guard) {
    int kept = candidates.length;
    List<Matcher> untested = new ArrayList<>();
    for (Matcher matcher : selection.matchers()) {
      if (!matcher.onMetricName() && !matcher.equals(known)) {
        Hits hits = ifCheaperThanKeys(matcher, kept, guard);
        if (hits == null) {
          untested.add(matcher);
        } else {
          kept = keepByPostings(candidates, kept, hits, guard);
        }
      }
    }
    if (!untested.isEmpty()) {
      kept = keepByKeys(candidates, kept, selection.withMatchers(untested), guard);
    }
    guard.reserve((long) Integer.BYTES * kept);
    int[] accepted = Arrays.copyOf(candidates, kept);
    guard.release((long) Integer.BYTES * candidates.length);
    return accepted;
  }

  /** A matcher's hits, or null unless they cost less to find than so many keys do to read. */
  private @Nullable Hits ifCheaperThanKeys(Matcher matcher, int keyCount, ScanGuard guard) {
    if (keyCount <= FEW_KEYS
        || (long) POSTINGS_PER_KEY * keyCount < keys.count()
        || matcher.onReplica()) {
      return null;
    }
    List<String> values = matcher.requiredValues();
    if (values != null) {
      return values.size() < keyCount / POSTINGS_PER_KEY ? lookUp(matcher, values) : null;
    }
    Name name = name(matcher.nameBytes());
    long strings = 0;
    if (name != null) {
      for (StringCursor table : tablesOf(name)) {
        strings += table.firstAfter(prefixOf(name)) - table.firstFrom(prefixOf(name));
      }
    }
    return strings < keyCount / UNTESTED_PER_TESTED ? test(matcher, guard) : null;
  }

  /** These two move those of the first candidates that pass to the front, and count them. */
  private int keepByPostings(int[] candidates, int count, Hits hits, ScanGuard guard) {
    guard.admitKeys(count / POSTINGS_PER_KEY);
    int[] listed = listUnsorted(hits, guard);
    guard.reserve(keys.count());
    boolean[] isHit = new boolean[keys.count()];
    for (int key : listed) {
      isHit[key] = true;
    }
    boolean rejectsHits = hits.matcher.matchesEmpty();
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (isHit[candidates[at]] != rejectsHits) {
        candidates[kept++] = candidates[at];
      }
    }
    guard.release((long) Integer.BYTES * listed.length + keys.count());
    return kept;
  }

  private int keepByKeys(int[] candidates, int count, Selection selection, ScanGuard guard) {
    int kept = 0;
    for (int at = 0; at < count; at++) {
      StringCursor key = key(candidates[at]);
      if (selection.matchesKey(key.bytes(), 0, key.length())) {
        candidates[kept++] = candidates[at];
      }
      if ((at + 1) % KEYS_PER_REPORT == 0) {
        guard.admitKeys(KEYS_PER_REPORT);
      }
    }
    return kept;
  }
}
