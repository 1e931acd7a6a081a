package io.skerry.runtime.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.skerry.base.env.Address;
import io.skerry.runtime.StartupException;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * A node dials itself in memory, and so learns what its peers will make of its certificate. Only
 * the end that dials checks the other's, so a node with a bad one would otherwise seem well until
 * some peer had to dial it.
 */
public final class OwnCertificate {
  private OwnCertificate() {}

  /**
   * Returns when the first certificate of the node's chain expires, its authority included.
   *
   * @throws StartupException if a peer that dials this address would refuse the node
   */
  public static Instant check(Tls tls, Address advertised) {
    SslHandler dialler =
        tls.client().newHandler(ByteBufAllocator.DEFAULT, advertised.host(), advertised.port());
    dialler.setHandshakeTimeoutMillis(0);
    SslHandler answerer = tls.server().newHandler(ByteBufAllocator.DEFAULT);
    answerer.setHandshakeTimeoutMillis(0);
    var client = new EmbeddedChannel(dialler);
    var server = new EmbeddedChannel(answerer);
    try {
      while (!client.outboundMessages().isEmpty()) {
        carry(client, server);
        carry(server, client);
      }
      return firstExpiry(dialler.engine().getSession().getPeerCertificates(), tls.authorities());
    } catch (DecoderException | SSLPeerUnverifiedException refusal) {
      String message =
          "other nodes would refuse this node's certificate: %s. It must name the host %s, be in date, match an RSA or ECDSA --tls-key, and be signed by an authority in --tls-ca"
              .formatted(Tls.reason(refusal), advertised.host());
      // A clock may be wrong at boot, and then be set.
      boolean early =
          Stream.<Throwable>iterate(refusal, Objects::nonNull, Throwable::getCause)
              .anyMatch(CertificateNotYetValidException.class::isInstance);
      throw early ? StartupException.passing(message) : new StartupException(message, refusal);
    } finally {
      discard(client);
      discard(server);
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }

  private static void discard(EmbeddedChannel channel) {
    // A failed handshake has closed it already.
    if (channel.isOpen()) {
      channel.pipeline().removeFirst();
    }
    channel.releaseOutbound();
  }

  private static Instant firstExpiry(Certificate[] sent, List<X509Certificate> authorities) {
    List<X509Certificate> chain = Arrays.stream(sent).map(X509Certificate.class::cast).toList();

    // A renewed authority may stand beside the old one.
    Optional<X509Certificate> authority =
        authorities.stream()
            .filter(each -> chain.stream().anyMatch(link -> hasSigned(each, link)))
            .max(Comparator.comparing(X509Certificate::getNotAfter));
    return Stream.concat(chain.stream(), authority.stream())
        .map(certificate -> certificate.getNotAfter().toInstant())
        // One that the handshake could do without, such as an old cross-signature.
        .filter(Instant.now().minusSeconds(60)::isBefore)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
