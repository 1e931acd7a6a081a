package io.skerry.log.store;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.format.Since;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Patchwork;
import io.skerry.log.state.Position;
import io.skerry.log.state.SalvagedState;
import io.skerry.log.state.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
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
 * @param indexes those of the entries; without them, the entries are taken to have no gap
 */
@Since(3)
public record Remnant(Position last, List<Entry> entries, @Since(5) List<Long> indexes) {

  static final String PREFIX = "side-0-";

  private static final String DRAFT_PREFIX = "copy-0-";

  private static final StoredFormat<Remnant> FORMAT =
      StoredFormat.of("skerry-log-remnant", 1, Remnant.class);

  /** All that these copies have, of which one at least is not empty. */
  public static Remnant of(List<List<Patchwork.Piece>> copies) {
    List<Patchwork.Piece> pieces = new Patchwork(copies).pieces();
    return new Remnant(
        pieces.getLast().position(),
        pieces.stream().map(Patchwork.Piece::entry).toList(),
        pieces.stream().map(Patchwork.Piece::index).toList());
  }

  public List<Patchwork.Piece> pieces() {
    return page(0, Long.MAX_VALUE);
  }

  /** The pieces after so many, up to a weight but at least one if there is one. */
  public List<Patchwork.Piece> page(int skipped, long maxWeight) {
    List<Patchwork.Piece> page = new ArrayList<>();
    long weight = 0;
    for (int at = skipped; at < entries.size(); at++) {
      weight += entries.get(at).weight();
      if (!page.isEmpty() && weight > maxWeight) {
        break;
      }
      long index = indexes.isEmpty() ? last.index() - entries.size() + 1 + at : indexes.get(at);
      page.add(new Patchwork.Piece(index, entries.get(at)));
    }
    return page;
  }

  /** The state that a log comes to with these entries, after its own that they do not replace. */
  public SalvagedState graftOn(TopicLog log) {
    Patchwork patchwork = new Patchwork(List.of(pieces()));
    long agreed = log.committed();
    while (agreed < log.lastIndex() && patchwork.admits(log.positionAt(agreed + 1))) {
      agreed++;
    }
    return new SalvagedState(
        log.projectedTo(agreed).snapshot(), regionsOf(log), patchwork.pieces());
  }

  /** The records that a log's remnant has, and the log has since committed from a peer's. */
  public static List<SalvagedState.Run> runsCommittedBy(TopicLog log, ClusterSpec cluster) {
    List<Patchwork.Piece> pieces = log.remnant.map(Remnant::pieces).orElse(List.of());
    Snapshot committed = log.state().snapshot();
    if (pieces.stream().noneMatch(piece -> committed.commits(piece.position()))) {
      return List.of();
    }
    SalvagedState graft =
        new SalvagedState(Snapshot.initial(cluster, log.topic()), regionsOf(log), pieces);
    graft.keepThoseStoredBy(log.state());
    return graft.runs();
  }

  private static List<Integer> regionsOf(TopicLog log) {
    return log.regions().stream().map(RegionIndex::region).toList();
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
