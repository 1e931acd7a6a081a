package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.ByteKeyTable;
import io.skerry.series.Condition;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds which of many selectors match a series, without trying each. A selector is filed under its
 * <i>anchor</i>, the condition that it shares with the fewest others, and the rest of it is tried
 * only on series that pass the anchor, which is never on the replica. Selectors go by their
 * positions in the list.
 *
 * <p>Selectors that are confined to one {@code db} are filed apart, since a tenant's must cost the
 * series of others nothing. Thread-safe.
 */
public final class SelectorIndex {
  private static final Logger LOG = LoggerFactory.getLogger(SelectorIndex.class);
  private static final String DB = "db";
  private static final byte[] DB_BYTES = DB.getBytes(UTF_8);

  /** The anchor of a selector with no conditions. */
  private static final Condition ALWAYS =
      new Condition(Matcher.Type.REGEX, Labels.METRIC_NAME, ".*");

  private final List<Selector> selectors;
  private final Map<Condition, Matcher> compiled;
  private final Condition[] anchors;

  /** What is left of each selector without its anchor, compiled when first needed. */
  private final @Nullable Selection[] rests;

  /** The numbers of the selectors that have a condition on the metric. */
  private final BitSet namingMetrics;

  private final boolean namesMetrics;
  private final boolean namesReplicas;
  private final Anchors unconfined;
  private final ByteKeyTable dbs;

  /** By the number of the db. */
  private final Anchors[] confined;

  /**
   * Builds the index.
   *
   * @param rememberedMax for how many label values it keeps the outcome of regular expressions
   */
  public SelectorIndex(List<Selector> selectors, int rememberedMax) {
    this(selectors, rememberedMax, new ConcurrentHashMap<>());
  }

  /** Builds one that shares its matchers with other indexes, through a thread-safe map. */
  public SelectorIndex(
      List<Selector> selectors, int rememberedMax, Map<Condition, Matcher> compiled) {
    this.selectors = selectors;
    this.compiled = compiled;
    anchors = new Condition[selectors.size()];
    rests = new Selection[selectors.size()];
    Map<Condition, Integer> sharers = new HashMap<>();
    namingMetrics = new BitSet();
    for (int number = 0; number < anchors.length; number++) {
      for (Condition condition : selectors.get(number).conditions()) {
        sharers.merge(condition, 1, Integer::sum);
        if (condition.label().equals(Labels.METRIC_NAME)) {
          namingMetrics.set(number);
        }
      }
    }
    namesMetrics = !namingMetrics.isEmpty();
    namesReplicas = sharers.keySet().stream().anyMatch(Condition::onReplica);
    Comparator<Condition> narrowestFirst =
        Comparator.comparing(SelectorIndex::isNegated)
            .thenComparing(condition -> sharers.getOrDefault(condition, 0))
            .thenComparing(condition -> condition.label().equals(Labels.METRIC_NAME))
            .thenComparing(Condition::type);
    Map<String, List<Integer>> byDb = new TreeMap<>();
    for (int number = 0; number < anchors.length; number++) {
      Condition anchor =
          selectors.get(number).conditions().stream()
              .filter(each -> !each.onReplica())
              .min(narrowestFirst)
              .orElse(ALWAYS);
      anchors[number] = anchor;
      List<String> asked = dbsOf(selectors.get(number));
      // One that asks for two dbs matches nothing, and must cost neither of them anything.
      if (asked.size() <= 1) {
        byDb.computeIfAbsent(String.join("", asked), _ -> new ArrayList<>()).add(number);
      }
    }
    unconfined = file(Objects.requireNonNullElse(byDb.remove(""), List.of()), rememberedMax);
    dbs = new ByteKeyTable();
    confined = new Anchors[byDb.size()];
    byDb.forEach(
        (db, numbers) -> {
          byte[] name = db.getBytes(UTF_8);
          confined[dbs.intern(name, 0, name.length)] = file(numbers, rememberedMax);
        });
  }

  private static List<String> dbsOf(Selector selector) {
    return selector.conditions().stream()
        .filter(each -> each.type() == Matcher.Type.EQUAL && each.label().equals(DB))
        .filter(each -> !each.onReplica())
        .map(Condition::value)
        .distinct()
        .toList();
  }

  private Anchors file(List<Integer> numbers, int rememberedMax) {
    Map<String, Map<Integer, Condition>> byLabel = new TreeMap<>();
    for (int number : numbers) {
      Condition anchor = anchors[number];
      byLabel.computeIfAbsent(anchor.label(), _ -> new LinkedHashMap<>()).put(number, anchor);
    }
    Map<Integer, Condition> onMetric = byLabel.remove(Labels.METRIC_NAME);
    return new Anchors(
        byLabel.entrySet().stream()
            .map(
                label ->
                    new LabelFilter(
                        label.getKey(),
                        label.getValue(),
                        shareOf(rememberedMax, label.getValue().size()),
                        this::matcherOf))
            .toArray(LabelFilter[]::new),
        onMetric == null
            ? null
            : new LabelFilter(Labels.METRIC_NAME, onMetric, 1, this::matcherOf));
  }

