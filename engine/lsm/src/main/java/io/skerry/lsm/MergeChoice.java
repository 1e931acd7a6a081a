package io.skerry.lsm;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Chooses a region's next merges, going around its damaged files. Each is to be carried out within
 * {@link ExpiryOrder#limit}.
 *
 * @param runs the neighbours between the damaged files
 * @param maySettle if not, recent files are merged as if they were to stay
 */
public record MergeChoice(
    List<FileInfo> files,
    List<List<FileInfo>> runs,
    Settling settling,
    boolean maySettle,
    boolean backFilling) {
  public MergeChoice {
    runs = runs.stream().flatMap(run -> Settling.byWindow(run).stream()).toList();
  }

  public Optional<Compaction> ofRecent(int region) {
    LsmSettings settings = settling.settings().staggeredFor(region);
    return firstAmongRecent(
        run -> {
          long cutoff = ExpiryOrder.cutoffWithin(run, files, retainFromNanos());
          return settlesNext(run)
              ? CompactionPlanner.planBeforeSettling(run, cutoff, settings)
              : CompactionPlanner.plan(run, cutoff, settings);
        });
  }

  /** A settling, or else merges in as many windows as make one rewrite. */
  public List<Compaction> ofHistory() {
    if (!maySettle) {
      return List.of();
    }
    Optional<Compaction> settle =
        firstAmongRecent(
            run -> settlesNext(run) ? settling.planRecent(run, backFilling) : Optional.empty());
    if (settle.isPresent()) {
      return List.of(settle.get());
    }
    List<Compaction> merges = new ArrayList<>();
    int next = 0;
    for (List<FileInfo> window : Settling.byWindow(files)) {
      Optional<Compaction> merge = Optional.empty();
      for (;
          next < runs.size()
              && runs.get(next).getFirst().window().equals(window.getFirst().window());
          next++) {
        List<FileInfo> run = runs.get(next);
        if (merge.isEmpty()
            && run.getFirst().isSettled()
            && Compaction.leaveRoom(merges, settling.settings())) {
          merge =
              settling.planWindow(
                  run, ExpiryOrder.cutoffWithin(run, window, retainFromNanos()), backFilling);
        }
      }
      merge.ifPresent(merges::add);
    }
    return merges;
  }

  /** Every settled file is older than every recent one, so only the oldest can settle. */
  private boolean settlesNext(List<FileInfo> run) {
    int first = files.indexOf(run.getFirst());
    return maySettle && (first == 0 || files.get(first - 1).isSettled());
  }

  private Optional<Compaction> firstAmongRecent(
      Function<List<FileInfo>, Optional<Compaction>> planner) {
    return runs.stream()
        .filter(run -> !run.getFirst().isSettled())
        .flatMap(run -> planner.apply(run).stream())
        .findFirst();
  }

  private long retainFromNanos() {
    return settling.cutoffs().earliestNanos();
  }
}
