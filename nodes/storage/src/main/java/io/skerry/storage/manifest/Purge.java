package io.skerry.storage.manifest;

import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import java.util.List;

/**
 * One step of ridding a region's files of points that reads already hide. The compactor searches
 * the candidates in turn, and rewrites as many of those that hold such points as share a manifest.
 */
public sealed interface Purge permits DeletePurge, RulePurge.Step {
  /** A step looks at about this many candidates at most, so that other regions get their turn. */
  int CANDIDATES_PER_STEP = 256;

  /** Some {@linkplain CompactionPlanner#unitsOf units}, at least one. */
  List<List<FileInfo>> candidates();

  /**
   * Notes the step's result, in a set that still lists the old files.
   *
   * @param searched how many of the candidates are now clean
   * @param outputs the files that replace those of them that were rewritten
   */
  FileSet finish(FileSet set, int searched, List<FileInfo> outputs);
}