  private SelectorIndex(SelectorIndex all, BitSet numbers) {
    selectors = all.selectors;
    compiled = all.compiled;
    anchors = all.anchors;
    rests = all.rests;
    namingMetrics = all.namingMetrics;
    namesMetrics = namingMetrics.intersects(numbers);
    namesReplicas = all.namesReplicas;
    unconfined = all.unconfined.only(numbers);
    dbs = all.dbs;
    confined = Arrays.stream(all.confined).map(each -> each.only(numbers)).toArray(Anchors[]::new);
  }

  /**
   * An index of some of the whole list's selectors, under the same numbers. It shares this one's
   * tables, takes a few bits for each selector, and never tries the others.
   */
  public SelectorIndex only(BitSet numbers) {
    return new SelectorIndex(this, numbers);
  }

  /** Whether a selector singles out metrics, and not keys. */
  public boolean isAnchoredOnMetric(int number) {
    return anchors[number].label().equals(Labels.METRIC_NAME)
        && dbsOf(selectors.get(number)).stream().allMatch(String::isEmpty);
  }

  private int shareOf(int total, int conditions) {
    return (int) Math.ceilDiv((long) total * conditions, selectors.size());
  }

  private Matcher matcherOf(Condition condition) {
    return condition.type() == Matcher.Type.EQUAL
        ? condition.compile()
        : compiled.computeIfAbsent(condition, SelectorIndex::compile);
  }

  /**
   * Compiles a condition of a delete or a rule. The warning has no values, as logs outlive them.
   */
  private static Matcher compile(Condition condition) {
    Matcher matcher = condition.compile();
    if (matcher.isOverLimit()) {
      LOG.warn(
          "A delete or retention rule from an earlier release has a regular expression on the label"
              + " {} that is over the size limit. It is applied as written, which can slow reads"
              + " until the delete is purged or the rule removed",
          condition.label());
    }
    return matcher;
  }

  private static boolean isNegated(Condition condition) {
    return condition.type() == Matcher.Type.NOT_EQUAL || condition.type() == Matcher.Type.NOT_REGEX;
  }

  /** The most look-ups and tests that a key takes before any anchor has accepted it. */
  public int stepsPerKey() {
    return unconfined.stepsPerKey()
        + Arrays.stream(confined).mapToInt(Anchors::stepsPerKey).max().orElse(0);
  }

  /** A few selections that have between them every series that a selector matches, and more. */
  public List<Selection> covering() {
    List<Selection> each = new ArrayList<>(unconfined.covering());
    for (int db = 0; db < confined.length; db++) {
      List<Matcher> inDb = List.of(Matcher.equal(DB, dbs.text(db)));
      confined[db].covering().forEach(selection -> each.add(selection.and(inDb)));
    }
    return each.contains(Selection.of()) ? List.of(Selection.of()) : each;
  }

  /** No selector matches a series unless this or {@link #singlesOutMetric} holds. */
  public boolean singlesOutKey(byte[] key, int offset, int length) {
    Anchors ofDb = ofDbOf(key, offset, length);
    return ofDb.areOnMetrics()
        || ofDb.passedByKey(key, offset, length).length > 0
        || unconfined.passedByKey(key, offset, length).length > 0;
  }

  public boolean singlesOutMetric(String metric) {
    return unconfined.passedByMetric(metric).length > 0;
  }

  /** Whether any selector can match a series whose key is not singled out. */
  public boolean singlesOutMetrics() {
    return unconfined.areOnMetrics();
  }

  /** Whether two series with one key can match different selectors. */
  public boolean namesMetrics() {
    return namesMetrics;
  }

  /** Whether the copies of an HA pair's series may match different selectors. */
  public boolean namesReplicas() {
    return namesReplicas;
  }

  /** The numbers of the selectors that match, in any order. */
  public int[] matching(SeriesKey key) {
    int[] anchored =
        LabelFilter.join(
            unconfined.passedBy(key),
            ofDbOf(key.bytes(), key.offset(), key.length()).passedBy(key));
    if (anchored.length == 0) {
      return anchored;
    }
    int[] matching = new int[anchored.length];
    int count = 0;
    for (int number : anchored) {
      if (rest(number).matches(key)) {
        matching[count++] = number;
      }
    }
    return count == matching.length ? matching : Arrays.copyOf(matching, count);
  }

  private Anchors ofDbOf(byte[] key, int offset, int length) {
    if (confined.length == 0) {
      return Anchors.NONE;
    }
    long span = LabelKeys.find(key, offset, length, DB_BYTES);
    int db = dbs.find(key, LabelKeys.start(span), LabelKeys.end(span));
    return db < 0 ? Anchors.NONE : confined[db];
  }

  /** Threads may each compile it, which is harmless since a selection is immutable. */
  private Selection rest(int number) {
    Selection rest = rests[number];
    if (rest == null) {
      rest =
          Selection.of(
              selectors.get(number).conditions().stream()
                  .filter(condition -> !condition.equals(anchors[number]))
                  .map(this::matcherOf)
                  .toArray(Matcher[]::new));
      rests[number] = rest;
    }
    return rest;
  }
}
