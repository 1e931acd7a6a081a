package io.skerry.base.cluster;

import static java.util.stream.Collectors.joining;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The format level in the object store, and the levels that each node can run at. Calls block.
 *
 * <p>The level is the last of a chain of steps, each written by put-if-absent. A starting node
 * writes its levels and then reads the chain; a raise writes a proposal and then reads the nodes.
 * So when the two race, one sees the other. A node that finds a proposal beyond it withdraws it by
 * taking the next step itself, which is the step that the raise needs.
 */
public final class LevelStore {
  private static final String STEPS = "formats/levels/";

  /** Empty objects named NODE/START-LEVEL, so that one listing tells of every node. */
  private static final String NODES = "formats/nodes/";

  private static final Pattern STEP_KEY = Pattern.compile(STEPS + "[0-9]{12,}");
  private static final Pattern NODE_KEY = Pattern.compile(NODES + ".+/[0-9]{12,}-[0-9]{1,9}");

  private static final int MAX_NAMED_NODES = 10;

  /** Every release must be able to read this, if only to say why it will not start. */
  private static final StoredFormat<Step> STEP = StoredFormat.of("skerry-level", 1, Step.class);

  /**
   * One link of the chain.
   *
   * @param proposed above the level while a raise is checking the nodes
   */
  record Step(long number, int level, int proposed) {
    Step next(int nextLevel, int nextProposed) {
      return new Step(number + 1, nextLevel, nextProposed);
    }
  }

  private final ObjectStore store;

  public LevelStore(ObjectStore store) {
    this.store = store;
  }

  public int level() throws IOException {
    return last().level;
  }

  /** The level at which the cluster was formatted, or at which it was restored. */
  public int firstLevel() throws IOException {
    return store.get(numbered(STEPS, 1)).map(bytes -> STEP.decode(bytes).level).orElse(1);
  }

  /** For a command that goes straight to the store: the level, unless this release is too old. */
  public int readableLevel() throws IOException {
    return requireReadable(level());
  }

  /** The same for a command that changes the store, which must not be of an earlier level. */
  public int writableLevel() throws IOException {
    int level = readableLevel();
    if (level < Levels.OF_THIS_RELEASE.oldest()) {
      throw new IOException(tooNew(level, Levels.OF_THIS_RELEASE));
    }
    return level;
  }

  /** Returns the level of a store or a backup, unless this release is too old for it. */
  public static int requireReadable(int level) throws IOException {
    if (level > Levels.OF_THIS_RELEASE.newest()) {
      throw new IOException(
          ("this release is too old for the store: it reads format levels up to %d, and the data is"
                  + " at level %d. Use the newer release")
              .formatted(Levels.OF_THIS_RELEASE.newest(), level));
    }
    return level;
  }

  /**
   * Records what a starting node can run at, and returns the cluster's level.
   *
   * @param start a number that rises with each start of the node
   */
  public int join(String node, long start, Levels own) throws IOException, LevelException {
    // A node that cannot run leaves no record, which would stand in the way of the next raise.
    check(last(), own);
    String key = numbered(NODES + node + "/", start) + "-" + own.newest();
    store.put(key, Slice.EMPTY);
    Step last = last();
    while (last.proposed > own.newest() && last.level <= own.newest()) {
      var _ = append(last.next(last.level, last.level));
      last = last();
    }
    check(last, own);
    for (String other : records(NODES + node + "/")) {
      if (other.compareTo(key) < 0) {
        store.delete(other);
      }
    }
    return last.level;
  }

  private static void check(Step step, Levels own) throws LevelException {
    if (step.level > own.newest()) {
      throw new LevelException(
          ("this release is too old for the cluster: it reads format levels up to %d, and an"
                  + " upgrade to level %d has been finalized. Start the newer release")
              .formatted(own.newest(), step.level));
    }
    if (step.level < own.oldest()) {
      throw new LevelException(tooNew(step.level, own));
    }
  }

  private static String tooNew(int level, Levels own) {
    return ("this release is too new for the cluster: it needs format level %d, and the cluster is"
            + " at %d. Stop every node and run 'skerry upgrade --stopped --store STORE', or upgrade"
            + " one release at a time and finalize each")
        .formatted(own.oldest(), level);
  }

  /** The newest level that each node read at its latest start, by id. */
  public Map<String, Integer> nodes() throws IOException {
    Map<String, Integer> nodes = new TreeMap<>();
    for (String key : records(NODES)) {
      nodes.put(nodeOf(key), levelOf(key));
    }
    return nodes;
  }

  /** Starts a newly formatted cluster, which has no nodes yet, at this release's newest level. */
  public void format(Levels own) throws IOException {
    var _ = append(new Step(1, own.newest(), own.newest()));
    SettingsStore.barEarlierReleases(store, level());
  }

