package io.skerry.lsm.file;

import io.skerry.base.Spelling;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.BitWriter;
import io.skerry.lsm.coding.IntList;
import java.util.Arrays;

/**
 * The {@link Spelling} of each of a metric's series in a file. From format level 5 they end the
 * metric's directory, where there was only padding before.
 *
 * <pre>
 * spellings = (1:bit keyStep:number spelling:number)*     each holds up to the next one's key
 * </pre>
 */
final class SpellingRuns {
  private static final SpellingRuns NONE = new SpellingRuns();

  private final IntList firstKeys = new IntList();
  private final IntList spellings = new IntList();
  private int lastKey = -1;

  /** Reads up to a position. */
  static SpellingRuns read(BitReader in, long end) {
    SpellingRuns runs = new SpellingRuns();
    for (int key = 0; in.position() < end && in.read(1) == 1; ) {
      key += in.readAtMost(Integer.MAX_VALUE - key);
      runs.add(key, in.readAtMost(Integer.MAX_VALUE));
    }
    return runs.lastKey < 0 ? NONE : runs;
  }

  void write(BitWriter out) {
    for (int run = 0; run < firstKeys.size(); run++) {
      out.write(1, 1);
      out.writeNumber(firstKeys.get(run) - (run == 0 ? 0 : firstKeys.get(run - 1)));
      out.writeNumber(spellings.get(run));
    }
  }

  /** Keys ascend. One that comes again has its spellings {@linkplain Spelling#join joined}. */
  void add(int key, int spelling) {
    int last = firstKeys.size() - 1;
    int current = last < 0 ? Spelling.UNRECORDED : spellings.get(last);
    int next = key == lastKey ? Spelling.join(current, spelling) : spelling;
    lastKey = key;
    if (last >= 0 && firstKeys.get(last) == key) {
      spellings.set(last, next);
    } else if (next != current) {
      firstKeys.add(key);
      spellings.add(next);
    }
  }

  /** It means nothing for a key that lacks the metric. */
  int of(int key) {
    int found = Arrays.binarySearch(firstKeys.array(), 0, firstKeys.size(), key);
    int run = found >= 0 ? found : -found - 2;
    return run < 0 ? Spelling.UNRECORDED : spellings.get(run);
  }

  long heapBytes() {
    return lastKey < 0 ? 0 : 72 + 2 * firstKeys.heapBytes();
  }
}
