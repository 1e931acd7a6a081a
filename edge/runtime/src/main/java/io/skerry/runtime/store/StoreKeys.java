package io.skerry.runtime.store;

import java.util.regex.Pattern;

/**
 * Tells Skerry's keys from what other programs leave in a store, such as NFS's {@code .nfs0001}, an
 * editor's {@code name~} or the folder markers of an S3 console.
 */
final class StoreKeys {
  private static final Pattern KEY = Pattern.compile("[\\w-][\\w.-]*(?:/[\\w-][\\w.-]*)*");

  private StoreKeys() {}

  static boolean isValid(String key) {
    return KEY.matcher(key).matches();
  }
}
