package io.skerry.log.store;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.format.Since;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Graft;
import io.skerry.log.state.Position;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A topic's sound entries that lie behind damage in the journal. They are no part of its log, since
 * a peer has the whole of that. They are kept until the replica has recovered, in case none does
 * and the topic is forced on. Calls block.
 *
 * <p>Its file is named like an unfinished side file. No other has generation 0 and these kinds.
 *
 * @param last where the log would have ended
 */
@Since(3)
public record Remnant(Position last, List<Entry> entries) {
  static final String PREFIX = "side-0-";

  private static final String DRAFT_PREFIX = "copy-0-";

  private static final StoredFormat<Remnant> FORMAT =
      StoredFormat.of("skerry-log-remnant", 1, Remnant.class);

  /** The state that a log comes to with these entries, once all its own are committed. */
  public Graft graftOn(TopicLog log) {
    List<Integer> ids = log.regions().stream().map(RegionIndex::region).toList();
    return new Graft(log.projected().snapshot(), ids, entries);
  }

  static String nameOf(int topic) {
    return PREFIX + topic + Framed.UNFINISHED;
  }

  static Optional<Remnant> read(Disk disk, int topic) throws IOException {
    try (DiskFile file = disk.open(nameOf(topic))) {
      return Framed.read(file, List.of(FORMAT)).map(FORMAT::decode);
    }
  }

  void write(Disk disk, int topic) throws IOException {
    String draft = DRAFT_PREFIX + topic + Framed.UNFINISHED;
    var _ = Framed.write(disk, draft, nameOf(topic), FORMAT.encode(this), List.of());
  }
}
