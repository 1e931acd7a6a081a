package io.skerry.log;

import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.List;

/** One topic's files in a node's directory. */
record TopicDisk(Disk disk, String suffix) implements Disk {
  @Override
  public DiskFile open(String name) throws IOException {
    return disk.open(name + suffix);
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list().stream()
        .filter(name -> name.endsWith(suffix))
        .map(name -> name.substring(0, name.length() - suffix.length()))
        .toList();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from + suffix, to + suffix);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name + suffix);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }
}
