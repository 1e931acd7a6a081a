package io.skerry.base.cluster;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each node's newest {@link Incarnation}, kept in the object store. It says where the node listens,
 * so that no node needs a list of its peers, and which process may speak for it. That process may
 * be long gone. Calls block.
 */
public final class NodeDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
  private static final Pattern KEY = Pattern.compile("incarnations/[a-z]+/[^/]+/[1-9][0-9]{0,17}");
  private static final StoredFormat<Incarnation> FORMAT =
      StoredFormat.of("skerry-incarnation", 1, Incarnation.class);

  /**
   * How many of a node's incarnations are listed. Keeping more than one lets a listing find a node
   * that registers meanwhile. Each also leaves an empty object for good, for {@link #rulesOut}.
   */
  private static final int KEPT = 16;

  private NodeDirectory() {}

  /** Hears of a start that is about to be stored. It may be, even if it then fails. */
  @FunctionalInterface
  public interface AttemptListener {
    void onAttempt(Incarnation start) throws IOException;
  }

  /** Takes the node's next incarnation, unless another start takes it at the same moment. */
  public static Optional<Incarnation> register(ObjectStore store, NodeInfo node, long token)
      throws IOException {
    return register(store, node, token, _ -> {});
  }

  public static Optional<Incarnation> register(
      ObjectStore store, NodeInfo node, long token, AttemptListener listener) throws IOException {
    String prefix = prefix(node.role(), node.id());
    List<String> earlier = keysUnder(store, prefix);
    long number = earlier.stream().mapToLong(NodeDirectory::numberIn).max().orElse(0) + 1;
    Incarnation taken = new Incarnation(node, number, token);
    // Now, since the starts of an earlier release delete records and leave nothing in their place.
    store.put(pastKeyOf(taken), Slice.EMPTY);
    listener.onAttempt(taken);
    // The reading settles who won: a retried put can meet its own object, and a slow one can fill
    // a number that a later start has already deleted.
    boolean _ = store.putIfAbsent(prefix + number, FORMAT.encode(taken));
    if (!newest(store, node).equals(Optional.of(taken))) {
      return Optional.empty();
    }
    for (String key : earlier) {
      if (numberIn(key) <= number - KEPT) {
        Optional<Incarnation> past = load(store, key);
        if (past.isPresent()) {
          store.put(pastKeyOf(past.get()), Slice.EMPTY);
        }
        store.delete(key);
      }
    }
    return Optional.of(taken);
  }

  /**
   * Stores a successor that never runs, unless a start has taken its number. A process of any
   * release then ends, as it does when its node is started again. Returns that successor.
   */
  public static Incarnation fence(ObjectStore store, Incarnation start) throws IOException {
    Incarnation successor = new Incarnation(start.node(), start.number() + 1, start.token() + 1);
    boolean _ = store.putIfAbsent(keyOf(successor), FORMAT.encode(successor));
    return successor;
  }

  /** The newest incarnation of each role that has started under an id. */
  public static List<Incarnation> namesakes(ObjectStore store, String id) throws IOException {
    List<Incarnation> found = new ArrayList<>();
    for (Role role : Role.values()) {
      found.addAll(newestUnder(store, prefix(role, id), List.of()));
    }
    return found;
  }

  /** The newest incarnation with a node's role and id, if it has ever started. */
  public static Optional<Incarnation> newest(ObjectStore store, NodeInfo node) throws IOException {
    return newestUnder(store, prefix(node.role(), node.id()), List.of()).stream().findFirst();
  }

  /** Whether this store has no record of having given an incarnation out. */
  public static boolean rulesOut(ObjectStore store, Incarnation start) throws IOException {
    return load(store, keyOf(start)).filter(stored -> stored.token() == start.token()).isEmpty()
        && store.get(pastKeyOf(start)).isEmpty();
  }

  /**
   * The newest incarnation of each node of one role, sorted by id.
   *
   * @param known an earlier answer, so that only new starts need be fetched
   */
  public static List<Incarnation> newest(ObjectStore store, Role role, List<Incarnation> known)
      throws IOException {
    return newestUnder(store, prefix(role), known);
  }

  /** The newest incarnation of each node that has ever started. */
  public static List<Incarnation> newest(ObjectStore store) throws IOException {
    List<Incarnation> found = new ArrayList<>();
    for (Role role : Role.values()) {
      found.addAll(newest(store, role, List.of()));
    }
    return found;
  }

  /** The nodes of one role, sorted by id. */
  public static List<NodeInfo> list(ObjectStore store, Role role) throws IOException {
    return newest(store, role, List.of()).stream().map(Incarnation::node).toList();
  }

  private static List<Incarnation> newestUnder(
      ObjectStore store, String prefix, List<Incarnation> known) throws IOException {
    Map<String, Long> numbers = new TreeMap<>();
    for (String key : keysUnder(store, prefix)) {
      numbers.merge(folderOf(key), numberIn(key), Math::max);
    }
    List<String> keys =
        numbers.entrySet().stream().map(node -> node.getKey() + "/" + node.getValue()).toList();
    Map<String, Incarnation> knownByKey =
        known.stream().collect(Collectors.toMap(NodeDirectory::keyOf, start -> start));
    Map<String, byte[]> fetched =
        store.getAll(keys.stream().filter(key -> !knownByKey.containsKey(key)).toList());
    List<Incarnation> found = new ArrayList<>();
    for (String key : keys) {
      if (knownByKey.containsKey(key)) {
        found.add(knownByKey.get(key));
      } else if (fetched.containsKey(key)) {
        decode(key, fetched.get(key)).ifPresent(found::add);
      } else {
        // A later start has deleted it since the listing.
        found.addAll(newestUnder(store, folderOf(key) + "/", List.of()));
      }
    }
    return found;
  }

  /** Leaves out what other programs have put there. */
  private static List<String> keysUnder(ObjectStore store, String prefix) throws IOException {
    return store.list(prefix).stream().filter(KEY.asMatchPredicate()).toList();
  }

  private static Optional<Incarnation> load(ObjectStore store, String key) throws IOException {
    return store.get(key).flatMap(bytes -> decode(key, bytes));
  }

  private static Optional<Incarnation> decode(String key, byte[] stored) {
    try {
      return Optional.of(FORMAT.decode(stored)).filter(found -> key.equals(keyOf(found)));
    } catch (MalformedException stray) {
      LOG.warn("ignoring {} in the object store: {}", key, stray.getMessage());
      return Optional.empty();
    }
  }

  private static String keyOf(Incarnation start) {
    return prefix(start.node().role(), start.node().id()) + start.number();
  }

  private static String pastKeyOf(Incarnation start) {
    NodeInfo node = start.node();
    return "incarnations/past/%s/%s/%s-%s"
        .formatted(node.role().label(), node.id(), start.number(), start.token());
  }

  private static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/'));
  }

  private static long numberIn(String key) {
    return Long.parseLong(key.substring(key.lastIndexOf('/') + 1));
  }

  private static String prefix(Role role) {
    return "incarnations/" + role.label() + "/";
  }

  private static String prefix(Role role, String id) {
    return prefix(role) + id + "/";
  }
}
