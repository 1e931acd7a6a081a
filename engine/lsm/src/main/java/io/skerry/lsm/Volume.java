package io.skerry.lsm;

import java.util.List;

/**
 * What a manifest records of an index of some of its files. Files never change, so a volume is
 * never wrong about one. It holds nothing that they do not, so it may be dropped at any time.
 *
 * @param object the index, which is coded as a series file
 * @param files the names of those that it describes, by its numbers for them. Some may be gone
 */
public record Volume(FileInfo object, List<String> files) {
  public String name() {
    return object.name();
  }
}
