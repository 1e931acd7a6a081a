package io.skerry.lsm.coding;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * One of a fixed family of distributions of residuals, with its tables for tabled asymmetric
 * numeral systems (Duda's tANS). A chunk names one in a byte, so it stores no histogram and its
 * reader builds no table.
 *
 * <p>The tables are part of the file format. They come from {@link StrictMath}, so they are the
 * same everywhere, and a test pins them.
 */
final class Distribution {
  static final int STATE_BITS = 10;
  static final int STATES = 1 << STATE_BITS;

  /** Values below this are symbols of their own. Above, a symbol is a width and the rest is raw. */
  static final int DIRECT = 64;

  static final int DIRECT_BITS = 6;
  static final int VALUE_BITS_MAX = 20;

  /** Stands for any value whose symbol is too rare for a state, and is followed by that value. */
  static final int ESCAPE = DIRECT + VALUE_BITS_MAX - DIRECT_BITS;

  static final int SYMBOLS = ESCAPE + 1;

  /** Costs are in bits times this. */
  static final int COST_UNIT = 64;

  static final int SCALES = 42;
  static final int SCALES_PER_DOUBLING = 6;

  /** The mean distance from zero at scale 0, roughly. */
  static final double MEAN_MIN = 0.125;

  /** From this mean on, a value's low bits may be kept raw, and its sign among them. */
  private static final double SMOOTH_MEAN = 2.5;

  /** Densities by distance over mean distance, from heavy tails to the normal. */
  private static final DoubleUnaryOperator[] DENSITIES = {
    x -> StrictMath.pow(1 + 8 * x, -1.5),
    x -> StrictMath.pow(1 + x * x, -1.5),
    x -> StrictMath.exp(-x),
    x -> StrictMath.exp(-StrictMath.pow(0.564 * x, 2))
  };

  static final int SHAPES = DENSITIES.length;
  static final int COUNT = SHAPES * SCALES;

  private static final Distribution[] ALL = new Distribution[COUNT];

  static {
    Arrays.setAll(ALL, number -> new Distribution(number / SCALES, number % SCALES));
  }

  /** For each symbol, how many states it has; none if it must be escaped. */
  final int[] shares = new int[SYMBOLS];

  /** Each symbol's states, ascending and plus {@link #STATES}, one symbol after another. */
  final short[] statesBySymbol = new short[STATES];

  /**
   * For each symbol, or the escape in its stead: {@code offset:s24 rawBits:u8 bias:u32}. A state
   * plus the bias has, above its low 16 bits, how many bits it sheds. What is left of it plus the
   * offset is the next state's place in {@link #statesBySymbol}.
   */
  final long[] encodings = new long[SYMBOLS];

  /** For each symbol, what it takes with its raw bits. */
  final int[] costs = new int[SYMBOLS];

  /**
   * For each state: {@code high:s10 nextStateBase:u10 rawBits:u6 stateBits:u6}, highest first. The
   * raw bits follow the value's {@code high} part, which is negative for the escape.
   */
  final int[] steps = new int[STATES];

  static Distribution numbered(int number) {
    return ALL[number];
  }

  static int symbolOf(long value) {
    return value >= 0 && value < DIRECT
        ? (int) value
        : Math.min(ESCAPE, DIRECT + BitWriter.width(value) - DIRECT_BITS - 1);
  }

  /** How many of a value's bits follow its symbol. */
  static int rawBits(int symbol) {
    return symbol < DIRECT || symbol == ESCAPE ? 0 : symbol - DIRECT + DIRECT_BITS;
  }

  private Distribution(int shape, int scale) {
    double mean = MEAN_MIN * StrictMath.pow(2, (double) scale / SCALES_PER_DOUBLING);
    double[] weights = new double[ESCAPE];
    double total = 0;
    for (int symbol = 0; symbol < ESCAPE; symbol++) {
      // A value is a zigzag number: twice the distance, with the sign in its lowest bit.
      int values = 1 << rawBits(symbol);
      double direct = mean < SMOOTH_MEAN ? Math.ceilDiv(symbol, 2) : 0.5 * symbol + 0.25;
      double distance = symbol < DIRECT ? direct : 0.7 * values;
      weights[symbol] = values * DENSITIES[shape].applyAsDouble(distance / mean);
      total += weights[symbol];
    }
    share(weights, total);
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
      int raw = rawBits(symbol);
      costs[symbol] =
          shares[symbol] > 0 && symbol != ESCAPE
              ? cost(symbol) + COST_UNIT * raw
              : cost(ESCAPE) + COST_UNIT * BitWriter.numberBits(escapedExample(symbol));
    }
    spread();
  }

  private static long escapedExample(int symbol) {
    return symbol < DIRECT ? symbol : 1L << (symbol == ESCAPE ? Integer.SIZE : rawBits(symbol));
  }

  /** Rounds the running sum, so that no symbol is off by more than one state. */
  private void share(double[] weights, double total) {
    double sum = 0;
    int given = 0;
    for (int symbol = 0; symbol < ESCAPE; symbol++) {
      double exact = weights[symbol] / total * (STATES - 2);
      sum += exact;
      shares[symbol] = exact < 0.3 ? 0 : Math.max(0, (int) Math.round(sum) - given);
      given += shares[symbol];
    }
    shares[ESCAPE] = STATES - given;
  }

  private int cost(int symbol) {
    double bits = StrictMath.log((double) STATES / shares[symbol]) / StrictMath.log(2);
    return (int) Math.round(COST_UNIT * bits);
  }

  /** Scatters each symbol's states over the table with an odd stride. */
  private void spread() {
    int[] symbolOfState = new int[STATES];
    int[] starts = new int[SYMBOLS];
    int dealt = 0;
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
      starts[symbol] = dealt;
      for (; dealt < starts[symbol] + shares[symbol]; dealt++) {
        symbolOfState[dealt * 633 % STATES] = symbol;
      }
    }
    int[] seen = new int[SYMBOLS];
    for (int state = 0; state < STATES; state++) {
      int symbol = symbolOfState[state];
      statesBySymbol[starts[symbol] + seen[symbol]] = (short) (STATES + state);
      int reduced = shares[symbol] + seen[symbol]++;
      int stateBits = STATE_BITS + 1 - BitWriter.width(reduced);
      int nextBase = (reduced << stateBits) - STATES;
      int high = symbol < DIRECT ? symbol : symbol == ESCAPE ? -1 : 1;
      steps[state] = high << 22 | nextBase << 12 | rawBits(symbol) << 6 | stateBits;
    }
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
      int coded = shares[symbol] == 0 ? ESCAPE : symbol;
      int mostBits = STATE_BITS + 1 - BitWriter.width(shares[coded]);
      long bias = ((long) mostBits << 16) - ((long) shares[coded] << mostBits);
      long offset = (long) starts[coded] - shares[coded];
      encodings[symbol] = offset << 40 | (long) rawBits(coded) << 32 | bias;
    }
  }
}
