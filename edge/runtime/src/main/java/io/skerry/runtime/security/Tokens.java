package io.skerry.runtime.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.StartupException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tokens that clients may present, each with the access it grants. */
public final class Tokens {
  /** Lets everyone do everything, which is allowed on loopback only. */
  public static final Tokens NONE = new Tokens(List.of());

  /** What one token may do. Its kinds are those of {@link Access#kind}. */
  public record Grant(Caller caller, Set<String> kinds) {
    /** Where no token is needed. */
    public static final Grant EVERYTHING = new Grant(Caller.ANONYMOUS, Set.of("admin"));

    public boolean isOfKind(Access needed) {
      return needed == Access.ANY || kinds.contains(needed.kind()) || kinds.contains("admin");
    }
  }

  record Listed(byte[] token, Grant grant) {}

  private final List<Listed> listed;

  private Tokens(List<Listed> listed) {
    this.listed = listed;
  }

  /**
   * Parses a {@link TokensFile}.
   *
   * @param source names the text in error messages, which never quote a line
   */
  public static Tokens parse(String source, String text) {
    List<Listed> listed = TokensFile.parse(source, text);
    if (listed.isEmpty()) {
      throw new StartupException(source + " lists no token");
    }
    return new Tokens(listed);
  }

  /** Whether clients need a token at all. */
  public boolean required() {
    return !listed.isEmpty();
  }

  /** Everyone who may write. */
  public List<Caller> writers() {
    return callers(Access.WRITE);
  }

  /** Everyone who may read. */
  public List<Caller> readers() {
    return callers(Access.READ);
  }

  private List<Caller> callers(Access access) {
    return required()
        ? listed.stream()
            .map(Listed::grant)
            .filter(grant -> grant.isOfKind(access))
            .map(Grant::caller)
            .distinct()
            .toList()
        : List.of(Caller.ANONYMOUS);
  }

  /** Looks up an {@code Authorization} header in the Bearer, Token or Basic form. */
  public Optional<Grant> find(@Nullable String authorization) {
    for (String text : presented(authorization == null ? "" : authorization)) {
      for (byte[] token : encodings(text)) {
        for (Listed each : listed) {
          if (MessageDigest.isEqual(token, each.token())) {
            return Optional.of(each.grant());
          }
        }
      }
    }
    return Optional.empty();
  }

  /** A header has a character for each byte. Browsers send Latin-1 there, and curl sends UTF-8. */
  private static List<byte[]> encodings(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return utf8.length > text.length() && text.chars().allMatch(character -> character <= 0xFF)
        ? List.of(utf8, text.getBytes(ISO_8859_1))
        : List.of(utf8);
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
