package io.skerry.cli.options;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the small files that hold settings and credentials. */
final class TextFile {
  private TextFile() {}

  /** The text, without byte-order marks. */
  static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new StartupException(file + " is a directory, not a file");
    }
    try {
      String text = Files.readString(file);
      // UTF-16 without a byte-order mark decodes without an error, as text full of NULs.
      if (text.indexOf('\0') < 0) {
        return text.replace("\uFEFF", "");
      }
    } catch (NoSuchFileException missing) {
      throw new StartupException(file + " does not exist", missing);
    } catch (AccessDeniedException denied) {
      throw new StartupException("no permission to read " + file, denied);
    } catch (CharacterCodingException _) {
      // Reported below.
    }
    throw new StartupException(
        file + " is not UTF-8 text (it may be Latin-1 or UTF-16); save it as UTF-8");
  }
}
