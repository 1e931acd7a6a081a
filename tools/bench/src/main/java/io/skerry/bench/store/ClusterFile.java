package io.skerry.bench.store;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The {@code cluster.json} that {@code skerry up} writes. */
public record ClusterFile(List<URI> urls, List<Node> processes) {
  /** One process, and the command that starts it again. */
  public record Node(String role, String id, long pid, URI url, String dir, List<String> command) {}

  /** Reads the file, given either its own path or its directory's. */
  public static ClusterFile read(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve("cluster.json") : path;
    return JsonMapper.shared().readValue(Files.readAllBytes(file), ClusterFile.class);
  }
}
