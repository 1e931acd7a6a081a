package io.skerry.storage;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects that one epoch of one region writes: {@code regions/REGION/EPOCH-COUNTER.KIND}.
 * An epoch has one writer, which gives each attempt a new name, so no object is ever overwritten.
 */
final class ObjectKeys {
  private static final Pattern KEY =
      Pattern.compile("regions/[0-9]+/([0-9]{1,18})-[0-9]+\\.(?:data|manifest)");

  private final int region;
  private final long epoch;
  private long counter;

  ObjectKeys(int region, long epoch) {
    this.region = region;
    this.epoch = epoch;
  }

  static String prefix(int region) {
    return "regions/" + region + "/";
  }

  /** The epoch that wrote an object; empty if the key is not one of ours. */
  static OptionalLong epochOf(String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  String nextData() {
    return next("data");
  }

  String nextManifest() {
    return next("manifest");
  }

  private String next(String kind) {
    counter++;
    return prefix(region) + epoch + "-" + counter + "." + kind;
  }
}
