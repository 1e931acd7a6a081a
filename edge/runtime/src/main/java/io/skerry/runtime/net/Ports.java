package io.skerry.runtime.net;

import io.skerry.runtime.StartupException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out loopback ports to programs that will listen on them later, and none twice.
 *
 * <p>They lie below the range that the kernel gives to outgoing connections, so a node that is
 * started again finds its ports free. They come in blocks, and holding a block's first port keeps
 * other takers on this machine out of it.
 */
public final class Ports implements Closeable {
  private static final int FIRST = 20_000;
  private static final int BLOCK = 32;
  private static final int BLOCKS = (32_768 - FIRST) / BLOCK;

  private final List<ServerSocket> sockets = new ArrayList<>();
  private final int firstBlock;
  private final int reserved;
  private int blocksTried;
  private int next;

  /**
   * Starts at a block that follows from the seed, so a cluster tends to get the same ports again.
   *
   * @param reserved a port never to hand out
   */
  public Ports(int seed, int reserved) {
    this.firstBlock = Math.floorMod(seed, BLOCKS);
    this.reserved = reserved;
  }

  /** Starts at a block that follows from this process, for ports that need not recur. */
  public Ports() {
    this(Long.hashCode(ProcessHandle.current().pid()), 0);
  }

  public static boolean isFree(int port) {
    try (var _ = listen(port)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  public synchronized int take() {
    while (true) {
      if (next % BLOCK == 0) {
        next = holdNextBlock() + 1;
      }
      int port = next++;
      if (port != reserved && isFree(port)) {
        return port;
      }
    }
  }

  private int holdNextBlock() {
    while (blocksTried < BLOCKS) {
      int port = FIRST + (firstBlock + blocksTried++) % BLOCKS * BLOCK;
      try {
        if (port != reserved) {
          sockets.add(listen(port));
          return port;
        }
      } catch (IOException taken) {
        // Someone else has this block.
      }
    }
    throw StartupException.passing("too few ports are free from " + FIRST + " to 32767");
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket socket : sockets) {
      socket.close();
    }
  }
}
