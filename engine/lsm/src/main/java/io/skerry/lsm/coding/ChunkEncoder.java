package io.skerry.lsm.coding;

/** Codes the values of one chunk, for {@link ValueDecoder}. */
public sealed interface ChunkEncoder permits ValueEncoder, ThriftyEncoder, DenseEncoder {
  static ChunkEncoder quick() {
    return new ValueEncoder(new IntegerCodec()::write);
  }

  /** Dense where that saves a bit a value, and otherwise quick. */
  static ChunkEncoder thrifty() {
    return new ThriftyEncoder(quick(), 0);
  }

  /**
   * For settled files, which are read a year at a time: thrifty, but with {@link Patches}, and
   * dense only where that saves a quarter. From format level 4.
   */
  static ChunkEncoder forHistory() {
    return new ThriftyEncoder(new ValueEncoder(new IntegerCodec(new Patches())::write), 0.25);
  }

  /** It writes less, and takes several times the CPU. */
  static ChunkEncoder dense() {
    return new DenseEncoder();
  }

  /**
   * Writes {@code count} values. It may rescale the column's decimals, which keeps their values.
   */
  void write(Column column, int from, int count, BitWriter out);
}
