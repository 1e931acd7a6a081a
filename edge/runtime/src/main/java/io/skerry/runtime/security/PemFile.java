package io.skerry.runtime.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of a PEM file, read once, with a character for each byte. */
record PemFile(String text) {
  private static final Pattern CERTIFICATE =
      Pattern.compile("(?s)-----BEGIN [A-Z0-9 ]*CERTIFICATE-----.*?-----END [A-Z0-9 ]+-----");

  /** Refuses a file that ends within a block, which Netty would take for a shorter one. */
  static PemFile read(Path file) throws IOException {
    String text = Files.readString(file, ISO_8859_1);
    if (text.lastIndexOf("-----BEGIN") > text.lastIndexOf("-----END")
        || text.matches("(?s).*(-----END[^-]*-{0,4}|\n-{1,5}[A-Z]*)")) {
      throw new IOException(file + " ends in the middle of a certificate or key");
    }
    return new PemFile(text);
  }

  InputStream stream() {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }

  /** Passes over other blocks, such as a key. */
  List<X509Certificate> certificates() throws CertificateException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> found = new ArrayList<>();
    for (Matcher block = CERTIFICATE.matcher(text); block.find(); ) {
      found.add((X509Certificate) factory.generateCertificate(new PemFile(block.group()).stream()));
    }
    return found;
  }
}
