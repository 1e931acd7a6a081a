package io.skerry.base.env;

import io.skerry.base.bytes.Slice;

/**
 * A few bytes about a {@link Disk} that are kept in its machine's memory. They outlive a process,
 * but not a restart of the machine, and no copy or snapshot of the disk carries them.
 */
public interface Marker {
  int BYTES = 4 << 10;

  /** For a machine that has no place for one. */
  Marker NONE =
      new Marker() {
        @Override
        public Slice content() {
          return Slice.EMPTY;
        }

        @Override
        public void write(Slice content) {}
      };

  /**
   * What was last written, by this process or by one that has ended. One that still runs leaves
   * nothing. The bytes may be torn, and may have others behind them.
   */
  Slice content();

  /** Replaces the content with up to {@link #BYTES}. It neither blocks nor fails. */
  void write(Slice content);
}
