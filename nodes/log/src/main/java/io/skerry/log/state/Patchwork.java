package io.skerry.log.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One log, pieced together from copies that each have gaps. */
public final class Patchwork {
  /** An entry, or the sound appends of a damaged one. So several pieces may have one index. */
  public record Piece(long index, Entry entry) {
    public Position position() {
      return new Position(entry.term(), index);
    }
  }

  private final NavigableMap<Long, List<Piece>> byIndex = new TreeMap<>();

  /** Where copies conflict, the one that ends latest counts, as in an election. */
  public Patchwork(List<List<Piece>> copies) {
    copies.stream()
        .filter(copy -> !copy.isEmpty())
        .sorted(Comparator.comparing(copy -> copy.getLast().position(), Comparator.reverseOrder()))
        .forEach(copy -> copy.stream().takeWhile(it -> admits(it.position())).forEach(this::add));
  }

  private void add(Piece piece) {
    List<Piece> known = byIndex.computeIfAbsent(piece.index, _ -> new ArrayList<>());
    if (!known.contains(piece)) {
      known.add(piece);
    }
  }

  /** Whether the log can have this position, given that its terms never fall. */
  public boolean admits(Position position) {
    var before = byIndex.floorEntry(position.index());
    var after = byIndex.ceilingEntry(position.index());
    return (before == null || before.getValue().getFirst().entry.term() <= position.term())
        && (after == null || after.getValue().getFirst().entry.term() >= position.term());
  }

  public List<Piece> pieces() {
    return byIndex.values().stream().flatMap(List::stream).toList();
  }
}
