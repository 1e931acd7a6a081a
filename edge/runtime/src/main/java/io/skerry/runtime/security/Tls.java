package io.skerry.runtime.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.skerry.runtime.StartupException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS material. A node that dials checks the certificate against the host that it dialled,
 * and the cluster secret tells the other end who is calling.
 */
public record Tls(SslContext server, SslContext client) {
  /**
   * Reads PEM files.
   *
   * @param authority what signed the peers' certificates; null for the JDK's own trusted roots
   */
  public static Tls load(Path certificate, Path key, @Nullable Path authority) {
    try {
      SslContextBuilder client =
          SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      if (authority != null) {
        client.trustManager(authority.toFile());
      }
      return new Tls(
          SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build(), client.build());
    } catch (SSLException | IllegalArgumentException unusable) {
      throw new StartupException("cannot set up TLS: " + unusable.getMessage(), unusable);
    }
  }

  /** Whether a handshake failed because this end refused the other's certificate. */
  public static boolean isOfCertificate(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isOfCertificate(failure.getCause()));
  }

  /** Why a handshake failed, which only the innermost exception says. */
  public static String reason(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? String.valueOf(failure.getMessage()) : reason(cause);
  }
}
