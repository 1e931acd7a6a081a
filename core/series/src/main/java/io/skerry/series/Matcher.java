package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.regex.Regex;
import io.skerry.series.regex.RequiredTexts;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A condition on one label. A missing label has the empty value. Immutable and thread-safe. */
public final class Matcher {
  /** The four PromQL match operators. */
  public enum Type {
    EQUAL("="),
    NOT_EQUAL("!="),
    REGEX("=~"),
    NOT_REGEX("!~");

    private final String symbol;

    Type(String symbol) {
      this.symbol = symbol;
    }

    public String symbol() {
      return symbol;
    }
  }

  /**
   * It accepts all, and makes a scan give a pair's copies with what an import needs to join them as
   * before. If it is the first matcher on the replica, each copy keeps its stored key, mark and
   * all.
   */
  public static final Matcher COPIES_FOR_IMPORT = new Matcher(Type.REGEX, "", ".*").asOnReplica();

  /**
   * The same for an import at format level 6, where each key stands alone. Every copy keeps its
   * voids, and that of points with no mark comes last, so that it also wins below that level.
   */
  public static final Matcher COPIES_AS_STORED = new Matcher(Type.REGEX, "", "(.*)").asOnReplica();

  private static final String UP_TO_REVISION = "revision<=";

  private final Type type;
  private final String name;
  private final String value;
  private final byte[] nameBytes;
  private final boolean onMetricName;
  private final boolean negated;
  private final ValuePattern pattern;
  private final boolean onReplica;

  /**
   * Compiles a matcher.
   *
   * @throws IllegalArgumentException if a regular expression is malformed or too large
   */
  public Matcher(Type type, String name, String value) {
    this(type, name, value, patternOf(type, value, Regex::compile));
  }

  /** Compiles a matcher that the cluster has {@linkplain Regex#compileAccepted taken already}. */
  public static Matcher accepted(Type type, String name, String value) {
    return name.isEmpty() && value.startsWith(UP_TO_REVISION)
        ? upToRevision(Integer.parseInt(value.substring(UP_TO_REVISION.length())))
        : new Matcher(type, name, value, patternOf(type, value, Regex::compileAccepted));
  }

  /**
   * Passes over the keys of higher {@linkplain io.skerry.base.RevisionMarks revisions}. It is an
   * ordinary matcher on their mark, which no selector can name. So it reaches every index, second
   * scan and cached result that a selector does.
   */
  public static Matcher upToRevision(int highest) {
    return new Matcher(
        Type.REGEX, "", UP_TO_REVISION + highest, new ValuePattern.UpToRevision(highest));
  }

  /** Whether it is one of {@link #upToRevision}. */
  public boolean limitsRevision() {
    return pattern instanceof ValuePattern.UpToRevision;
  }

  private static ValuePattern patternOf(Type type, String value, Function<String, Regex> compiler) {
    return type == Type.REGEX || type == Type.NOT_REGEX
        ? ValuePattern.compile(value, compiler)
        : ValuePattern.of(value);
  }

  private Matcher(Type type, String name, String value, ValuePattern pattern) {
    this(type, name, value, pattern, false);
  }

  private Matcher(Type type, String name, String value, ValuePattern pattern, boolean onReplica) {
    this.onReplica = onReplica;
    this.type = type;
    this.name = name;
    this.value = value;
    nameBytes = name.getBytes(UTF_8);
    onMetricName = name.equals(Labels.METRIC_NAME);
    negated = type == Type.NOT_EQUAL || type == Type.NOT_REGEX;
    this.pattern = pattern;
  }

  /** Accepts these values, of which there must be one at least. */
  public static Matcher anyOf(String name, List<String> values) {
    String regex = values.stream().map(Regex::quote).collect(Collectors.joining("|"));
    return new Matcher(Type.REGEX, name, regex, ValuePattern.anyOf(values));
  }

  /**
   * Accepts the values that pass a test. It cannot be stored or sent.
   *
   * @param description tells it from other tests
   */
  public static Matcher testing(String name, String description, Predicate<String> test) {
    return new Matcher(Type.REGEX, name, description, new ValuePattern.Tested(test));
  }