  /** Raises the level, unless a node cannot read it. The level never falls. */
  public void raise(int target) throws IOException, LevelException {
    for (Step last = last(); last.level < target; last = last()) {
      refuseNodesBelow(target);
      fenceUncounted();
      Step proposal = last.next(last.level, target);
      if (append(proposal)) {
        refuseNodesBelow(target);
        var _ = append(proposal.next(target, target));
      }
    }
    SettingsStore.barEarlierReleases(store, level());
  }

  /**
   * A node that was forgotten may only be paused or cut off, and may not read the next level. Once
   * it is fenced, no later process talks to it, and it ends.
   */
  private void fenceUncounted() throws IOException {
    List<Incarnation> starts = NodeDirectory.newest(store);
    Set<String> counted = nodes().keySet();
    for (Incarnation start : starts) {
      if (!counted.contains(start.node().id())) {
        var _ = NodeDirectory.fence(store, start);
      }
    }
  }

  /**
   * Raises the level of a cluster whose nodes are said to be stopped, by forgetting them all. One
   * that starts meanwhile stops the raise, or is refused.
   */
  public void raiseStopped(int target) throws IOException {
    if (level() >= target) {
      return;
    }
    // The earliest releases stored no settings, and a cluster at this level must have them.
    SettingsStore.update(store, same -> same);
    for (String key : records(NODES)) {
      store.delete(key);
    }
    try {
      raise(target);
    } catch (LevelException started) {
      throw new IOException("a node has started meanwhile. Stop it, and try again", started);
    }
  }

  /** Throws, and names the nodes, if some cannot read this level. */
  public void refuseNodesBelow(int target) throws IOException, LevelException {
    List<String> behind =
        nodes().entrySet().stream()
            .filter(node -> node.getValue() < target)
            .map(Map.Entry::getKey)
            .toList();
    if (!behind.isEmpty()) {
      int unnamed = behind.size() - MAX_NAMED_NODES;
      throw new LevelException(
          ("format level %d needs the new release on %s%s. Upgrade each, or forget one that is"
                  + " gone for good")
              .formatted(
                  target,
                  behind.stream().limit(MAX_NAMED_NODES).collect(joining(", ")),
                  unnamed > 0 ? " and " + unnamed + " more" : ""));
    }
  }

  /**
   * The records of a node's starts so far, to {@link #forget(List)} once it is known to be down.
   */
  public List<String> recordsOf(String node) throws IOException {
    // The name comes from a request, so it is only compared, and never made into a key.
    return records(NODES).stream().filter(key -> nodeOf(key).equals(node)).toList();
  }

  /**
   * Stops counting these starts. One of an earlier release is fenced first, since it may only be
   * paused or cut off, and would run on uncounted. Should the node start again, it joins again.
   */
  public void forget(List<String> records) throws IOException {
    for (String key : records) {
      forget(key, NodeDirectory.namesakes(store, nodeOf(key)));
    }
  }

  /** The same for one start, whose id a node of another role has taken. */
  public void forget(Incarnation start) throws IOException {
    for (String key : recordsOf(start.node().id())) {
      if (key.startsWith(prefixOf(start))) {
        forget(key, List.of(start));
      }
    }
  }

  private void forget(String key, List<Incarnation> starts) throws IOException {
    for (Incarnation start : starts) {
      if (key.startsWith(prefixOf(start)) && levelOf(key) < Levels.OF_THIS_RELEASE.newest()) {
        var _ = NodeDirectory.fence(store, start);
      }
    }
    store.delete(key);
  }

  private static String prefixOf(Incarnation start) {
    return numbered(NODES + start.node().id() + "/", start.number()) + "-";
  }

  private static String nodeOf(String key) {
    return key.substring(NODES.length(), key.lastIndexOf('/'));
  }

  private static int levelOf(String key) {
    return Integer.parseInt(key.substring(key.lastIndexOf('-') + 1));
  }

  private List<String> records(String prefix) throws IOException {
    return store.list(prefix).stream().filter(NODE_KEY.asMatchPredicate()).toList();
  }

  private Step last() throws IOException {
    List<String> keys = store.list(STEPS).stream().filter(STEP_KEY.asMatchPredicate()).toList();
    if (keys.isEmpty()) {
      return new Step(0, 1, 1);
    }
    String key = keys.getLast();
    return STEP.decode(store.get(key).orElseThrow(() -> new NoSuchFileException(key)));
  }

  private boolean append(Step step) throws IOException {
    return store.putIfAbsent(numbered(STEPS, step.number), STEP.encode(step));
  }

  /** Keys sort as their numbers do. */
  private static String numbered(String prefix, long number) {
    return prefix + String.format(Locale.ROOT, "%012d", number);
  }
}
