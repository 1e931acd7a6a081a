package io.skerry.lsm.buffer;

import io.skerry.rows.TextTable;

/** A table's texts, and what its buffers have worked out about the keys among them. */
public final class TableKeys {
  final LabelIndex labels = new LabelIndex();
  final KeyOrder order;
  private final TextTable texts;

  public TableKeys(TextTable texts) {
    this.texts = texts;
    order = new KeyOrder(texts);
  }

  public TextTable texts() {
    return texts;
  }

  public long heapBytes() {
    return texts.heapBytes() + labels.heapBytes() + order.heapBytes();
  }
}
