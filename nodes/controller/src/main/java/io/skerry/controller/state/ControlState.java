package io.skerry.controller.state;

import io.skerry.base.Invariant;
import io.skerry.base.codec.StoredFormat;
import io.skerry.controller.state.Change.NodeRecord;
import io.skerry.controller.state.Change.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed changes up to some sequence, and never anything more. */
public final class ControlState {
  /** The form of both a log entry and a snapshot. */
  record Changes(List<Change> changes) {}

  static final StoredFormat<Changes> FORMAT = StoredFormat.of("skerry-control", 1, Changes.class);

  private final Map<String, NodeRecord> nodes = new TreeMap<>();
  private final Map<Integer, Placement> placements = new TreeMap<>();
  private final Map<Integer, Change.Home> homes = new TreeMap<>();
  private final Set<String> forgotten = new TreeSet<>();
  private long sequence;
  private long skippedThrough;

  public Collection<NodeRecord> nodes() {
    return nodes.values();
  }

  public @Nullable NodeRecord node(String id) {
    return nodes.get(id);
  }

  public Collection<Placement> placements() {
    return placements.values();
  }

  public Collection<Change.Home> homes() {
    return homes.values();
  }

  /** A forgotten node keeps its record, so that its number is never given to another. */
  public boolean forgotten(String node) {
    return forgotten.contains(node);
  }

  public long sequence() {
    return sequence;
  }

  /** The last entry that was given up after a forced recovery; 0 if none was. */
  long skippedThrough() {
    return skippedThrough;
  }

  void skipThrough(long last) {
    apply(new Changes(List.of()), last);
    skippedThrough = last;
  }

  /**
   * Applies the next entry, or a snapshot, which replaces every fact since none is ever removed.
   */
  void apply(Changes changes, long throughSequence) {
    Invariant.check(throughSequence > sequence, "the controller's state only moves forward");
    for (Change change : changes.changes()) {
      switch (change) {
        case NodeRecord node -> {
          nodes.put(node.info().id(), node);
          forgotten.remove(node.info().id());
        }
        case Change.Forgotten(String node) -> forgotten.add(node);
        case Change.Home home -> homes.put(home.region(), home);
        case Placement placement when skippedThrough > 0 && !namesKnownNodes(placement) -> {}
        case Placement placement -> placements.put(placement.region(), placement);
      }
    }
    sequence = throughSequence;
  }

  /** A node's only record may have been in a lost entry. */
  private boolean namesKnownNodes(Placement placement) {
    return Stream.concat(
            Stream.of(placement.leader(), placement.destination()), placement.followers().stream())
        .allMatch(node -> node.isEmpty() || nodes.containsKey(node));
  }

  Changes snapshot() {
    List<Change> all = new ArrayList<>(nodes.values());
    forgotten.forEach(node -> all.add(new Change.Forgotten(node)));
    all.addAll(placements.values());
    all.addAll(homes.values());
    return new Changes(all);
  }
}
