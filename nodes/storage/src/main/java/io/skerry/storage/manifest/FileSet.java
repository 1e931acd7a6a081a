package io.skerry.storage.manifest;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import java.util.ArrayList;
import java.util.List;

/**
 * A region's files, with what is still to be purged from them. Tombstones name files by position,
 * so the list must change only through these methods or by growing at its end. A region that takes
 * over another's files must take the whole set.
 */
public record FileSet(List<FileInfo> files, Tombstones tombstones, RulePurge.Progress rules) {
  public FileSet replace(Compaction compaction, List<FileInfo> outputs) {
    List<FileInfo> merged = compaction.applyTo(files, outputs);
    int first = files.indexOf(compaction.inputs().getFirst());
    int end = first + compaction.inputs().size();
    return new FileSet(merged, tombstones.afterReplacing(first, end, outputs.size()), rules);
  }

  public FileSet without(List<FileInfo> dropped) {
    List<FileInfo> kept = new ArrayList<>(files);
    Tombstones moved = tombstones;
    for (FileInfo file : dropped) {
      int position = kept.indexOf(file);
      kept.remove(position);
      moved = moved.afterReplacing(position, position + 1, 0);
    }
    return new FileSet(List.copyOf(kept), moved, rules);
  }
}
