package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.List;

/**
 * Selects a file's keys. The narrowest matcher that lists its values gives the candidates, and the
 * others filter them, testing each distinct value once.
 */
final class KeySelector {
  private static final int[] NONE = new int[0];
  private static final byte ACCEPTED = 1;
  private static final byte REJECTED = 2;

  private KeySelector() {}

  /** The keys that all label matchers accept, ascending. */
  static int[] select(KeyIndex index, Selection selection, ScanGuard guard) {
    List<Matcher> matchers = selection.matchers();
    int narrowest = -1;
    IntList narrowestTerms = new IntList();
    int fewest = Integer.MAX_VALUE;
    for (int position = 0; position < matchers.size(); position++) {
      Matcher matcher = matchers.get(position);
      List<String> values = matcher.onMetricName() ? null : matcher.requiredValues();
      if (values != null) {
        IntList terms = terms(index, matcher, values);
        int count = 0;
        for (int at = 0; at < terms.size(); at++) {
          count += index.postingCount(terms.get(at));
        }
        if (count == 0) {
          return NONE;
        } else if (count < fewest) {
          narrowest = position;
          narrowestTerms = terms;
          fewest = count;
        }
      }
    }
    int[] keys = narrowest < 0 ? allKeys(index) : union(index, narrowestTerms, fewest);
    for (int position = 0; position < matchers.size(); position++) {
      if (position != narrowest && !matchers.get(position).onMetricName()) {
        keys = filter(index, keys, matchers.get(position), guard);
      }
    }
    return keys;
  }

  private static IntList terms(KeyIndex index, Matcher matcher, List<String> values) {
    IntList terms = new IntList();
    int name = index.name(matcher.nameBytes());
    for (int at = 0; name >= 0 && at < values.size(); at++) {
      int term = index.term(name, values.get(at).getBytes(UTF_8));
      if (term >= 0) {
        terms.add(term);
      }
    }
    return terms;
  }

  private static int[] allKeys(KeyIndex index) {
    int[] keys = new int[index.keyCount()];
    Arrays.setAll(keys, key -> key);
    return keys;
  }

  private static int[] union(KeyIndex index, IntList terms, int count) {
    int[] keys = new int[count];
    int filled = 0;
    for (int at = 0; at < terms.size(); at++) {
      filled = index.copyPostings(terms.get(at), keys, filled);
    }
    if (terms.size() > 1) {
      Arrays.sort(keys);
    }
    return keys;
  }

  private static int[] filter(KeyIndex index, int[] keys, Matcher matcher, ScanGuard guard) {
    int name = index.name(matcher.nameBytes());
    boolean matchesAbsent = matcher.matchesEmpty();
    if (name < 0) {
      return matchesAbsent ? keys : NONE;
    }
    int first = index.firstTerm(name);
    int end = index.firstTerm(name + 1);
    byte[] verdicts = new byte[end - first <= 64L * keys.length ? end - first : 0];
    int kept = 0;
    for (int at = 0; at < keys.length; at++) {
      int term = index.termOfKey(keys[at], first, end);
      boolean accepted;
      if (term < 0) {
        accepted = matchesAbsent;
      } else if (verdicts.length == 0) {
        accepted = matches(index, term, matcher);
      } else {
        if (verdicts[term - first] == 0) {
          verdicts[term - first] = matches(index, term, matcher) ? ACCEPTED : REJECTED;
        }
        accepted = verdicts[term - first] == ACCEPTED;
      }
      if (accepted) {
        keys[kept++] = keys[at];
      }
      if ((at & 1023) == 1023) {
        guard.check();
      }
    }
    return kept == keys.length ? keys : Arrays.copyOf(keys, kept);
  }

  private static boolean matches(KeyIndex index, int term, Matcher matcher) {
    long span = index.value(term);
    int start = LabelKeys.start(span);
    return matcher.matches(index.termBytes(), start, LabelKeys.end(span) - start);
  }
}
