package io.skerry.lsm.migration;

import io.skerry.base.Invariant;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.scan.Source;
import java.util.List;
import java.util.function.Supplier;

/** Finds the points in whose place a merge writes voids, for each of its inputs. */
@FunctionalInterface
public interface MergeVoids {
  /** The inputs come oldest first, without the points that are gone. Blocks. */
  List<Overwritten> in(List<Supplier<Source>> inputs, long heapBytes);

  /** Those that the inputs decide among themselves. */
  enum AmongInputs implements MergeVoids {
    RANKED,
    ORDERED;

    /** A merge of both kinds would part some ordered writes from their rivals. */
    public static AmongInputs of(List<FileInfo> inputs, Tombstones tombstones) {
      boolean ordered = tombstones.isOrdered(inputs.getFirst());
      Invariant.check(
          inputs.stream().allMatch(input -> tombstones.isOrdered(input) == ordered),
          "a merge's inputs are all ordered, or all ranked");
      return ordered ? ORDERED : RANKED;
    }

    @Override
    public List<Overwritten> in(List<Supplier<Source>> inputs, long heapBytes) {
      return Overwritten.in(
          inputs.stream()
              .<Supplier<Source>>map(input -> () -> OrderedSource.of(input.get(), this == ORDERED))
              .toList(),
          heapBytes);
    }
  }
}
