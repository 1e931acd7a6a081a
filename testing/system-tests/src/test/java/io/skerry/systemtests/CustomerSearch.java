package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.skerry.base.bytes.Bytes;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileLabels;
import io.skerry.runtime.store.DirectoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Looks for a value of the label {@code customer} in all the files of a running cluster. */
record CustomerSearch(Path scratch) {
  /** Searches the bytes of every file, and decodes each data file and volume, listed or not. */
  List<String> filesThatHold(String mark, Path root) throws IOException {
    List<String> found = new ArrayList<>();
    for (Path file : filesUnder(root)) {
      try {
        byte[] content = Files.readAllBytes(file);
        if (new String(content, ISO_8859_1).contains(mark)) {
          found.add(file.toString());
        }
        if (file.toString().matches(".*/regions/[0-9]+/[^/]+\\.(data|volume)")
            && customersIn(content).contains(mark)) {
          found.add(file + ", decoded");
        }
      } catch (NoSuchFileException _) {
        // The cluster runs on.
      }
    }
    return found;
  }

  private static List<Path> filesUnder(Path root) throws IOException {
    while (true) {
      try (Stream<Path> all = Files.walk(root)) {
        return all.filter(Files::isRegularFile).toList();
      } catch (UncheckedIOException failure) {
        if (!(failure.getCause() instanceof NoSuchFileException)) {
          throw failure;
        }
      }
    }
  }

  /** The index begins with its format's name, after a byte of length, and ends in its checksum. */
  private Set<String> customersIn(byte[] content) throws IOException {
    int indexOffset = new String(content, ISO_8859_1).lastIndexOf("skerry-series-file") - 1;
    int checksum = Bytes.getInt(content, content.length - Integer.BYTES);
    Path folder = Files.createTempDirectory(scratch, "decoding");
    Files.write(folder.resolve("copy"), content);
    var file =
        new FileInfo(
            "copy",
            content.length,
            content.length - indexOffset,
            checksum,
            0,
            0,
            0,
            false,
            0,
            List.of());
    Set<String> values = new TreeSet<>();
    FileLabels.read(
        new DirectoryStore(folder), file, Set.of("customer"), (_, value) -> values.add(value));
    return values;
  }
}
