package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Name;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
    long keyCount;
  }

  /** Receives a string that has a label, and the span of the label's value in its bytes. */
  @FunctionalInterface
  private interface Visitor {
    void visit(int number, byte[] bytes, long value, boolean valueIsNew);
  }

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

  /**
   * The keys that all label matchers accept, ascending. The narrowest matcher that lists its values
   * gives the candidates, or else one that needs its label present, and the rest are tested on
   * each.
   */
  int[] select(Selection selection, ScanGuard guard) {
    Hits narrowest = null;
    Matcher needsLabel = null;
    int labelMatchers = 0;
    for (Matcher matcher : selection.matchers()) {
      if (!matcher.onMetricName()) {
        List<String> values = matcher.requiredValues();
        Hits hits = values == null ? null : lookUp(matcher, values);
        if (hits != null && hits.keyCount == 0) {
          return new int[0];
        } else if (hits != null && (narrowest == null || hits.keyCount < narrowest.keyCount)) {
          narrowest = hits;
        } else if (hits == null && !matcher.matchesEmpty()) {
          needsLabel = matcher;
        }
        labelMatchers += hits != null && hits.keyCount == keys.count() ? 0 : 1;
      }
    }
    if (needsLabel != null && (narrowest == null || narrowest.keyCount > keys.count() / 2)) {
      narrowest = test(needsLabel, guard);
      labelMatchers -= narrowest.keyCount == keys.count() ? 1 : 0;
    }
    int[] candidates = list(narrowest);
    boolean settled = labelMatchers == (candidates.length < keys.count() ? 1 : 0);
    return settled ? candidates : filter(candidates, selection, guard);
  }

  private Hits lookUp(Matcher matcher, List<String> values) {
    Hits hits = new Hits();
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

  /** Tests each distinct value of the matcher's label. */
  private Hits test(Matcher matcher, ScanGuard guard) {
    Hits hits = new Hits();
    Name name = name(matcher.nameBytes());
    if (name != null) {
      boolean[] accepted = {false};
      for (StringCursor table : tablesOf(name)) {
        forEach(
            table,
            name,
            guard,
            (number, bytes, value, valueIsNew) -> {
              int start = LabelKeys.start(value);
              if (valueIsNew) {
                accepted[0] = matcher.matches(bytes, start, LabelKeys.end(value) - start);
              }
              if (accepted[0] && table == keys) {
                addRange(hits, number, number + 1);
              } else if (accepted[0]) {
                addTerm(hits, number);
              }
            });
      }
    }
    return hits;
  }

  void values(byte[] nameBytes, Consumer<String> values) {
    Name name = name(nameBytes);
    if (name != null) {
      for (StringCursor table : tablesOf(name)) {
        forEach(
            table,
            name,
            ScanGuard.NONE,
            (_, bytes, value, valueIsNew) -> {
              if (valueIsNew) {
                values.accept(LabelKeys.text(bytes, value));
              }
            });
      }
    }
  }

  private List<StringCursor> tablesOf(Name name) {
    return name.leading() && name.inner()
        ? List.of(keys, terms)
        : List.of(name.leading() ? keys : terms);
  }

  /** Visits the table's strings that start with this name. */
  private static void forEach(StringCursor table, Name name, ScanGuard guard, Visitor visitor) {
    ByteWriter sized = new ByteWriter();
    sized.writeSized(name.text());
    Slice prefix = sized.slice();
    ByteWriter previous = new ByteWriter();
    for (int number = table.firstFrom(prefix); table.startsWith(number, prefix); number++) {
      table.checkLabels();
      long value = LabelKeys.spanAt(table.bytes(), prefix.length());
      int end = LabelKeys.end(value);
      boolean valueIsNew =
          !Arrays.equals(table.bytes(), 0, end, previous.array(), 0, previous.size());
      if (valueIsNew) {
        previous.reset();
        previous.write(table.bytes(), 0, end);
      }
      visitor.visit(number, table.bytes(), value, valueIsNew);
      if ((number & 1023) == 1023) {
        guard.check();
      }
    }
  }

  private @Nullable Name name(byte[] wanted) {
    for (Name name : names) {
      Slice text = name.text();
      if (Arrays.equals(text.array(), text.offset(), text.end(), wanted, 0, wanted.length)) {
        return name;
      }
    }
    return null;
  }

  private static void addRange(Hits hits, int first, int end) {
    hits.ranges.add(first);
    hits.ranges.add(end);
    hits.keyCount += Math.max(0, end - first);
  }

  private void addTerm(Hits hits, int term) {
    hits.terms.add(term);
    hits.keyCount += postings.count(term);
  }

  /** The keys of the hits, ascending. Null stands for all keys. */
  private int[] list(@Nullable Hits hits) {
    if (hits == null || hits.keyCount == keys.count()) {
      int[] all = new int[keys.count()];
      Arrays.setAll(all, key -> key);
      return all;
    } else if (hits.keyCount > keys.count()) {
      throw new MalformedException("a label has more keys than the file");
    }
    IntList found = new IntList();
    for (int at = 0; at < hits.ranges.size(); at += 2) {
      for (int key = hits.ranges.get(at); key < hits.ranges.get(at + 1); key++) {
        found.add(key);
      }
    }
    for (int at = 0; at < hits.terms.size(); at++) {
      postings.addKeys(hits.terms.get(at), found);
    }
    int[] sorted = found.toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private int[] filter(int[] candidates, Selection selection, ScanGuard guard) {
    int kept = 0;
    for (int at = 0; at < candidates.length; at++) {
      StringCursor key = key(candidates[at]);
      if (selection.matchesKey(key.bytes(), 0, key.length())) {
        candidates[kept++] = candidates[at];
      }
      if ((at & 1023) == 1023) {
        guard.check();
      }
    }
    return Arrays.copyOf(candidates, kept);
  }
}
