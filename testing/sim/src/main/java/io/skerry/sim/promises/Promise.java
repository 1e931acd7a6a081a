package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import java.util.List;

/** Something that must be true of a history. */
public interface Promise {
  /** These hold at every moment of a run. */
  List<Promise> SAFETY =
      List.of(
          new OnlyWrittenPointsShow(),
          new RefusedWritesLeaveNoTrace(),
          new FlushedWritesSurvive(),
          new LeadersShowEveryAcknowledgedWrite(),
          new ReadsShowWholeBatchesWithoutGaps(),
          new WritesApplyOnceAndInOrder());

  /** Throws a {@link Violation} if the history breaks the promise. */
  void check(History history);
}
