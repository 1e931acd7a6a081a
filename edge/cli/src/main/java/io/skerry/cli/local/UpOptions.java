package io.skerry.cli.local;

import static java.util.Objects.requireNonNullElse;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.cli.node.CommonOptions;
import io.skerry.cli.node.ControllerOptions;
import io.skerry.cli.node.GatewayOptions;
import io.skerry.cli.node.JvmOptions;
import io.skerry.cli.node.JvmOptions.Machine;
import io.skerry.cli.node.LogOptions;
import io.skerry.cli.node.RoleOptions;
import io.skerry.cli.node.StorageOptions;
import io.skerry.cli.options.HostPort;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The shape of a local cluster, and the settings to pass on to each role. */
final class UpOptions {
  private static final long LARGE_CLUSTER_BYTES = 4L << 30;
  private static final int MAX_NODES_OF_A_ROLE = 2000;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the cluster keeps everything (default: skerry-data).")
  Path directory = Path.of("skerry-data").toAbsolutePath();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first gateway's port; 0 picks one (default: ${DEFAULT-VALUE}).")
  int port = 9400;

  @Option(
      names = "--store",
      paramLabel = "STORE",
      description = "A directory or s3://bucket/prefix (default: DIR/store).")
  @Nullable String store;

  @Option(names = "--storage", paramLabel = "N", description = "Storage nodes (default: 3).")
  @Nullable Integer storageNodes;

  @Option(names = "--log", paramLabel = "N", description = "Log nodes (default: 3).")
  @Nullable Integer logNodes;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways (default: 1).")
  @Nullable Integer gateways;

  @Option(names = "--controllers", paramLabel = "N", description = "Controllers (default: 2).")
  @Nullable Integer controllers;

  @Mixin FormatOptions format = new FormatOptions();
  @Mixin StorageOptions storage = new StorageOptions();
  @Mixin ControllerOptions controller = new ControllerOptions();
  @Mixin LogOptions log = new LogOptions();
  @Mixin GatewayOptions gateway = new GatewayOptions();
  @Mixin CommonOptions common = new CommonOptions();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "With --tokens-file: an admin token, to see when the cluster is ready.")
  @Nullable String token;

  /** Whether the first node of each role records what an ahead-of-time cache is made from. */
  boolean training;

  List<RoleOptions> roles() {
    return List.of(log, controller, storage, gateway);
  }

  int count(Role role) {
    return switch (role) {
      case LOG -> requireNonNullElse(logNodes, ClusterSpec.REPLICAS);
      case STORAGE -> requireNonNullElse(storageNodes, 3);
      case CONTROLLER -> requireNonNullElse(controllers, 2);
      case GATEWAY -> requireNonNullElse(gateways, 1);
    };
  }

  Machine machine() {
    return count(Role.STORAGE) > Runtime.getRuntime().availableProcessors()
        ? Machine.CROWDED
        : Machine.SHARED;
  }

  /** A small cluster is mostly idle, and one that is too large for its machine must be. */
  boolean warmsUp() {
    long bytes =
        roles().stream()
            .mapToLong(role -> count(role.role()) * common.jvm.usualHeapBytes(role, machine()))
            .sum();
    return bytes > LARGE_CLUSTER_BYTES && bytes < JvmOptions.machineBytes() / 2;
  }

  String storeLocation() {
    return store != null ? store : directory.resolve("store").toString();
  }

  /** Checks the values, and makes the store's location hold from any working directory. */
  void settle() {
    if (store != null) {
      store = S3Options.absolute(store);
    }
    for (RoleOptions options : roles()) {
      options.validate();
      int least = options.role() == Role.LOG ? ClusterSpec.REPLICAS : 1;
      if (count(options.role()) < least || count(options.role()) > MAX_NODES_OF_A_ROLE) {
        throw new StartupException(
            "a local cluster has from %d to %d %s nodes"
                .formatted(least, MAX_NODES_OF_A_ROLE, options.role().label()));
      }
    }
    storage.shareMachineAmong(count(Role.STORAGE));
    if (controller.followers() >= count(Role.STORAGE)) {
      throw new StartupException("--followers must be less than --storage");
    }
    if (port < 0 || port > HostPort.MAX_PORT) {
      throw new StartupException("--port must be from 0 to " + HostPort.MAX_PORT);
    }
  }
}
