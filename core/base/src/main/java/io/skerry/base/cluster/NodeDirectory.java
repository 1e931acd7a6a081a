package io.skerry.base.cluster;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where nodes last said they listen, kept in the object store so that a node needs no list of its
 * peers. An entry is a hint: its node may be long gone. Calls block.
 */
public final class NodeDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
  private static final StoredFormat<NodeInfo> FORMAT =
      StoredFormat.of("skerry-node", 1, NodeInfo.class);

  private NodeDirectory() {}

  public static void register(ObjectStore store, NodeInfo node) throws IOException {
    store.put(prefix(node.role()) + node.id(), FORMAT.encode(node));
  }

  /** The nodes of one role, sorted by id. */
  public static List<NodeInfo> list(ObjectStore store, Role role) throws IOException {
    List<NodeInfo> nodes = new ArrayList<>();
    for (String key : store.list(prefix(role))) {
      try {
        store
            .get(key)
            .map(FORMAT::decode)
            .filter(node -> key.equals(prefix(role) + node.id()))
            .ifPresent(nodes::add);
      } catch (MalformedException stray) {
        LOG.warn("ignoring {} in the object store: {}", key, stray.getMessage());
      }
    }
    return nodes;
  }

  private static String prefix(Role role) {
    return "nodes/" + role.label() + "/";
  }
}
