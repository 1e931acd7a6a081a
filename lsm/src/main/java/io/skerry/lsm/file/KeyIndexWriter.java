package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Name;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes what {@link KeyIndex} reads. */
final class KeyIndexWriter {
  private KeyIndexWriter() {}

  static StoredIndex.Keys write(PackedKeys sortedKeys, PageWriter pages) {
    ByteKeyTable distinct = new ByteKeyTable();
    PostingsWriter postings = new PostingsWriter();
    collectTerms(sortedKeys, distinct, postings);
    PackedKeys unsorted = PackedKeys.of(distinct);
    int[] order = unsorted.sortedOrder();
    PackedKeys terms = unsorted.inOrder(order);
    return new StoredIndex.Keys(
        names(sortedKeys, terms),
        StringTableWriter.write(sortedKeys, pages),
        StringTableWriter.write(terms, pages),
        postings.write(order, pages));
  }

  /** A label that the key before has in the same position only extends that range. */
  private static void collectTerms(PackedKeys keys, ByteKeyTable terms, PostingsWriter postings) {
    byte[] bytes = keys.bytes();
    int[] starts = keys.starts();
    IntList openRanges = new IntList();
    int previousSecond = 0;
    for (int key = 0; key < keys.size(); key++) {
      int end = starts[key + 1];
      int now = starts[key] == end ? end : LabelKeys.labelEnd(bytes, starts[key]);
      int old = previousSecond;
      previousSecond = now;
      for (int position = 0; now < end; position++) {
        int nowEnd = LabelKeys.labelEnd(bytes, now);
        int oldEnd = old < starts[key] ? LabelKeys.labelEnd(bytes, old) : old;
        if (position == openRanges.size()) {
          openRanges.add(0);
        }
        if (Arrays.equals(bytes, old, oldEnd, bytes, now, nowEnd)) {
          postings.extend(openRanges.get(position));
        } else {
          openRanges.set(position, postings.startRange(terms.intern(bytes, now, nowEnd), key));
        }
        old = oldEnd;
        now = nowEnd;
      }
    }
  }

  private static List<Name> names(PackedKeys keys, PackedKeys terms) {
    ByteKeyTable distinct = new ByteKeyTable();
    BitSet leading = firstNames(keys, distinct);
    BitSet inner = firstNames(terms, distinct);
    List<Name> names = new ArrayList<>();
    for (int name = 0; name < distinct.size(); name++) {
      Slice text =
          new Slice(
              distinct.arena(), distinct.start(name), distinct.end(name) - distinct.start(name));
      names.add(new Name(text, leading.get(name), inner.get(name)));
    }
    return names;
  }

  /** The numbers in {@code distinct} of the names that sorted strings start with. */
  private static BitSet firstNames(PackedKeys sorted, ByteKeyTable distinct) {
    BitSet found = new BitSet();
    byte[] bytes = sorted.bytes();
    int previousStart = 0;
    int previousEnd = 0;
    for (int number = 0; number < sorted.size(); number++) {
      int start = sorted.starts()[number];
      if (start < sorted.starts()[number + 1]) {
        long name = LabelKeys.spanAt(bytes, start);
        int end = LabelKeys.end(name);
        if (!Arrays.equals(bytes, previousStart, previousEnd, bytes, start, end)) {
          found.set(distinct.intern(bytes, LabelKeys.start(name), end));
          previousStart = start;
          previousEnd = end;
        }
      }
    }
    return found;
  }
}
