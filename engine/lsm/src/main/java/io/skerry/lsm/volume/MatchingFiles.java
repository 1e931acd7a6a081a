package io.skerry.lsm.volume;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.ChunkWalk;
import io.skerry.lsm.file.TimeRuns;
import java.util.BitSet;

/** Finds which of a volume's files hold a selected series. */
public final class MatchingFiles {
  private MatchingFiles() {}

  /** Those of the {@code wanted} files, by number. */
  public static BitSet among(BitSet wanted, ChunkWalk volume) {
    BitSet left = (BitSet) wanted.clone();
    BitSet runsSeen = new BitSet();
    long[] presences = new long[Column.CHUNK_POINTS];
    while (!left.isEmpty() && volume.nextMetric() != null) {
      volume.visitChunks(
          0,
          volume.keyCount(),
          (_, run) -> {
            if (!runsSeen.get(run)) {
              runsSeen.set(run);
              TimeRuns times = volume.times(run);
              times.read(presences, 0);
              for (int at = 0; at < times.count(); at++) {
                left.clear(VolumeEntry.fileOf(presences[at]));
              }
            }
            return !left.isEmpty();
          });
    }
    left.xor(wanted);
    return left;
  }
}
