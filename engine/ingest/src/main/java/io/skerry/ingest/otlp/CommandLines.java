package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.opentelemetry.proto.common.v1.AnyValue;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.ingest.body.Protobuf;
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

  private static final int ARRAY = AnyValue.ARRAY_VALUE_FIELD_NUMBER << 3 | Protobuf.SIZED;

  /** A value, its array and an element. No command line nests deeper. */
  private static final int DEPTH = 3;

  private final String secret;
  private final boolean isCanonical;
  private final boolean digests;
  private @Nullable Mac mac;

  CommandLines(OtlpSettings settings) {
    secret = settings.secret();
    isCanonical = settings.has(Feature.ALL_COMMAND_LINES_DIGESTED);
    digests = isCanonical || settings.naming() == OtlpNaming.EXACT;
  }

  boolean hides(Slice attribute) {
    return digests && isKey(attribute);
  }

  static boolean isKey(Slice attribute) {
    return KEYS.contains(attribute);
  }

  /** Takes an attribute's value as it was sent. */
  Slice digestOf(Slice sent) {
    Slice value = isCanonical ? shortest(sent, DEPTH) : sent;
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

  /** Most senders give each length its fewest bytes, but some and {@link OtlpJson} give it four. */
  private static Slice shortest(Slice message, int depth) {
    var in = new Protobuf();
    in.reset(message.array());
    var out = new ByteWriter(message.length());
    for (in.position = message.offset(); in.hasField(message.end()); ) {
      int start = in.position;
      int tag = in.readTag();
      if ((tag & 7) == Protobuf.SIZED) {
        Slice content = in.readSlice(message.end());
        boolean nests = depth == DEPTH ? tag == ARRAY : depth > 1;
        out.writeVarInt(tag);
        out.writeSized(nests ? shortest(content, depth - 1) : content);
      } else {
        in.skip(tag, message.end());
        out.write(message.array(), start, in.position - start);
      }
    }
    return out.slice();
  }
}
