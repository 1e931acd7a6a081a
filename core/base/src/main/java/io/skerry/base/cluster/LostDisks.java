package io.skerry.base.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Operators' statements that a log node's disk is gone for good. Each is an empty object that names
 * an incarnation which never runs. It covers the disks of all earlier ones, and stands for the node
 * until that starts again. Calls block.
 */
public final class LostDisks {
  private static final String PREFIX = "log/lost-disks/";

  private LostDisks() {}

  /**
   * Fences a node's newest start, and states that its disk is lost. Returns false, and states
   * nothing, if the node has started again meanwhile.
   */
  public static boolean declare(ObjectStore store, Incarnation last) throws IOException {
    if (!among(store, List.of(last)).isEmpty()) {
      return true;
    }
    Incarnation fence = NodeDirectory.fence(store, last);
    if (!NodeDirectory.newest(store, last.node()).equals(Optional.of(fence))) {
      return false;
    }
    store.put(keyOf(fence), Slice.EMPTY);
    return true;
  }

  /** Given their newest incarnations, the nodes that have not started since their disk was lost. */
  public static Set<String> among(ObjectStore store, List<Incarnation> newest) throws IOException {
    List<String> keys = store.list(PREFIX);
    Set<String> lost = new TreeSet<>();
    newest.stream().filter(it -> keys.contains(keyOf(it))).forEach(it -> lost.add(it.node().id()));
    return lost;
  }

  /** The key of a statement that covers the disk of this start, if there is one. */
  public static Optional<String> statementOn(ObjectStore store, String node, long startNumber)
      throws IOException {
    String prefix = PREFIX + node + "/";
    return store.list(prefix).stream()
        .filter(key -> key.substring(prefix.length()).matches("[0-9]{1,18}"))
        .filter(key -> Long.parseLong(key.substring(prefix.length())) > startNumber)
        .findFirst();
  }

  private static String keyOf(Incarnation start) {
    return PREFIX + start.node().id() + "/" + start.number();
  }
}
