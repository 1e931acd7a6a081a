package io.skerry.lsm.scan;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberedTexts;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.ScanGuard;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Tests whether a table's keys are in a set. Most are cleared by their hash, and not spelled out.
 */
public final class KeysInSet implements IntPredicate {
  private static final int HASH_BITS_TO_SPARE = 6;

  private final NumberedTexts texts;
  private final ByteKeyTable set;
  private final int mask;
  private final BitSet hashes = new BitSet();
  private final ByteWriter spelled = new ByteWriter();

  public KeysInSet(NumberedTexts texts, ByteKeyTable set, ScanGuard guard) {
    this.texts = texts;
    this.set = set;
    mask = (Integer.highestOneBit(set.size() | 1) << HASH_BITS_TO_SPARE) - 1;
    guard.reserve(mask / Byte.SIZE);
    for (int member = 0; member < set.size(); member++) {
      int start = set.start(member);
      hashes.set(texts.hashOf(new Slice(set.arena(), start, set.end(member) - start)) & mask);
    }
  }

  @Override
  public boolean test(int key) {
    return hashes.get(texts.hashOf(key) & mask) && isSpelledIn(key);
  }

  private boolean isSpelledIn(int key) {
    Slice text = texts.text(key, spelled);
    return set.find(text.array(), text.offset(), text.end()) >= 0;
  }
}
