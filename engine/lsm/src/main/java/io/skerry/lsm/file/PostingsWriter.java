package io.skerry.lsm.file;

import io.skerry.lsm.coding.BitWriter;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Table;

/**
 * Collects, for each term, the keys that have it. Keys are sorted, so they come in ranges.
 *
 * <pre>
 * entry = firstKeyStep:signed (keys - 1):number [bodyBits:number body]    a body if keys > 1
 * body  = (length - 1):number (gap:number (length - 1):number)*
 * </pre>
 */
final class PostingsWriter {
  private final IntList terms = new IntList();
  private final IntList firstKeys = new IntList();
  private final IntList lengths = new IntList();

  /** Starts a range of one key, later than the term's other ranges, and returns its number. */
  int startRange(int term, int key) {
    terms.add(term);
    firstKeys.add(key);
    lengths.add(1);
    return terms.size() - 1;
  }

  void extend(int range) {
    lengths.set(range, lengths.get(range) + 1);
  }

  /** About the most heap that it takes, with what {@link #write} needs on top. */
  long heapBytes() {
    return 3 * terms.heapBytes() + 2L * Integer.BYTES * terms.size();
  }

  Table write(int[] termOrder, PageWriter pages) {
    int[] firstRange = new int[termOrder.length];
    int[] nextRange = new int[terms.size()];
    // Both hold a range's number plus one, so that zero ends a list.
    for (int range = terms.size() - 1; range >= 0; range--) {
      nextRange[range] = firstRange[terms.get(range)];
      firstRange[terms.get(range)] = range + 1;
    }
    IntList offsets = new IntList();
    IntList body = new IntList();
    BitWriter block = new BitWriter();
    int previousFirstKey = 0;
    for (int rank = 0; rank < termOrder.length; rank++) {
      int first = firstRange[termOrder[rank]] - 1;
      block.writeSigned(firstKeys.get(first) - previousFirstKey);
      previousFirstKey = firstKeys.get(first);
      writeRanges(first, nextRange, body, block);
      if ((rank + 1) % Table.BLOCK_ENTRIES == 0 || rank + 1 == termOrder.length) {
        offsets.add(pages.add(block.slice()));
        block.reset();
        previousFirstKey = 0;
      }
    }
    return new Table(termOrder.length, offsets.toArray());
  }

  private void writeRanges(int first, int[] nextRange, IntList body, BitWriter out) {
    body.clear();
    int keys = 0;
    int end = 0;
    for (int range = first; range >= 0; range = nextRange[range] - 1) {
      if (range != first) {
        body.add(firstKeys.get(range) - end);
      }
      body.add(lengths.get(range) - 1);
      keys += lengths.get(range);
      end = firstKeys.get(range) + lengths.get(range);
    }
    out.writeNumber(keys - 1);
    if (keys > 1) {
      long bits = 0;
      for (int index = 0; index < body.size(); index++) {
        bits += BitWriter.numberBits(body.get(index));
      }
      out.writeNumber(bits);
      for (int index = 0; index < body.size(); index++) {
        out.writeNumber(body.get(index));
      }
    }
  }
}
