package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Keeps command lines, which can hold a password, out of labels. Two processes may differ in
 * nothing else, so a digest takes the line's place. It is keyed, or any reader could test guesses.
 */
final class CommandLines {
  private static final List<Slice> KEYS =
      Stream.of(
              "process.command_args",
              "process.command_line",
              "process.title",
              "container.command_args",
              "container.command_line")
          .map(key -> Slice.of(key.getBytes(UTF_8)))
          .toList();

  private static final String ALGORITHM = "HmacSHA256";

  private final String secret;
  private @Nullable Mac mac;

  CommandLines(String secret) {
    this.secret = secret;
  }

  static boolean isKey(Slice attribute) {
    return KEYS.contains(attribute);
  }

  Slice digestOf(Slice value) {
    try {
      if (mac == null) {
        mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
      }
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException(impossible);
    }
    mac.update(value.array(), value.offset(), value.length());
    return Slice.of(HexFormat.of().formatHex(mac.doFinal(), 0, Long.BYTES).getBytes(UTF_8));
  }
}
