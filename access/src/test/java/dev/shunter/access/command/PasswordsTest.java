package dev.shunter.access.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.pgwire.ScramVerifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER a PASSWORD 'hunter2'",
        "alter role a with encrypted\npassword $$hunter2$$; SELECT 1",
        "CREATE USER a PASSWORD 'hunter2",
        "CREATE USER a PASSWORD'hunter2'",
        "CREATE USER a IDENTIFIED BY 'hunter2'",
        "CREATE USER a PASWORD 'hunter2'",
        "ALTER/**/USER a 'hunter2'",
        "CRAETE USER a PASSWORD 'hunter2'"
      })
  void redactsThePasswordOfAnyText(String text) {
    assertThat(Passwords.redactText(text)).doesNotContain("hunter2").endsWith("<redacted>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT password FROM t", "GRANT SELECT ON t TO a", "CREATE ROLE a"})
  void keepsATextWithoutAPassword(String text) {
    assertThat(Passwords.redactText(text)).isEqualTo(text);
  }

  @Test
  void acceptsAPasswordOrItsVerifier() {
    ScramVerifier verifier = Passwords.createVerifier("hunter2");

    assertThat(verifier.matchesPassword("hunter2")).isTrue();
    assertThat(Passwords.createVerifier(verifier.format())).isEqualTo(verifier);
    assertThat(Passwords.createVerifier("").matchesPassword("")).isFalse();
  }

  @Test
  void refusesAVerifierThatIsCostlyToCheckOrToStore() {
    String text = Passwords.createVerifier("hunter2").format();

    assertThatThrownBy(() -> Passwords.createVerifier(text.replace("$4096:", "$99999999:")))
        .hasMessageContaining("at most 100000 iterations");
    assertThatThrownBy(
            () -> Passwords.createVerifier(text.replace("$4096:", "$4096:" + "A".repeat(400))))
        .hasMessageContaining("at most 512 characters");
    assertThatThrownBy(() -> Passwords.createVerifier("md5" + "0".repeat(32)))
        .hasMessageContaining("MD5");
  }
}
