package io.skerry.cli.options;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Values for options that no flag gives: from the environment, or else from a file. */
public record Settings(
    Map<String, String> environment, Map<String, String> file, List<String> arguments)
    implements CommandLine.IDefaultValueProvider {
  public static final String PRINT_JVM_OPTIONS = "--print-jvm-options";

  private static final String CONFIG = "--config";

  /** Another command has each of these names for a setting, with another meaning. */
  private static final Set<String> FLAGS_ONLY =
      Set.of("export --lookback", "unflushed --regions", "move --to");

  /** Teaches a command our value types. Each prints as text that parses back to itself. */
  public static CommandLine registerTypes(CommandLine command) {
    return command
        .registerConverter(ByteSize.class, ByteSize::parse)
        .registerConverter(TimeSpan.class, TimeSpan::parse)
        .registerConverter(HostPort.class, HostPort::parse)
        .registerConverter(OnOff.class, OnOff::parse)
        .registerConverter(Path.class, text -> Path.of(text).toAbsolutePath().normalize());
  }

  /** Reads the file, if one is named. One file may serve every role, but no key may be unknown. */
  public static Settings load(
      CommandLine root, Map<String, String> environment, List<String> arguments)
      throws IOException {
    arguments.forEach(argument -> checkDecoded("'" + argument + "'", argument));
    String name = environment.get(variable(CONFIG));
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index).equals(CONFIG) && index + 1 < arguments.size()) {
        name = arguments.get(index + 1);
      } else if (arguments.get(index).startsWith(CONFIG + "=")) {
        name = arguments.get(index).substring(CONFIG.length() + 1);
      }
    }
    Predicate<String> isOption =
        key ->
            root.getSubcommands().values().stream()
                .anyMatch(command -> command.getCommandSpec().optionsMap().containsKey("--" + key));
    Map<String, String> file = name == null ? Map.of() : ConfigFile.read(Path.of(name), isOption);
    // The launcher is asking for a node's JVM options, and the node will read the file again.
    if (name != null
        && !file.isEmpty()
        && !Files.isRegularFile(Path.of(name))
        && arguments.contains(PRINT_JVM_OPTIONS)) {
      throw new StartupException(
          name + " can be read only once: a node's --config must be a regular file");
    }
    Map<String, String> own = new HashMap<>(environment);
    // Kubernetes and Docker's links set this for a service that is named skerry.
    own.computeIfPresent(
        variable("--port"), (_, value) -> value.startsWith("tcp://") ? null : value);
    return new Settings(own, file, arguments);
  }

  /** The flags that would give another process the values that these groups of options hold. */
  public static List<String> asFlags(Object... groups) {
    List<String> flags = new ArrayList<>();
    for (Object group : groups) {
      for (OptionSpec option : CommandSpec.forAnnotatedObject(group).options()) {
        Object value = option.getValue();
        if (value != null && !(value instanceof Boolean)) {
          flags.addAll(List.of(option.longestName(), value.toString()));
        } else if (value instanceof Boolean on && on) {
          flags.add(option.longestName());
        }
      }
    }
    return flags;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    // The parser gives a switch that is named the opposite of its default.
    if (option.typeInfo().isBoolean() && Stream.of(option.names()).anyMatch(arguments::contains)) {
      return null;
    }
    String name = option.longestName();
    if (FLAGS_ONLY.contains(option.command().name() + " " + name)) {
      return null;
    }
    String value = environment.getOrDefault(variable(name), file.get(name.substring(2)));
    if (value == null) {
      return null;
    }
    checkDecoded(variable(name), environment.getOrDefault(variable(name), ""));
    // The parser would expand ${NAME} in a default.
    return value.strip().replace("$", "$$");
  }

  /** The JVM puts U+FFFD for bytes that the locale cannot decode, which would name other series. */
  private static void checkDecoded(String what, String text) {
    if (text.contains("\uFFFD")) {
      throw new StartupException(
          what + " is not text in this locale's encoding: give it as UTF-8, with LC_ALL=C.UTF-8");
    }
  }

  private static String variable(String option) {
    return "SKERRY_" + option.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }
}
