package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.ByteKeyTable;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.regex.RequiredTexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of many numbered conditions on one label accept a value. Those that list their values
 * are looked up. The others are tested, and the outcome is remembered. Thread-safe.
 */
final class LabelFilter {
  static final int[] NONE = {};

  private static final int REMEMBERED_PER_TEST = 1024;
  private static final int REMEMBERED_VALUE_BYTES_MAX = 64;

  /** Immutable, so threads may share the array of these without a lock. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Outcome(BitSet tried, byte[] value, int[] accepting) {}

  final byte[] nameBytes;
  private final String name;
  private final ByteKeyTable listed;

  /** For each listed value, the conditions that list it. */
  private final int[][] listing;

  private final Matcher[] tests;
  private final int[] testNumbers;
  private final long[] requiredLetters;
  private final @Nullable Outcome[] remembered;

  /** The numbers of the conditions that count, or null if all do. */
  private final @Nullable BitSet chosen;

  /** The places of their tests. */
  private final BitSet tried = new BitSet();

  private final int triedHash;

  LabelFilter(
      String name,
      Map<Integer, Condition> conditions,
      int rememberedMax,
      Function<Condition, Matcher> compiler) {
    this.name = name;
    nameBytes = name.getBytes(UTF_8);
    listed = new ByteKeyTable();
    List<List<Integer>> numbersOfValue = new ArrayList<>();
    List<Matcher> matchers = new ArrayList<>();
    List<Integer> numbers = new ArrayList<>();
    conditions.forEach(
        (number, condition) -> {
          Matcher matcher =
              condition.type() == Matcher.Type.EQUAL ? null : compiler.apply(condition);
          List<String> values =
              matcher == null ? List.of(condition.value()) : matcher.requiredValues();
          if (values == null) {
            matchers.add(matcher);
            numbers.add(number);
            return;
          }
          for (String value : values) {
            byte[] bytes = value.getBytes(UTF_8);
            int place = listed.intern(bytes, 0, bytes.length);
            if (place == numbersOfValue.size()) {
              numbersOfValue.add(new ArrayList<>(1));
            }
            numbersOfValue.get(place).add(number);
          }
        });
    listing = numbersOfValue.stream().map(LabelFilter::toArray).toArray(int[][]::new);
    tests = matchers.toArray(Matcher[]::new);
    testNumbers = toArray(numbers);
    requiredLetters = matchers.stream().mapToLong(Matcher::requiredLetters).toArray();
    long slots = Math.min(rememberedMax, (long) REMEMBERED_PER_TEST * tests.length);
    remembered = new Outcome[(int) Long.highestOneBit(slots)];
    chosen = null;
    tried.set(0, tests.length);
    triedHash = 0;
  }

  private LabelFilter(LabelFilter all, BitSet chosen) {
    name = all.name;
    nameBytes = all.nameBytes;
    listed = all.listed;
    listing = all.listing;
    tests = all.tests;
    testNumbers = all.testNumbers;
    requiredLetters = all.requiredLetters;
    remembered = all.remembered;
    this.chosen = chosen;
    IntStream.range(0, tests.length).filter(at -> chosen.get(testNumbers[at])).forEach(tried::set);
    triedHash = tried.hashCode();
  }

  /** One that shares this one's tables and knows only these conditions. Null if it has none. */
  @Nullable LabelFilter only(BitSet numbers) {
    if (numbers().noneMatch(numbers::get)) {
      return null;
    }
    return numbers().allMatch(numbers::get) ? this : new LabelFilter(this, numbers);
  }

  private IntStream numbers() {
    return IntStream.concat(
        Arrays.stream(testNumbers),
        Arrays.stream(listing)
            .mapMultiToInt(
                (numbers, sink) -> {
                  for (int number : numbers) {
                    sink.accept(number);
                  }
                }));
  }

  private static int[] toArray(List<Integer> numbers) {
    int[] array = new int[numbers.size()];
    Arrays.setAll(array, numbers::get);
    return array;
  }

  /** How many conditions a value that is not remembered is tested against. */
  int tests() {
    return tried.cardinality();
  }

  /** Selects every series that a condition accepts, and perhaps more. */
  Selection covering() {
    if (!tried.isEmpty()) {
      return Selection.of();
    }
    IntStream places = IntStream.range(0, listed.size()).filter(at -> listingAt(at).length > 0);
    return Selection.of(Matcher.anyOf(name, places.mapToObj(listed::text).toList()));
  }

  /** The numbers of the conditions that accept the value. The array may be shared. */
  int[] accepting(byte[] bytes, int from, int to) {
    int place = listing.length == 0 ? -1 : listed.find(bytes, from, to);
    return join(
        place < 0 ? NONE : listingAt(place), tried.isEmpty() ? NONE : passed(bytes, from, to));
  }

  private int[] listingAt(int place) {
    int[] numbers = listing[place];
    BitSet counted = chosen;
    return counted == null ? numbers : Arrays.stream(numbers).filter(counted::get).toArray();
  }

  private int[] passed(byte[] bytes, int from, int to) {
    // A fleet has more devices than can be remembered, and most tests fail on their letters alone.
    long missing = ~RequiredTexts.lettersOf(bytes, from, to);
    int first = tried.nextSetBit(0);
    while (first >= 0 && (requiredLetters[first] & missing) != 0) {
      first = tried.nextSetBit(first + 1);
    }
    if (first < 0) {
      return NONE;
    }
    int slot = (ByteKeyTable.hash(bytes, from, to) + triedHash) & (remembered.length - 1);
    Outcome known = remembered[slot];
    if (known != null
        && Arrays.equals(known.value, 0, known.value.length, bytes, from, to)
        && known.tried.equals(tried)) {
      return known.accepting;
    }
    int[] accepting = NONE;
    int count = 0;
    for (int index = first; index >= 0; index = tried.nextSetBit(index + 1)) {
      if ((requiredLetters[index] & missing) == 0 && tests[index].matches(bytes, from, to - from)) {
        accepting = count < accepting.length ? accepting : Arrays.copyOf(accepting, 2 * count + 1);
        accepting[count++] = testNumbers[index];
      }
    }
    accepting = count == accepting.length ? accepting : Arrays.copyOf(accepting, count);
    if (to - from + Integer.BYTES * count <= REMEMBERED_VALUE_BYTES_MAX) {
      remembered[slot] = new Outcome(tried, Arrays.copyOfRange(bytes, from, to), accepting);
    }
    return accepting;
  }

  static int[] join(int[] first, int[] second) {
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    int[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
