package io.skerry.cli.options;

import io.skerry.runtime.StartupException;
import io.skerry.runtime.security.ClusterSecret;
import io.skerry.runtime.security.Tls;
import io.skerry.runtime.security.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's credentials. They come in files, since flags show in the list of processes. */
public final class SecurityOptions {
  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "The secret that nodes prove to each other; 16 characters or more.")
  @Nullable Path secretFile;

  @Option(
      names = "--tokens-file",
      paramLabel = "FILE",
      description =
          "Clients' tokens, as lines of 'write|read|backup|admin TOKEN [name=NAME] [db=DB]'.")
  @Nullable Path tokensFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "This node's certificate chain (PEM). Turns TLS on, for clients and nodes.")
  @Nullable Path certificate;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "Its private key (PEM, with no passphrase).")
  @Nullable Path key;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "Who signed the nodes' certificates (default: the JDK's trusted roots).")
  @Nullable Path authority;

  public ClusterSecret secret() throws IOException {
    return secretFile == null
        ? ClusterSecret.NONE
        : ClusterSecret.parse(secretFile.toString(), TextFile.read(secretFile));
  }

  public Tokens tokens() throws IOException {
    return tokensFile == null
        ? Tokens.NONE
        : Tokens.parse(tokensFile.toString(), TextFile.read(tokensFile));
  }

  /** The TLS material, or null if TLS is off. */
  public @Nullable Tls tls() {
    if (certificate == null && key == null && authority == null) {
      return null;
    }
    if (certificate == null || key == null) {
      throw new StartupException("TLS needs both --tls-cert and --tls-key");
    }
    return Tls.load(certificate, key, authority);
  }

  public boolean hasFilesToReload() {
    return tokensFile != null || certificate != null;
  }

  /** {@code https} or {@code http}. */
  public String scheme() {
    return certificate == null ? "http" : "https";
  }

  public @Nullable Path authority() {
    return authority;
  }

  /** Refuses an address beyond loopback unless both nodes and clients must prove themselves. */
  public void checkMayListenOn(HostPort address) {
    if (!address.resolve().getAddress().isLoopbackAddress()
        && (secretFile == null || tokensFile == null)) {
      throw new StartupException(
          "listening on " + address + ", beyond loopback, needs --secret-file and --tokens-file");
    }
  }
}
