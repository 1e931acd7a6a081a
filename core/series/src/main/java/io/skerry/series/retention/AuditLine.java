package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who asked for a delete or a purge, when, and for what. It is kept for good, so it has digests in
 * place of the label values that the request named.
 *
 * @param id of the delete, or of the latest delete before the purge
 * @param deleted empty for a purge
 */
public record AuditLine(long id, long askedAtMillis, String asker, Optional<Masked> deleted) {
  private static final int DIGEST_BYTES = 16;

  /**
   * A {@link Deletion} without its label values.
   *
   * @param salt keeps one table of digests from serving for every cluster
   * @param doubtful what an InfluxDB delete may have meant besides. The cluster had no such point,
   *     or the delete would have been refused, but a backup may
   * @param requestKeys the {@linkplain Deletion#requestKey keys} by which a later copy is known
   */
  public record Masked(
      String salt,
      List<MaskedSelector> selectors,
      long minNanos,
      long maxNanos,
      @Since(5) boolean takesWholeBuckets,
      @Since(5) int spelling,
      @Since(feature = Feature.DOUBTFUL_FILTERS) List<MaskedSelector> doubtful,
      @Since(feature = Feature.AUDITED_REQUESTS) List<Long> requestKeys) {
    public Masked(String salt, List<MaskedSelector> selectors, long minNanos, long maxNanos) {
      this(salt, selectors, minNanos, maxNanos, false, 0, List.of(), List.of());
    }

    private Masked selecting(List<MaskedSelector> others, List<MaskedSelector> doubts) {
      return new Masked(
          salt, others, minNanos, maxNanos, takesWholeBuckets, spelling, doubts, requestKeys);
    }
  }

  /** Conditions that must all hold. */
  public record MaskedSelector(List<MaskedCondition> conditions) {
    static MaskedSelector of(Selector clear, String salt) {
      return new MaskedSelector(
          clear.conditions().stream().map(each -> MaskedCondition.of(each, salt)).toList());
    }

    private MaskedSelector withPatternsMasked(String salt) {
      return new MaskedSelector(
          conditions.stream().map(each -> each.withPatternMasked(salt)).toList());
    }

    @Override
    public String toString() {
      return conditions.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    }
  }

  /**
   * A condition with an empty value and the digests of the values that it lists. One on the
   * metric's name is as it was, and a pattern that lists no values is a {@link MaskedPattern}.
   * These have no digests.
   */
  public record MaskedCondition(Condition condition, List<String> digests) {
    static MaskedCondition of(Condition clear, String salt) {
      if (clear.label().equals(Labels.METRIC_NAME)) {
        return new MaskedCondition(clear, List.of());
      }
      Matcher.Type listing =
          switch (clear.type()) {
            case EQUAL, NOT_EQUAL -> Matcher.Type.EQUAL;
            case REGEX, NOT_REGEX -> Matcher.Type.REGEX;
          };
      List<String> values =
          Matcher.accepted(listing, clear.label(), clear.value()).requiredValues();
      if (values != null) {
        return new MaskedCondition(
            clear.withValue(""), values.stream().map(value -> digest(salt, value)).toList());
      }
      // An equality comes here only with an empty value.
      String pattern = MaskedPattern.mask(clear.value(), salt);
      return new MaskedCondition(clear.withValue(pattern), List.of());
    }

    /** Whether its value is to be read as a {@link MaskedPattern}, which may be all in clear. */
    boolean hasPattern() {
      return digests.isEmpty() && !condition.label().equals(Labels.METRIC_NAME);
    }

    private MaskedCondition withPatternMasked(String salt) {
      if (!hasPattern() || !MaskedPattern.runsOf(condition.value(), salt).isEmpty()) {
        return this;
      }
      try {
        String pattern = MaskedPattern.mask(condition.value(), salt);
        return new MaskedCondition(condition.withValue(pattern), digests);
      } catch (IllegalArgumentException _) {
        // One that only an earlier release could parse must not make the audit unreadable.
        return this;
      }
    }

    @Override
    public String toString() {
      return Labels.quoteName(condition.label())
          + condition.type().symbol()
          + (digests.isEmpty()
              ? Labels.quote(condition.value())
              : "sha256(" + String.join("|", digests) + ")");
    }
  }

  public static AuditLine ofDelete(Deletes.Delete delete, String asker, String salt) {
    return ofDelete(delete, List.of(), List.of(), asker, salt);
  }

  public static AuditLine ofDelete(
      Deletes.Delete delete,
      List<Selector> doubtful,
      List<Long> requestKeys,
      String asker,
      String salt) {
    Deletion clear = delete.deletion();
    return new AuditLine(
        delete.id(),
        delete.startedAtMillis(),
        asker,
        Optional.of(
            new Masked(
                salt,
                masked(clear.selectors(), salt),
                clear.minNanos(),
                clear.maxNanos(),
                clear.takesWholeBuckets(),
                clear.spelling(),
                masked(doubtful, salt),
                requestKeys)));
  }

  private static List<MaskedSelector> masked(List<Selector> clear, String salt) {
    return clear.stream().map(selector -> MaskedSelector.of(selector, salt)).toList();
  }

  public static AuditLine ofPurge(long throughId, long askedAtMillis, String asker) {
    return new AuditLine(throughId, askedAtMillis, asker, Optional.empty());
  }

  /** Masks the patterns that releases before 0.6.0 left in clear. */
  public AuditLine withPatternsMasked() {
    return map(
        old ->
            old.selecting(
                old.selectors.stream().map(each -> each.withPatternsMasked(old.salt)).toList(),
                old.doubtful));
  }

  public List<Long> requestKeys() {
    return deleted.map(Masked::requestKeys).orElse(List.of());
  }

  public boolean hasDoubts() {
    return deleted.filter(each -> !each.doubtful.isEmpty()).isPresent();
  }

  AuditLine doubting(List<MaskedSelector> doubts) {
    return map(old -> old.selecting(old.selectors, doubts));
  }

  /** A delete of nothing but what this one left in doubt. */
  public AuditLine onlyDoubts() {
    return map(old -> old.selecting(old.doubtful, List.of()));
  }

  /** This delete, as if it had surely meant all that it left in doubt. */
  public AuditLine withDoubtsTaken() {
    return map(
        old ->
            old.selecting(
                Stream.concat(old.selectors.stream(), old.doubtful.stream()).toList(), List.of()));
  }

  private AuditLine map(UnaryOperator<Masked> change) {
    return new AuditLine(id, askedAtMillis, asker, deleted.map(change));
  }

  public boolean isPurge() {
    return deleted.isEmpty();
  }

  /** The first 32 hexadecimal digits of the SHA-256 of {@code SALT:VALUE}. */
  static String digest(String salt, String value) {
    try {
      byte[] all =
          MessageDigest.getInstance("SHA-256").digest((salt + ":" + value).getBytes(UTF_8));
      return HexFormat.of().formatHex(all, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("every JDK has SHA-256", impossible);
    }
  }
}
