package io.skerry.log.store;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One job that copies some of a topic's extents to a new file, with a region's next to each other.
 */
final class Merge {
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** Extents of one region that follow each other, and become one. */
  private record Run(List<Extent> parts, List<DiskRead.Piece> pieces) {
    RegionIndex region() {
      return parts.getFirst().region;
    }
  }

  private final StoredFile file;
  private final List<Run> runs = new ArrayList<>();
  private final Set<StoredFile> inputs = new LinkedHashSet<>();

  /** Built on the loop, from extents in the order of their regions and sequences. */
  Merge(StoredFile file, List<Extent> extents) {
    this.file = file;
    Extent before = null;
    for (Extent extent : extents) {
      if (before == null || before.region != extent.region || before.last() + 1 != extent.first) {
        runs.add(new Run(new ArrayList<>(), new ArrayList<>()));
      }
      DiskRead.Piece piece = DiskRead.Piece.liveOf(extent);
      runs.getLast().parts.add(extent);
      runs.getLast().pieces.add(piece);
      inputs.add(piece.data());
      inputs.add(piece.slotFile());
      before = extent;
    }
    inputs.forEach(input -> input.readers++);
  }

  /** Blocks. A run with a damaged entry stays where it is, for the {@link Scrubber} to find. */
  Layout write(NodeContext context, LogSettings settings, PageBuilder page) throws IOException {
    Disk disk = context.disk();
    // In a segment a region's entries are scattered, so reading ahead would be wasted.
    Map<String, DiskFile> ahead = new HashMap<>();
    inputs.stream()
        .filter(input -> input.kind != StoredFile.Kind.JOURNAL)
        .map(StoredFile::name)
        .forEach(name -> ahead.put(name, new ReadAhead(disk::open, name, READ_AHEAD_BYTES)));
    DiskRead.Opener opener = name -> ahead.containsKey(name) ? ahead.get(name) : disk.open(name);
    page.clear();
    page.expect(settings.segmentBytes() / 8 * 9);
    List<RunFile.Content> contents = new ArrayList<>();
    for (var each = runs.iterator(); each.hasNext(); ) {
      Run run = each.next();
      int start = page.entries().length();
      var _ = new DiskRead(opener, page).run(run.pieces);
      Slice all = page.entries();
      List<Block> blocks =
          Block.cut(new Slice(all.array(), start, all.length() - start), settings.chunkBytes());
      if (blocks.stream().mapToLong(Block::count).sum()
          == run.pieces.stream().mapToLong(DiskRead.Piece::count).sum()) {
        RegionIndex region = run.region();
        contents.add(
            new RunFile.Content(
                region.topic(), region.region(), run.pieces.getFirst().first(), blocks));
      } else {
        each.remove();
      }
    }
    return RunFile.write(context, settings, file, contents);
  }

  /** Has the index point at what was written. */
  void install(Layout layout) {
    Invariant.check(layout.runs().size() == runs.size(), "a merge has written each of its runs");
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      Layout.Placed placed = layout.runs().get(i);
      Invariant.check(
          placed.run().first() + placed.run().count() - 1 >= run.parts.getLast().last(),
          "a merged run reaches as far as its parts");
      run.parts.forEach(part -> part.data.mergedTopics.set(placed.run().topic()));
      run.region().replace(run.parts, placed, file);
      file.charge(placed.run().topic(), placed.bytes());
    }
  }

  /** Lets the files that it read be deleted. */
  void release() {
    inputs.forEach(input -> input.readers--);
  }
}
