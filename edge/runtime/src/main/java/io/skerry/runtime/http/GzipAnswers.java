package io.skerry.runtime.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Compresses text for clients that accept gzip. The thread that answers does the work: in Netty's
 * pipeline it would fall to the threads that also parse writes.
 */
final class GzipAnswers {
  /** A shorter answer fits one packet anyway. */
  static final int BYTES_MIN = 1400;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final Pattern ACCEPTS =
      Pattern.compile(
          "(^|,)\\s*gzip\\s*(,|$|;\\s*q=(?!0(\\.0*)?\\s*(,|$)))", Pattern.CASE_INSENSITIVE);

  private GzipAnswers() {}

  static boolean applies(@Nullable String acceptEncoding, String contentType) {
    return acceptEncoding != null
        && (contentType.startsWith("text/") || contentType.contains("json"))
        && ACCEPTS.matcher(acceptEncoding).find();
  }

  static byte[] compress(byte[] content) {
    var packed = new ByteArrayOutputStream();
    try (OutputStream out = open(packed)) {
      out.write(content);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return packed.toByteArray();
  }

  static GZIPOutputStream open(OutputStream packed) throws IOException {
    return new GZIPOutputStream(packed, BUFFER_BYTES) {
      {
        def.setLevel(Deflater.BEST_SPEED);
      }
    };
  }
}
