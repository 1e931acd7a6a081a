package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Name;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelKeys;
import io.skerry.series.RollupMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Writes what {@link KeyIndex} reads. It takes keys in ascending order and keeps them in their
 * stored form, which is several times smaller than the keys themselves.
 */
final class KeyIndexWriter {
  /** Label names that would take more heap than this are not listed in the index. */
  private static final int LISTED_NAMES_BYTES_MAX = 256 << 10;

  private final StringTableWriter keys = new StringTableWriter();
  private final ByteKeyTable terms = new ByteKeyTable();
  private final PostingsWriter postings = new PostingsWriter();
  private final Names names = new Names();

  /** For each position of a label in the last key, the range of postings that it belongs to. */
  private final IntList openRanges = new IntList();

  private long coarsestMillis;

  /** The resolution of the coarsest rollup among the keys, or zero. */
  long coarsestMillis() {
    return coarsestMillis;
  }

  int count() {
    return keys.count();
  }

  /** About the most heap that it takes, with what {@link #write} needs on top. */
  long heapBytes() {
    return 3 * keys.bytes()
        + 2 * terms.heapBytes()
        + postings.heapBytes()
        + names.distinct.heapBytes();
  }

  /** Adds the next key. A label that the key before has in the same position extends that range. */
  void add(byte[] bytes, int start, int end) {
    coarsestMillis = Math.max(coarsestMillis, RollupMark.resolutionOf(bytes, start, end - start));
    int rank = keys.count();
    keys.add(bytes, start, end);
    if (start < end && !keys.repeatsLabel(0)) {
      names.addFirstOf(bytes, start, names.leading);
    }
    for (int position = 1; position < keys.labelCount(); position++) {
      if (position > openRanges.size()) {
        openRanges.add(0);
      }
      if (keys.repeatsLabel(position)) {
        postings.extend(openRanges.get(position - 1));
      } else {
        int from = start + keys.labelEnd(position - 1);
        int term = terms.intern(bytes, from, start + keys.labelEnd(position));
        openRanges.set(position - 1, postings.startRange(term, rank));
      }
    }
  }

  /** About the size in a file. */
  long bytes() {
    return keys.bytes() + terms.start(terms.size()) / 2 + postings.heapBytes() / 8;
  }

  /** Writes the tables. It may do so for any number of files. */
  StoredIndex.Keys write(PageWriter pages) {
    int[] order = PackedKeys.of(terms).sortedOrder();
    StringTableWriter sortedTerms = new StringTableWriter();
    for (int term : order) {
      names.addFirstOf(terms.arena(), terms.start(term), names.inner);
      sortedTerms.add(terms.arena(), terms.start(term), terms.end(term));
    }
    return new StoredIndex.Keys(
        names.list(), keys.write(pages), sortedTerms.write(pages), postings.write(order, pages));
  }

  /** The distinct label names, and the positions in which each was seen. */
  private static final class Names {
    final BitSet leading = new BitSet();
    final BitSet inner = new BitSet();
    private final ByteKeyTable distinct = new ByteKeyTable();
    private final ByteWriter last = new ByteWriter();
    private int lastNumber = -1;

    /** Notes the name of a label. Labels come sorted, so it is nearly always the last one. */
    void addFirstOf(byte[] bytes, int label, BitSet positions) {
      long name = LabelKeys.spanAt(bytes, label);
      int start = LabelKeys.start(name);
      int end = LabelKeys.end(name);
      if (lastNumber < 0 || !Arrays.equals(bytes, start, end, last.array(), 0, last.size())) {
        lastNumber = distinct.intern(bytes, start, end);
        last.reset();
        last.write(bytes, start, end - start);
      }
      positions.set(lastNumber);
    }

    List<Name> list() {
      List<Name> names = new ArrayList<>();
      if (distinct.start(distinct.size()) + (long) FileIndex.HEAP_PER_NAME * distinct.size()
          > LISTED_NAMES_BYTES_MAX) {
        return names;
      }
      for (int name = 0; name < distinct.size(); name++) {
        int start = distinct.start(name);
        Slice text = new Slice(distinct.arena(), start, distinct.end(name) - start);
        names.add(new Name(text, leading.get(name), inner.get(name)));
      }
      return names;
    }
  }
}