  public static Matcher equal(String name, String value) {
    return new Matcher(Type.EQUAL, name, value);
  }

  public static Matcher metric(String metric) {
    return equal(Labels.METRIC_NAME, metric);
  }

  /** Accepts just the values that this one does not. */
  public Matcher negated() {
    Type opposite =
        switch (type) {
          case EQUAL -> Type.NOT_EQUAL;
          case NOT_EQUAL -> Type.EQUAL;
          case REGEX -> Type.NOT_REGEX;
          case NOT_REGEX -> Type.REGEX;
        };
    return new Matcher(opposite, name, value, pattern);
  }

  public Type type() {
    return type;
  }

  public String name() {
    return name;
  }

  public String value() {
    return value;
  }

  /** The label's name in UTF-8. Not a copy. */
  public byte[] nameBytes() {
    return nameBytes;
  }

  public boolean onMetricName() {
    return onMetricName;
  }

  /** The same, for a label that is the cluster's replica label. */
  public Matcher asOnReplica() {
    return new Matcher(type, name, value, pattern, true);
  }

  /** Whether a stored key that lacks the label is judged by the replica that sent it. */
  public boolean onReplica() {
    return onReplica;
  }

  /**
   * The only values that match, as for {@code ="a"} or {@code =~"a|b"}: ascending, distinct and
   * none empty, so an index can look them up. Null if other values, or a missing label, can match.
   */
  public @Nullable List<String> requiredValues() {
    List<String> listed = listedValues();
    return listed == null || matchesEmpty() ? null : listed;
  }

  /** The same, but they may include the empty value, which stands for a missing label. */
  public @Nullable List<String> listedValues() {
    return !negated && !onReplica && pattern instanceof ValuePattern.AnyOf anyOf
        ? anyOf.values()
        : null;
  }

  /** A value whose {@link RequiredTexts#lettersOf letters} lack any of these does not match. */
  public long requiredLetters() {
    return negated ? 0 : pattern.requiredLetters();
  }

  /** An equal matcher that tells of its {@linkplain Regex#matches work}, on the matching thread. */
  public Matcher reporting(IntConsumer onSteps) {
    return pattern instanceof ValuePattern.General general
        ? new Matcher(
            type, name, value, new ValuePattern.General(general.regex(), onSteps), onReplica)
        : this;
  }

  /** Whether it has an expression that only {@link #accepted} takes. */
  public boolean isOverLimit() {
    return pattern instanceof ValuePattern.General general && general.regex().isOverLimit();
  }

  /** Whether a series without this label matches. */
  public boolean matchesEmpty() {
    return matches(nameBytes, 0, 0);
  }

  public boolean matches(String labelValue) {
    byte[] bytes = labelValue.getBytes(UTF_8);
    return matches(bytes, 0, bytes.length);
  }

  /** Whether this UTF-8 label value matches. */
  public boolean matches(byte[] bytes, int offset, int length) {
    return pattern.matches(bytes, offset, offset + length) != negated;
  }

  public boolean matches(Labels labels) {
    return matches(labels.get(name));
  }

  /** Whether this matcher's label, within a {@link LabelKeys label key}, matches. */
  public boolean matchesKey(byte[] key, int offset, int length) {
    long span = LabelKeys.find(key, offset, length, nameBytes);
    if (onReplica && span == LabelKeys.ABSENT) {
      span = LabelKeys.findReplica(key, offset, length);
    }
    return pattern.matches(key, LabelKeys.start(span), LabelKeys.end(span)) != negated;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Matcher matcher
        && type == matcher.type
        && onReplica == matcher.onReplica
        && name.equals(matcher.name)
        && value.equals(matcher.value);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * type.symbol().hashCode() + name.hashCode()) + value.hashCode();
  }

  @Override
  public String toString() {
    return Labels.quoteName(name) + type.symbol() + Labels.quote(value);
  }
}
