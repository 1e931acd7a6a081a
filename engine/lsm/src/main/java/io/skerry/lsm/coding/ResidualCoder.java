package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.BitReader.mask;
import static io.skerry.lsm.coding.Distribution.COST_UNIT;
import static io.skerry.lsm.coding.Distribution.ESCAPE;
import static io.skerry.lsm.coding.Distribution.SCALES;
import static io.skerry.lsm.coding.Distribution.STATES;
import static io.skerry.lsm.coding.Distribution.STATE_BITS;

import io.skerry.base.bytes.MalformedException;
import java.util.Arrays;

/**
 * Entropy-codes zigzag residuals by the {@link Distribution} that fits them best. Their lowest
 * {@code shift} bits are noise, and are stored as they are.
 *
 * <pre>
 * residuals = shift:number distribution:u8 state:u10 residual*
 * residual  = stateBits rawBits lowBits [escaped:number]
 * </pre>
 */
final class ResidualCoder {
  /** So that all of a residual is in one read. Wider noise has little to gain. */
  private static final int SHIFT_MAX = 26;

  /** The shift leaves a mean distance from zero of this much or more, and under twice that. */
  private static final double MEAN_LEFT = 3;

  private static final double LOG_TWO = StrictMath.log(2);

  private final int[] counts = new int[Distribution.SYMBOLS];
  private final long[] codes = new long[Column.CHUNK_POINTS];
  private final byte[] widths = new byte[Column.CHUNK_POINTS];
  private final int[] escaped = new int[Column.CHUNK_POINTS];
  private final byte[] symbols = new byte[Column.CHUNK_POINTS];
  private int symbolsEnd;
  private int shift;
  private int distribution;

  /**
   * Chooses how to code the residuals, and returns about how many bits that takes.
   *
   * @param mean their mean distance from zero, outliers aside
   */
  int fit(long[] residuals, int count, double mean) {
    shift = Math.clamp(Math.getExponent(mean / MEAN_LEFT), 0, SHIFT_MAX);
    Arrays.fill(counts, 0);
    for (int index = 0; index < count; index++) {
      int symbol = Distribution.symbolOf(residuals[index] >>> shift);
      symbols[index] = (byte) symbol;
      counts[symbol]++;
    }
    symbolsEnd = counts.length;
    while (counts[symbolsEnd - 1] == 0) {
      symbolsEnd--;
    }
    double doublings = StrictMath.log(mean / (1 << shift) / Distribution.MEAN_MIN) / LOG_TWO;
    int scale = Math.clamp(Math.round(doublings * Distribution.SCALES_PER_DOUBLING), 0, SCALES - 1);
    int best = Integer.MAX_VALUE;
    for (int shape = 0; shape < Distribution.SHAPES; shape++) {
      best = descend(shape * SCALES, scale, best);
    }
    return best / COST_UNIT + count * shift + BitWriter.numberBits(shift) + Byte.SIZE + STATE_BITS;
  }

  /** Walks a shape's scales while the cost falls, and chooses the last if it beats the best. */
  private int descend(int first, int startScale, int best) {
    int scale = startScale;
    int cost = cost(first + scale);
    for (int step = -1; step <= 1 && scale == startScale; step += 2) {
      for (int next; scale + step >= 0 && scale + step < SCALES; scale += step, cost = next) {
        next = cost(first + scale + step);
        if (next >= cost) {
          break;
        }
      }
    }
    if (cost < best) {
      distribution = first + scale;
    }
    return Math.min(cost, best);
  }

  private int cost(int number) {
    int[] costs = Distribution.numbered(number).costs;
    int sum = 0;
    for (int symbol = 0; symbol < symbolsEnd; symbol++) {
      sum += counts[symbol] * costs[symbol];
    }
    return sum;
  }

  /** Writes the residuals that were last fitted. They are coded backwards, to be read forwards. */
  void write(long[] residuals, int count, BitWriter out) {
    Distribution table = Distribution.numbered(distribution);
    long[] encodings = table.encodings;
    short[] states = table.statesBySymbol;
    int lowBits = shift;
    int escapes = 0;
    int state = STATES;
    for (int index = count - 1; index >= 0; index--) {
      long encoding = encodings[symbols[index]];
      if (encoding == encodings[ESCAPE]) {
        escaped[escapes++] = index;
      }
      int bits = (state + (int) encoding) >>> 16;
      int plainBits = (byte) (encoding >>> 32) + lowBits;
      codes[index] = (state & mask(bits)) | (residuals[index] & mask(plainBits)) << bits;
      widths[index] = (byte) (bits + plainBits);
      state = states[(int) (encoding >> 40) + (state >>> bits)];
    }
    out.writeNumber(shift);
    out.write(distribution, Byte.SIZE);
    out.write(state - STATES, STATE_BITS);
    int written = 0;
    while (escapes > 0) {
      int index = escaped[--escapes];
      out.writeCodes(codes, widths, written, index + 1);
      out.writeNumber(residuals[index] >>> shift);
      written = index + 1;
    }
    out.writeCodes(codes, widths, written, count);
  }

  static void read(BitReader in, long[] residuals, int from, int to) {
    int shift = in.readAtMost(SHIFT_MAX);
    int number = (int) in.read(Byte.SIZE);
    if (number >= Distribution.COUNT) {
      throw new MalformedException("unknown distribution " + number);
    }
    int[] steps = Distribution.numbered(number).steps;
    int state = (int) in.read(STATE_BITS);
    for (int index = from; index < to; ) {
      long stop = readSome(in, steps, shift, state, residuals, index, to);
      index = (int) stop;
      state = (int) (stop >>> Integer.SIZE);
      if (residuals[index - 1] < 0) {
        residuals[index - 1] = in.readNumber() << shift | (residuals[index - 1] & mask(shift));
      }
    }
  }

  /**
   * Reads up to an escape, which it leaves negative, and returns the state above the next index.
   * The loop calls nothing, so all that it uses stays in registers.
   */
  private static long readSome(
      BitReader in, int[] steps, int shift, int firstState, long[] residuals, int from, int to) {
    byte[] words = in.words();
    long bit = in.position();
    int state = firstState;
    int index = from;
    while (index < to) {
      // Each residual loads its own word. Refilling one only when it runs out is a branch that
      // follows the noise in the data, so the processor cannot predict it.
      long word = BitReader.wordIn(words, bit);
      int step = steps[state & (steps.length - 1)];
      int plainBits = (step >>> 6 & 63) + shift;
      bit += (step & 63) + plainBits;
      // A shift of a long takes only the low six bits of its distance.
      state = (step >>> 12) + (int) (word & ~(-1L << step));
      residuals[index++] = (long) (step >> 22) << plainBits | (word >>> step & ~(-1L << plainBits));
      if (step < 0) {
        break;
      }
    }
    in.moveTo(bit);
    return (long) state << Integer.SIZE | index;
  }
}
