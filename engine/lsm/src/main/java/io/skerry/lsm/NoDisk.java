package io.skerry.lsm;

import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** An empty disk without room, under a cache of no size. */
final class NoDisk implements Disk {
  @Override
  public DiskFile open(String name) throws IOException {
    throw new IOException("there is no room for " + name);
  }

  @Override
  public List<String> list() {
    return List.of();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    throw new NoSuchFileException(from);
  }

  @Override
  public void delete(String name) {}

  @Override
  public void syncDirectory() {}

  @Override
  public long freeBytes() {
    return 0;
  }
}
