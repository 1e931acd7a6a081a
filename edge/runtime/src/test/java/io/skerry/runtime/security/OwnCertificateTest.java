package io.skerry.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.env.Address;
import io.skerry.runtime.StartupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnCertificateTest {
  @TempDir private Path dir;

  @BeforeEach
  void issue() throws Exception {
    String key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    String script =
        """
        openssl req -x509 KEY -days 9 -subj /CN=ca -keyout ca.key -out ca.pem
        openssl req -x509 KEY -days 1 -subj /CN=other -keyout other.key -out other.pem
        openssl req -x509 KEY -days 99 -subj /CN=ca -keyout next.key -out next.pem
        openssl req KEY -subj /CN=node -keyout node.key -out node.csr
        echo 'subjectAltName=IP:127.0.0.1,IP:::1,DNS:*.example.com' > names
        sign() { openssl x509 -req -in node.csr -CA ca.pem -CAkey ca.key -extfile names "$@"; }
        sign -days 2 -out node.pem
        sign -days 90 -out long.pem
        sign -days -1 -out expired.pem
        """
            .replace("KEY", key);
    Process openssl = new ProcessBuilder("sh", "-ec", script).directory(dir.toFile()).start();
    assertThat(openssl.waitFor()).isZero();
  }

  @Test
  void aGoodOneTellsWhenItExpires() {
    for (String host : new String[] {"127.0.0.1", "::1", "l1.example.com"}) {
      assertThat(Duration.between(Instant.now(), check("node.pem", "node.key", "ca.pem", host)))
          .isBetween(Duration.ofDays(1), Duration.ofDays(2));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genrsa -traditional 2048",
        "ecparam -name prime256v1 -genkey -noout",
        "ecparam -name secp384r1 -genkey"
      })
  void aKeyMayHaveAnyUsualForm(String making) throws Exception {
    String script =
        "openssl "
            + making
            + " > k; openssl req -x509 -key k -subj /CN=n -addext subjectAltName=DNS:n -out c";
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(dir.toFile()).start().waitFor())
        .isZero();
    assertThat(check("c", "k", "c", "n")).isAfter(Instant.now());
  }

  @Test
  void aKeyOfAnotherAlgorithmIsToldWhichWork() {
    assertThatThrownBy(() -> aKeyMayHaveAnyUsualForm("genpkey -algorithm ed25519"))
        .hasMessageContaining("RSA or ECDSA");
  }

  @Test
  void whatPeersWouldRefuseIsRefused() {
    assertThatThrownBy(() -> check("node.pem", "node.key", "ca.pem", "127.0.0.2"))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("No subject alternative names matching");
    assertThatThrownBy(() -> check("expired.pem", "node.key", "ca.pem", "127.0.0.1"))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("NotAfter");
    assertThatThrownBy(() -> check("node.pem", "node.key", "other.pem", "127.0.0.1"))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("certification path");
    assertThatThrownBy(() -> check("node.pem", "other.key", "ca.pem", "127.0.0.1"))
        .isInstanceOf(StartupException.class);
  }

  @Test
  void oneThatIsNotYetValidIsWorthARestart() throws Exception {
    String script =
        """
        printf '[ca]\\ndefault_ca=c\\n[c]\\ndatabase=index\\nserial=serial\\npolicy=p\\n[p]\\ncommonName=supplied\\n' > ca.conf
        touch index
        openssl ca -batch -notext -config ca.conf -cert ca.pem -keyfile ca.key -md sha256 -rand_serial -outdir . \
          -extfile names -startdate 20900101000000Z -enddate 20910101000000Z -in node.csr -out early.pem
        """;
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(dir.toFile()).start().waitFor())
        .isZero();

    assertThatThrownBy(() -> check("early.pem", "node.key", "ca.pem", "127.0.0.1"))
        .hasMessageContaining("NotBefore")
        .isInstanceOfSatisfying(StartupException.class, e -> assertThat(e.mayPass()).isTrue());
  }

  @Test
  void itsOwnAuthorityCountsTowardItsExpiry() throws Exception {
    Files.writeString(
        dir.resolve("both.pem"),
        read("other.pem") + read("next.pem") + read("ca.key") + read("ca.pem"));
    assertThat(Duration.between(Instant.now(), check("long.pem", "node.key", "both.pem", "::1")))
        .isBetween(Duration.ofDays(8), Duration.ofDays(9));
  }

  @Test
  void aFileThatEndsWithinACertificateIsRefused() throws Exception {
    String second = read("other.pem").strip();
    for (int length :
        new int[] {1, 9, 10, second.length() / 2, second.length() - 9, second.length() - 1}) {
      Files.writeString(dir.resolve("cas"), read("ca.pem") + second.substring(0, length));
      Files.writeString(dir.resolve("chain"), read("node.pem") + second.substring(0, length));
      assertThatThrownBy(() -> check("node.pem", "node.key", "cas", "::1"))
          .hasMessageContaining("cas ends in the middle");
      assertThatThrownBy(() -> check("chain", "node.key", "ca.pem", "::1"))
          .hasMessageContaining("chain ends in the middle");
    }
    Files.writeString(dir.resolve("cas"), read("ca.pem") + second);
    assertThat(check("node.pem", "node.key", "cas", "::1")).isAfter(Instant.now());
  }

  private String read(String file) throws Exception {
    return Files.readString(dir.resolve(file));
  }

  private Instant check(String certificate, String key, String authority, String host) {
    return OwnCertificate.check(
        Tls.load(dir.resolve(certificate), dir.resolve(key), dir.resolve(authority)),
        new Address(host, 9401));
  }
}
