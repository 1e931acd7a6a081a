package io.skerry.storage.files;

import io.skerry.lsm.FileInfo;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * The {@link FileInfo#lapsesBefore} of the files that one epoch's frozen entries are to become. It
 * never falls from one file to the next, or a lapse could hide a correction and spare the value
 * that it replaced.
 */
final class LapseStamps {
  private final NavigableMap<Long, Integer> bySequence = new TreeMap<>();

  /** Empty until the stored settings have been read with this entry in a buffer. */
  OptionalInt of(long sequence) {
    Map.Entry<Long, Integer> found = bySequence.ceilingEntry(sequence);
    return found == null ? OptionalInt.empty() : OptionalInt.of(found.getValue());
  }

  /** Notes that no lapse after this one was stored before the entries up to a sequence were. */
  void note(long sequence, int lapse) {
    if (of(sequence).isEmpty()) {
      bySequence.put(
          sequence,
          bySequence.isEmpty() ? lapse : Math.max(lapse, bySequence.lastEntry().getValue()));
    }
  }

  void forgetThrough(long sequence) {
    bySequence.headMap(sequence, true).clear();
  }
}
