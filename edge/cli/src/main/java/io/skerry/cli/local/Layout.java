package io.skerry.cli.local;

import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.WholeFile;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Remembers where a local cluster's store is and how many nodes it has, for its next start. */
final class Layout {
  private static final String FILE = "layout.properties";
  private static final List<String> REMEMBERED =
      List.of(
          "store",
          "s3-endpoint",
          "s3-region",
          "s3-addressing",
          "log",
          "storage",
          "controllers",
          "gateways");

  private Layout() {}

  /** Gives each remembered option that is not set the value it had last time. */
  static void recall(Path directory, UpOptions options) throws IOException {
    if (!Files.exists(directory.resolve(FILE))) {
      return;
    }
    Properties saved = new Properties();
    try (Reader text = Files.newBufferedReader(directory.resolve(FILE))) {
      saved.load(text);
    }
    // A start that was given no option has left only the comment.
    if (Files.size(directory.resolve(FILE)) == 0) {
      throw new StartupException(
          directory.resolve(FILE)
              + " is empty: delete it, and give the store and the counts of nodes again");
    }
    CommandSpec spec = CommandSpec.forAnnotatedObject(options);
    for (String name : REMEMBERED) {
      OptionSpec option = spec.findOption(name);
      String value = saved.getProperty(name);
      if (value != null && option.getValue() == null) {
        option.setValue(option.type() == Integer.class ? (Object) Integer.valueOf(value) : value);
      }
    }
  }

  static void save(Path directory, UpOptions options) throws IOException {
    CommandSpec spec = CommandSpec.forAnnotatedObject(options);
    Properties saved = new Properties();
    for (String name : REMEMBERED) {
      Object value = spec.findOption(name).getValue();
      if (value != null) {
        saved.setProperty(name, value.toString());
      }
    }
    StringWriter text = new StringWriter();
    saved.store(text, "What skerry up uses for options that are left out. Version 1.");
    replace(directory.resolve(FILE), text.toString());
  }

  static void replace(Path file, String text) throws IOException {
    WholeFile.write(file, out -> out.write(text.getBytes(StandardCharsets.UTF_8)));
  }
}
