package io.skerry.lsm.coding;

/**
 * Spends the dense coding's CPU only where it buys much. It codes one chunk in a few both ways, and
 * those after it as that one suggests, since one metric's chunks come together.
 */
final class ThriftyEncoder implements ChunkEncoder {
  private static final int CHUNKS_PER_PROBE = 16;
  private static final int SAVED_BITS_MIN = 1;

  /** A chunk that takes more bits a value than this is always probed, as it has much to gain. */
  private static final int LONG_BITS = 16;

  private final ChunkEncoder quick;
  private final double savedShareMin;
  private final ChunkEncoder dense = ChunkEncoder.dense();
  private final BitWriter trial = new BitWriter();
  private int untilProbe;
  private boolean densePays;

  /** The dense coding must also save this share of the quick one's bits. */
  ThriftyEncoder(ChunkEncoder quick, double savedShareMin) {
    this.quick = quick;
    this.savedShareMin = savedShareMin;
  }

  @Override
  public void write(Column column, int from, int count, BitWriter out) {
    if (count < PredictedIntegers.COUNT_MIN) {
      quick.write(column, from, count, out);
      return;
    }
    boolean due = --untilProbe < 0;
    if (densePays && !due) {
      dense.write(column, from, count, out);
      return;
    }
    long mark = out.bitCount();
    quick.write(column, from, count, out);
    long quickBits = out.bitCount() - mark;
    if (due || quickBits > (long) LONG_BITS * count) {
      trial.reset();
      dense.write(column, from, count, trial);
      long saved = quickBits - trial.bitCount();
      boolean savesShare = saved >= savedShareMin * quickBits;
      densePays = savesShare && saved >= (long) SAVED_BITS_MIN * count;
      untilProbe = CHUNKS_PER_PROBE - 1;
      if (savesShare) {
        out.keepShorter(mark, trial);
      }
    }
  }
}
