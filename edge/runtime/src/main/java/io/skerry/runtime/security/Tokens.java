package io.skerry.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.StartupException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The tokens that clients may present, each with the access it grants. */
public final class Tokens {
  /** Lets everyone do everything, which is allowed on loopback only. */
  public static final Tokens NONE = new Tokens(List.of());

  private static final int MIN_LENGTH = 16;

  /** The outcome of a check. */
  public enum Verdict {
    ALLOWED,
    /** No token, or one that is not listed. */
    UNKNOWN,
    /** A listed token of another kind. */
    FORBIDDEN
  }

  private record Grant(Access access, byte[] token) {}

  private final List<Grant> grants;

  private Tokens(List<Grant> grants) {
    this.grants = grants;
  }

  /**
   * Parses lines of the form {@code write|read|admin TOKEN}. Blank lines and {@code #} comments are
   * skipped, and a token listed twice has both kinds of access.
   *
   * @param source names the text in error messages, which never quote a line
   */
  public static Tokens parse(String source, String text) {
    List<Grant> grants = new ArrayList<>();
    List<String> lines =
        text.lines()
            .map(line -> line.replaceFirst("(^|\\h)#.*", "").replaceAll("\\h+", " ").strip())
            .toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty()) {
        continue;
      }
      String[] words = line.split(" ", -1);
      if (words.length != 2
          || !words[0].matches("(?i)write|read|admin")
          || words[1].length() < MIN_LENGTH) {
        throw new StartupException(
            "%s, line %d: expected write, read or admin, then a token of at least %d characters"
                .formatted(source, index + 1, MIN_LENGTH));
      }
      grants.add(
          new Grant(Access.valueOf(words[0].toUpperCase(Locale.ROOT)), words[1].getBytes(UTF_8)));
    }
    if (grants.isEmpty()) {
      throw new StartupException(source + " lists no token");
    }
    return new Tokens(List.copyOf(grants));
  }

  /** Whether clients need a token at all. */
  public boolean required() {
    return !grants.isEmpty();
  }

  /** Judges an {@code Authorization} header in the Bearer, Token or Basic form. */
  public Verdict check(@Nullable String authorization, Access needed) {
    if (needed == Access.OPEN || !required()) {
      return Verdict.ALLOWED;
    }
    List<byte[]> presented =
        presented(authorization == null ? "" : authorization).stream()
            .map(text -> text.getBytes(UTF_8))
            .toList();
    Verdict verdict = Verdict.UNKNOWN;
    for (Grant grant : grants) {
      if (presented.stream().anyMatch(token -> MessageDigest.isEqual(token, grant.token()))) {
        if (grant.access() == needed || needed == Access.ANY || grant.access() == Access.ADMIN) {
          return Verdict.ALLOWED;
        }
        verdict = Verdict.FORBIDDEN;
      }
    }
    return verdict;
  }

  /** What may be the token. InfluxDB 1 sends {@code Token user:password}. */
  private static List<String> presented(String authorization) {
    int space = authorization.indexOf(' ');
    String value = authorization.substring(space + 1).strip();
    return switch (authorization.substring(0, Math.max(space, 0)).toLowerCase(Locale.ROOT)) {
      case "bearer" -> List.of(value);
      case "token" -> List.of(value, value.substring(value.indexOf(':') + 1));
      case "basic" -> List.of(password(value));
      default -> List.of();
    };
  }

  /** In the Basic form the token is the password, and the user name is ignored. */
  private static String password(String encoded) {
    try {
      String pair = new String(Base64.getDecoder().decode(encoded), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException notBase64) {
      return "";
    }
  }
}
