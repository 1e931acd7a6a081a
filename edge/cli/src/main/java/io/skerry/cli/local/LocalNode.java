package io.skerry.cli.local;

import io.skerry.base.cluster.Role;
import io.skerry.cli.node.AotCache;
import io.skerry.cli.node.JvmOptions;
import io.skerry.cli.node.NodeProcess;
import io.skerry.cli.node.RoleOptions;
import io.skerry.cli.node.WarmUp;
import io.skerry.cli.options.HostPort;
import io.skerry.cli.options.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One running node of a local cluster. {@code command} starts it again. */
record LocalNode(
    Role role,
    String id,
    String url,
    Path directory,
    Path log,
    long logStart,
    List<String> command,
    Process process) {

  /** A node's name, such as {@code s1}. */
  static String id(Role role, int number) {
    return role.label().substring(0, 1) + number;
  }

  static LocalNode start(
      UpOptions up,
      AotCache cache,
      List<String> sharing,
      RoleOptions options,
      String id,
      int port,
      int peerPort)
      throws IOException {
    Path directory = up.directory.resolve(id);
    HostPort listen = new HostPort(HostPort.LOOPBACK, port);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(up.common.jvm.forNode(options, up.machine()));
    command.addAll(up.warmsUp() ? List.of(WarmUp.OPTION) : List.of());
    command.addAll(List.of("-jar", AotCache.ownJar().toString()));
    command.addAll(List.of(options.role().label(), "--id", id, "--dir", directory.toString()));
    command.addAll(List.of("--store", up.storeLocation(), "--listen", listen.toString()));
    command.addAll(List.of("--peer-listen", new HostPort(HostPort.LOOPBACK, peerPort).toString()));
    command.addAll(Settings.asFlags(options, up.common));
    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(String.join("", command))) {
      // Whoever runs the command again may be in a locale that cannot name these paths.
      command.addAll(0, List.of("env", "LC_ALL=C.UTF-8"));
    }

    Path log = Files.createDirectories(up.directory.resolve("logs")).resolve(id + ".log");
    long logStart = log.toFile().length();
    // The command that is kept names no cache, since it may be run after the jars have changed,
    // and shares nothing with this process, which may have ended by then.
    List<String> launch = new ArrayList<>(command);
    launch.addAll(command.indexOf("-jar"), options.role() == Role.STORAGE ? sharing : List.of());
    launch.addAll(
        command.indexOf("-jar"),
        up.training && id.equals(id(options.role(), 1))
            ? JvmOptions.forTraining(recording(directory))
            : up.warmsUp() && options.role() != Role.CONTROLLER
                ? cache.waitingOptions(options.role())
                : cache.options(options.role()));
    ProcessBuilder builder =
        new ProcessBuilder(launch)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    // Every setting is in the command, so that it means the same to whoever runs it again.
    builder.environment().keySet().removeIf(name -> name.startsWith("SKERRY_"));
    builder.environment().put(NodeProcess.TIED_TO_PARENT, "true");
    String url = up.common.security.scheme() + "://" + listen;
    return new LocalNode(
        options.role(), id, url, directory, log, logStart, command, builder.start());
  }

  /** Where the node with this directory leaves its part of a training run. */
  static Path recording(Path directory) {
    return Path.of(directory + ".recording");
  }

  /** The message of the first line with this text that the process has logged. */
  Optional<String> logged(String text) throws IOException {
    try (InputStream in = Files.newInputStream(log)) {
      in.skip(logStart);
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.contains(text))
          .map(line -> line.substring(line.indexOf(": ") + 2))
          .findFirst();
    }
  }

  /** Says how the process ended, with its own reason if it gave one. */
  String describeExit() {
    String ending = "%s exited with code %d".formatted(id, process.exitValue());
    try {
      String last =
          new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
              .lines()
              .reduce("", (_, line) -> line);
      if (last.startsWith("skerry: ")) {
        return ending + last.substring("skerry".length());
      }
    } catch (IOException unreadable) {
      return ending;
    }
    return ending + "; see " + log;
  }
}
