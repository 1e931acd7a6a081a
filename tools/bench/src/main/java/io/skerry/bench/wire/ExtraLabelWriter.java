package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.grid.ExtraLabel;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Line;

/** An {@link ExtraLabel} with its texts as bytes. */
record ExtraLabelWriter(ExtraLabel label, byte[] name, byte[] prefix) {
  /** The labels that go before {@code device}, or else those that go before {@code site}. */
  static ExtraLabelWriter[] of(Grid grid, boolean beforeDevice) {
    return grid.extraLabels().stream()
        .filter(label -> label.sortsBeforeDevice() == beforeDevice)
        .map(l -> new ExtraLabelWriter(l, l.name().getBytes(UTF_8), l.prefix().getBytes(UTF_8)))
        .toArray(ExtraLabelWriter[]::new);
  }

  void putValue(Line line, Body out) {
    out.put(prefix);
    out.putDigits(label.number(line.fleet(), line.device(), line.firstField()), 1);
  }
}
