package io.skerry.storage.manifest;

import io.skerry.lsm.FileInfo;
import java.util.List;

/**
 * One step of ridding a region's files of points that reads already hide. The compactor searches
 * the candidates in turn, and rewrites the first that holds such points.
 */
public sealed interface Purge permits DeletePurge, RulePurge.Step {
  /** A step looks at no more groups than this, so that other regions get their turn. */
  int GROUPS_PER_STEP = 64;

  /** Not empty. Each is the files of one flush or merge, which share their keys. */
  List<List<FileInfo>> candidates();

  /**
   * Notes the step's result, in a set that still lists the old files.
   *
   * @param searched how many of the candidates are now clean
   * @param outputs the files that replace the last of those, if it was rewritten
   */
  FileSet finish(FileSet set, int searched, List<FileInfo> outputs);
}
