package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxyVariablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          .corp.test;           s3.corp.test;   true
          *.corp.test;          s3.corp.test;   true
          localhost, Corp.Test; s3.corp.test;   true
          corp.test;            s3.mycorp.test; false
          s3.corp.test:9000;    s3.corp.test;   true
          s3.corp.test:443;     s3.corp.test;   false
          *;                    s3.corp.test;   true
          10.*;                 10.1.2.3;       true
          10.0.0.0/8;           10.1.2.3;       true
          10.0.0.0/16;          10.1.2.3;       false
          10.0.0.0/8;           s3.corp.test;   false
          ::1;                  [::1];          true
          fd00::/8;             [fd12::1];      true
          """)
  void noProxyExempts(String list, String host, boolean direct) {
    var variables = new ProxyVariables(Map.of("HTTP_PROXY", "proxy:3128", "NO_PROXY", list));
    assertThat(variables.proxyFor("http", host, 9000).isEmpty()).isEqualTo(direct);
  }

  @Test
  void eachSchemeHasItsOwnVariable() {
    var variables = new ProxyVariables(Map.of("https_proxy", "http://u:p@a/", "HTTPS_PROXY", "b"));
    assertThat(variables.proxyFor("https", "s3", 443)).contains(URI.create("http://u:p@a:80"));
    assertThat(variables.proxyFor("http", "s3", 80)).isEmpty();
    assertThat(new ProxyVariables(Map.of("HTTP_PROXY", "a")).proxyFor("https", "s3", 443))
        .isEmpty();
  }

  @Test
  void aBadOneIsNamedAndNotQuoted() {
    var variables = new ProxyVariables(Map.of("HTTP_PROXY", "http://u:top secret@a"));
    assertThatThrownBy(() -> variables.proxyFor("http", "s3", 80))
        .hasMessageContaining("HTTP_PROXY")
        .hasMessageNotContaining("secret");
  }
}
