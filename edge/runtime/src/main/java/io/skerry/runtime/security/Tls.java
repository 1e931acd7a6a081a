package io.skerry.runtime.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS material. A node that dials checks the certificate against the host that it dialled,
 * and the cluster secret tells the other end who is calling.
 *
 * @param authorities empty if they are the JDK's own
 */
public record Tls(SslContext server, SslContext client, List<X509Certificate> authorities) {
  /**
   * Reads PEM files.
   *
   * @param authority what signed the peers' certificates; null for the JDK's own trusted roots
   */
  public static Tls load(Path certificate, Path key, @Nullable Path authority) {
    try {
      SslContextBuilder client =
          SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      List<X509Certificate> authorities = List.of();
      if (authority != null) {
        PemFile trusted = PemFile.read(authority);
        client.trustManager(trusted.stream());
        authorities = trusted.certificates();
      }
      SslContextBuilder server =
          SslContextBuilder.forServer(
              PemFile.read(certificate).stream(), PemFile.read(key).stream());
      return new Tls(server.build(), client.build(), authorities);
    } catch (NoSuchFileException | AccessDeniedException unreadable) {
      throw new StartupException(
          "cannot set up TLS: cannot read " + unreadable.getFile(), unreadable);
    } catch (IOException | CertificateException | IllegalArgumentException unusable) {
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
