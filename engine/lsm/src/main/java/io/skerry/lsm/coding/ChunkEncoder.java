package io.skerry.lsm.coding;

/** Codes the values of one chunk, for {@link ValueDecoder}. */
public sealed interface ChunkEncoder permits ValueEncoder, ThriftyEncoder, DenseEncoder {
  static ChunkEncoder quick() {
    return new ValueEncoder(new IntegerCodec()::write);
  }

  /** Dense where that saves a bit a value, and otherwise quick. */
  static ChunkEncoder thrifty() {
    return new ThriftyEncoder();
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
