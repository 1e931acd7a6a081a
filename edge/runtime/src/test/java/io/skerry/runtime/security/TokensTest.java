package io.skerry.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.runtime.StartupException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokensTest {
  private static final String ONE = "0123456789abcdef";
  private static final String TWO = "fedcba9876543210";

  @Test
  void aTokenHasItsNameItsDbAndEveryKindThatListsIt() {
    Tokens tokens =
        parse("write ONE\tname=sør db=\"grid\" # x\r\nREAD ONE db=grid name=sør\nwrite TWO");
    Tokens.Grant grant = tokens.find("Token user:" + ONE).orElseThrow();
    assertThat(grant.caller()).isEqualTo(new Caller("sør", "grid"));
    assertThat(grant.kinds()).containsExactlyInAnyOrder("read", "write");
    assertThat(tokens.writers().getLast().name()).matches("token-[0-9a-f]{8}");
  }

  @Test
  void aTokenOutsideAsciiIsFoundInAHeaderOfEitherEncoding() {
    String token = "zähler-nord-2027-?";
    Tokens tokens = parse("write " + token);
    assertThat(tokens.find("Bearer " + token)).isPresent();
    assertThat(tokens.find("Bearer zÃ¤hler-nord-2027-?")).isPresent();
    assertThat(tokens.find("Bearer zÃ¤hler-nord-2027-€")).isEmpty();
  }

  @Test
  void aMistakeThatCouldWidenAScopeIsRefusedWithoutQuotingTheToken() {
    for (String text :
        List.of(
            "write ONE database=grid",
            "write ONE db=",
            "write ONE db=a db=b",
            "write ONE db = grid",
            "write ONE name=a/b",
            "write name=a-long-enough-name ONE",
            "write ONE db=a\nread ONE",
            "write ONE name=n db=a\nwrite TWO name=n db=b")) {
      assertThatThrownBy(() -> parse(text), text)
          .hasMessageContaining("tokens, line")
          .hasMessageNotContaining(ONE);
    }
  }

  @Test
  void noFileThatIsCutShortGrantsWhatTheWholeDoesNot() {
    String whole =
        "admin %s\r\nadmin %s-long name=acme db=acme-steel # theirs\n".formatted(ONE, TWO);
    int refused = 0;
    for (int length = 0; length <= whole.length(); length++) {
      try {
        Tokens cut = Tokens.parse("tokens", whole.substring(0, length));
        assertThat(Tokens.parse("tokens", whole).writers()).containsAll(cut.writers());
      } catch (StartupException _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, whole.length() - 1);
  }

  private static Tokens parse(String text) {
    return Tokens.parse("tokens", text.replace("ONE", ONE).replace("TWO", TWO) + "\n");
  }
}
