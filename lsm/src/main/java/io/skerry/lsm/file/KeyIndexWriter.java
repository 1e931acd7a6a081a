package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitWriter;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.coding.StableOrder;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelKeys;
import java.util.Arrays;

/** Writes what {@link KeyIndex} reads. */
final class KeyIndexWriter {
  private KeyIndexWriter() {}

  /** The positions of distinct keys in bytewise order. A key's place in it is its rank. */
  static int[] sort(Slice[] keys) {
    return new StableOrder()
        .sort(
            keys.length,
            (left, right) -> {
              Slice a = keys[left];
              Slice b = keys[right];
              return Arrays.compareUnsigned(
                  a.array(), a.offset(), a.end(), b.array(), b.offset(), b.end());
            });
  }

  static Slice write(Slice[] keys, int[] order) {
    ByteKeyTable terms = new ByteKeyTable();
    IntList termsOfKeys = new IntList();
    int[] termCounts = new int[keys.length];
    for (int rank = 0; rank < keys.length; rank++) {
      Slice key = keys[order[rank]];
      for (int start = key.offset(), end; start < key.end(); start = end) {
        end = LabelKeys.labelEnd(key.array(), start);
        termsOfKeys.add(terms.intern(key.array(), start, end));
        termCounts[rank]++;
      }
    }
    BitWriter out = new BitWriter();
    int[] rankOfTerm = writeTerms(terms, out);
    out.writeNumber(keys.length);
    int start = 0;
    int previousCount = 0;
    for (int count : termCounts) {
      out.writeSigned(count - previousCount);
      for (int index = 0; index < count; index++) {
        int above =
            index < previousCount ? rankOfTerm[termsOfKeys.get(start - previousCount + index)] : 0;
        out.writeSigned(rankOfTerm[termsOfKeys.get(start + index)] - above);
      }
      start += count;
      previousCount = count;
    }
    return out.slice();
  }

  private static int[] writeTerms(ByteKeyTable terms, BitWriter out) {
    byte[] arena = terms.arena();
    int[] order =
        new StableOrder()
            .sort(
                terms.size(),
                (a, b) ->
                    Arrays.compareUnsigned(
                        arena, terms.start(a), terms.end(a), arena, terms.start(b), terms.end(b)));
    int[] rankOfTerm = new int[terms.size()];
    out.writeNumber(terms.size());
    for (int rank = 0; rank < rankOfTerm.length; rank++) {
      int start = terms.start(order[rank]);
      int end = terms.end(order[rank]);
      int shared = 0;
      if (rank > 0) {
        int previous = order[rank - 1];
        shared =
            Arrays.mismatch(arena, terms.start(previous), terms.end(previous), arena, start, end);
        shared = Math.min(shared, KeyIndex.SHARED_BYTES_MAX);
      }
      out.writeNumber(shared);
      out.writeBytes(arena, start + shared, end - start - shared);
      rankOfTerm[order[rank]] = rank;
    }
    return rankOfTerm;
  }
}
