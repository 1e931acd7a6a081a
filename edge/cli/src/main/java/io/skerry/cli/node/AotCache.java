package io.skerry.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The JVM's ahead-of-time caches beside the program, one for each role. They hold its classes, and
 * what a training run learnt of their use, so that a node compiles its hot code at once.
 *
 * <p>A file's name has a checksum of the JVM's version, of every jar and of the file itself. The
 * JVM cannot be left to judge: 25.0.3 runs the cached classes of a jar that has since been
 * replaced, and does not start if certain parts of the file are damaged.
 */
public final class AotCache {
  private final Path jar;
  private final Map<Role, List<String>> options = new EnumMap<>(Role.class);

  /** The caches of a jar, whose libraries lie in {@code lib} beside it. */
  public AotCache(Path jar) {
    this.jar = jar;
  }

  /** The jar that this process was started from. */
  public static Path ownJar() {
    return Path.of(System.getProperty("java.class.path")).toAbsolutePath();
  }

  public Path directory() {
    return jar.resolveSibling("aot");
  }

  /** Moves a new cache into the directory, in place of the role's others, and lists its classes. */
  public void install(Role role, Path made, List<String> classes) throws IOException {
    for (Path old : files(role)) {
      Files.delete(old);
    }
    Files.write(classList(role), classes);
    Files.writeString(directives(), WarmUp.DIRECTIVES);
    Files.move(made, pathOf(role, made), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The JVM options that use a role's cache, or none if there is none that fits. */
  public List<String> options(Role role) throws IOException {
    List<String> found = options.get(role);
    if (found == null) {
      found = findOptions(role);
      options.put(role, found);
    }
    return found;
  }

  /** The same, for a node that compiles the cache's methods in its {@link WarmUp}. */
  public List<String> warmingOptions(Role role) throws IOException {
    List<String> warming = new ArrayList<>(options(role));
    if (!warming.isEmpty()) {
      warming.addAll(WarmUp.compilingOptions(classList(role)));
    }
    return warming;
  }

  /** The same, for one that waits for the compilers before it starts any other work. */
  public List<String> waitingOptions(Role role) throws IOException {
    List<String> waiting = new ArrayList<>(warmingOptions(role));
    if (!waiting.isEmpty()) {
      waiting.add("-XX:CompilerDirectivesFile=" + directives());
    }
    return waiting;
  }

  private Path directives() {
    return directory().resolve("warm-up.directives");
  }

  private Path classList(Role role) {
    return directory().resolve(role.label() + ".classes");
  }

  private List<String> findOptions(Role role) throws IOException {
    for (Path file : files(role)) {
      if (Files.isReadable(file) && file.equals(pathOf(role, file))) {
        // Mapped where it was made, most of it is shared by all nodes of a machine.
        return List.of(
            "-XX:AOTCache=" + file,
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // The cache's machine code is for the processor that made it, which is not checked.
            "-XX:-AOTAdapterCaching");
      }
    }
    return List.of();
  }

  private List<Path> files(Role role) throws IOException {
    if (!Files.isReadable(directory())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory())) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(role.label() + "-"))
          .toList();
    }
  }

  private Path pathOf(Role role, Path cache) throws IOException {
    try (var sum = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        Stream<Path> libraries = Files.list(jar.resolveSibling("lib"))) {
      for (String property : List.of("java.vm.vendor", "java.vm.version", "os.name", "os.arch")) {
        sum.write(System.getProperty(property).getBytes(UTF_8));
      }
      for (Path file : Stream.concat(Stream.of(cache, jar), libraries.sorted()).toList()) {
        Files.copy(file, sum);
      }
      return directory().resolve("%s-%x.aot".formatted(role.label(), sum.getChecksum().getValue()));
    }
  }
}
