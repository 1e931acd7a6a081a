package io.skerry.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AdminCommandTest {
  @Test
  void aUrlWithoutASchemeUsesTlsIfAnAuthorityIsGiven() {
    AdminCommand command = new UpgradeCommand();
    command.url = "gateway:9400/";
    assertThat(command.gateway()).isEqualTo("http://gateway:9400");
    command.authority = Path.of("ca.pem");
    assertThat(command.gateway()).isEqualTo("https://gateway:9400");
  }
}
