package io.skerry.cli.options;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lines of {@code option = value}. A {@code #} or {@code ;} at the start of a line or after a blank
 * starts a comment, unless the value is in quotes. A backslash is an ordinary character. Java's
 * properties files have none of these rules, so they misread such lines without an error.
 */
final class ConfigFile {
  private static final String COMMENT = "[#;].*";
  private static final Pattern SKIPPED = Pattern.compile("\\h*(" + COMMENT + ")?");
  private static final Pattern SETTING =
      Pattern.compile(
          "\\h*(?<key>[^\\h=:]++)(?>\\h*[=:]|(?=\\h))"
              + "(?:\\h*(?<quote>[\"'])(?<quoted>.*?)\\k<quote>|(?!\\h*[\"'])(?<plain>.*?))"
              + "(?:\\h+"
              + COMMENT
              + "|\\h*)");

  private ConfigFile() {}

  /** The value of each option that the file sets. A later line wins. */
  static Map<String, String> read(Path file, Predicate<String> isOption) throws IOException {
    Map<String, String> values = new HashMap<>();
    List<String> lines = TextFile.read(file).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      if (SKIPPED.matcher(lines.get(index)).matches()) {
        continue;
      }
      String where = file + ", line " + (index + 1) + ": ";
      Matcher setting = SETTING.matcher(lines.get(index));
      if (!setting.matches()) {
        throw new StartupException(where + "expected 'option = value', with any quotes closed");
      }
      String key = setting.group("key");
      if (!isOption.test(key)) {
        throw new StartupException(where + "no command has the option '" + key + "'");
      }
      String quoted = setting.group("quoted");
      values.put(key, quoted != null ? quoted : setting.group("plain").replaceFirst("^\\h+", ""));
    }
    return values;
  }
}
