package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  public record Masked(String salt, List<MaskedSelector> selectors, long minNanos, long maxNanos) {}

  /** Conditions that must all hold. */
  public record MaskedSelector(List<MaskedCondition> conditions) {
    static MaskedSelector of(Selector clear, String salt) {
      return new MaskedSelector(
          clear.conditions().stream().map(each -> MaskedCondition.of(each, salt)).toList());
    }

    @Override
    public String toString() {
      return conditions.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    }
  }

  /**
   * A condition with an empty value and the digests of the values that it lists. One on the
   * metric's name, or with a pattern that lists no values, is as it was and has no digests.
   */
  public record MaskedCondition(Condition condition, List<String> digests) {
    static MaskedCondition of(Condition clear, String salt) {
      Matcher.Type listing =
          switch (clear.type()) {
            case EQUAL, NOT_EQUAL -> Matcher.Type.EQUAL;
            case REGEX, NOT_REGEX -> Matcher.Type.REGEX;
          };
      List<String> values =
          Matcher.accepted(listing, clear.label(), clear.value()).requiredValues();
      return values == null || clear.label().equals(Labels.METRIC_NAME)
          ? new MaskedCondition(clear, List.of())
          : new MaskedCondition(
              new Condition(clear.type(), clear.label(), ""),
              values.stream().map(value -> digest(salt, value)).toList());
    }

    @Override
    public String toString() {
      return digests.isEmpty()
          ? condition.compile().toString()
          : "%s%ssha256(%s)"
              .formatted(
                  Labels.quoteName(condition.label()),
                  condition.type().symbol(),
                  String.join("|", digests));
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
        Optional.of(new Masked(salt, selectors, clear.minNanos(), clear.maxNanos())));
  }

  public static AuditLine ofPurge(long throughId, long askedAtMillis, String asker) {
    return new AuditLine(throughId, askedAtMillis, asker, Optional.empty());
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
