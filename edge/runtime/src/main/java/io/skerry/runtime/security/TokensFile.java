package io.skerry.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.StartupException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Reads lines of the form {@code write|read|backup|admin TOKEN [name=NAME] [db=DB]}. Blank lines
 * and {@code #} comments are skipped, and a token listed twice has both kinds of access. Tokens
 * with one name share their limits, so that one can replace another.
 */
final class TokensFile {
  private static final int MIN_LENGTH = 16;
  private static final int DIGEST_CHARACTERS = 8;

  private final String source;
  private final Map<String, Tokens.Grant> grants = new LinkedHashMap<>();
  private final Map<String, Caller> callers = new HashMap<>();
  private int lineNumber;

  private TokensFile(String source) {
    this.source = source;
  }

  static List<Tokens.Listed> parse(String source, String text) {
    TokensFile file = new TokensFile(source);
    text.lines().forEachOrdered(file::read);
    // Cut short, a line would confine its token to no db, or to another.
    if (!bare(text.replaceFirst("(?s).*[\r\n]", "")).isEmpty()) {
      throw file.mistake("no line break ends this line, so the file may be half written");
    }
    return file.grants.entrySet().stream()
        .map(each -> new Tokens.Listed(each.getKey().getBytes(UTF_8), each.getValue()))
        .toList();
  }

  private static String bare(String line) {
    return line.replaceFirst("(^|\\h)#.*", "").replaceAll("\\h+", " ").strip();
  }

  private void read(String line) {
    lineNumber++;
    String bare = bare(line);
    if (bare.isEmpty()) {
      return;
    }
    List<String> words = List.of(bare.split(" ", -1));
    if (words.size() < 2
        || !words.get(0).matches("(?i)write|read|backup|admin")
        || words.get(1).length() < MIN_LENGTH
        || words.get(1).matches("(name|db)=.*")) {
      throw mistake(
          "expected write, read, backup or admin, then a token of at least "
              + MIN_LENGTH
              + " characters");
    }
    String token = words.get(1);
    Caller caller = caller(token, words.subList(2, words.size()));
    Set<String> kinds = new HashSet<>(Set.of(words.get(0).toLowerCase(Locale.ROOT)));
    Tokens.Grant earlier = grants.get(token);
    if (earlier != null && !earlier.caller().equals(caller)) {
      throw mistake("an earlier line has this token with another name or db");
    } else if (!callers.computeIfAbsent(caller.name(), _ -> caller).equals(caller)) {
      throw mistake("an earlier line has this name with another db");
    } else if (earlier != null) {
      kinds.addAll(earlier.kinds());
    }
    grants.put(token, new Tokens.Grant(caller, Set.copyOf(kinds)));
  }

  private Caller caller(String token, List<String> words) {
    Map<String, String> given = new HashMap<>();
    for (String word : words) {
      String[] pair = word.split("=", 2);
      if (!word.matches("(name|db)=.+") || given.put(pair[0], unquoted(pair[1])) != null) {
        throw mistake("after the token only name=NAME and db=DB may follow, once each");
      }
    }
    String digest = UUID.nameUUIDFromBytes(token.getBytes(UTF_8)).toString();
    String name = given.getOrDefault("name", "token-" + digest.substring(0, DIGEST_CHARACTERS));
    if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}")) {
      throw mistake("a name has up to 64 letters, digits and ._@-, and starts with no sign");
    }
    return new Caller(name, given.get("db"));
  }

  private static String unquoted(String value) {
    return value.replaceFirst("^([\"'])(.+)\\1$", "$2");
  }

  private StartupException mistake(String cause) {
    return new StartupException("%s, line %d: %s".formatted(source, lineNumber, cause));
  }
}
