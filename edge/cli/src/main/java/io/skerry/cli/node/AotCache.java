package io.skerry.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The JVM's ahead-of-time caches beside the program, one for each role. They hold its classes, and
 * what a training run learnt of their use, so that a node compiles its hot code at once.
 *
 * <p>A file's name has a checksum of the JVM's version and of every jar. The JVM cannot be left to
 * judge: 25.0.3 runs the cached classes of a jar that has since been replaced.
 */
public record AotCache(Path directory, String checksum) {
  /** The jar that this process was started from. */
  public static Path ownJar() {
    return Path.of(System.getProperty("java.class.path")).toAbsolutePath();
  }

  /** The caches of a jar, whose libraries lie in {@code lib} beside it. */
  public static AotCache of(Path jar) throws IOException {
    Path directory = jar.resolveSibling("aot");
    if (!Files.isDirectory(directory)) {
      return new AotCache(directory, "");
    }
    try (var sum = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        Stream<Path> libraries = Files.list(jar.resolveSibling("lib"))) {
      for (String property : List.of("java.vm.vendor", "java.vm.version", "os.name", "os.arch")) {
        sum.write(System.getProperty(property).getBytes(UTF_8));
      }
      for (Path file : Stream.concat(Stream.of(jar), libraries.sorted()).toList()) {
        Files.copy(file, sum);
      }
      return new AotCache(directory, Long.toHexString(sum.getChecksum().getValue()));
    }
  }

  public Path file(Role role) {
    return directory.resolve(role.label() + "-" + checksum + ".aot");
  }

  /** The JVM options that use a role's cache, or none if there is none that fits. */
  public List<String> options(Role role) {
    if (!Files.isReadable(file(role))) {
      return List.of();
    }
    return List.of(
        "-XX:AOTCache=" + file(role),
        // Without this a damaged file would be run.
        "-XX:+VerifySharedSpaces",
        // Mapped where it was made, most of it is shared by all nodes of a machine.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0");
  }
}
