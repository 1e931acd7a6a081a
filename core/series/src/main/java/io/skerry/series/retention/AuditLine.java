package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.format.Since;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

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
   */
  public record Masked(
      String salt,
      List<MaskedSelector> selectors,
      long minNanos,
      long maxNanos,
      @Since(5) boolean takesWholeBuckets,
      @Since(5) int spelling) {
    public Masked(String salt, List<MaskedSelector> selectors, long minNanos, long maxNanos) {
      this(salt, selectors, minNanos, maxNanos, false, 0);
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
    Deletion clear = delete.deletion();
    List<MaskedSelector> selectors =
        clear.selectors().stream().map(selector -> MaskedSelector.of(selector, salt)).toList();
    return new AuditLine(
        delete.id(),
        delete.startedAtMillis(),
        asker,
        Optional.of(
            new Masked(
                salt,
                selectors,
                clear.minNanos(),
                clear.maxNanos(),
                clear.takesWholeBuckets(),
                clear.spelling())));
  }

  public static AuditLine ofPurge(long throughId, long askedAtMillis, String asker) {
    return new AuditLine(throughId, askedAtMillis, asker, Optional.empty());
  }

  /** Masks the patterns that releases before 0.6.0 left in clear. */
  public AuditLine withPatternsMasked() {
    return new AuditLine(
        id,
        askedAtMillis,
        asker,
        deleted.map(
            old ->
                new Masked(
                    old.salt,
                    old.selectors.stream().map(each -> each.withPatternsMasked(old.salt)).toList(),
                    old.minNanos,
                    old.maxNanos,
                    old.takesWholeBuckets,
                    old.spelling)));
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
