package dev.shunter.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.ServerMain;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserCommandTest {
  @TempDir Path directory;

  private final StringWriter output = new StringWriter();

  @Test
  void managesUsersAndRoles() throws Exception {
    assertThat(runCommand("", "role", "set", "analysts", "--grant", "sales,lake.invoices"))
        .isZero();
    assertThat(runCommand("first\n", "user", "add", "no", "--role", "analysts", "--administrator"))
        .isZero();
    assertThat(runCommand("", "user", "alter", "no", "--no-administrator", "--grant", "a.${b}"))
        .isZero();
    assertThat(runCommand("", "role", "set", "analysts", "--revoke", "sales")).isZero();
    assertThat(runCommand("zwëi\r\n", "user", "password", "no")).isZero();

    User user = UserDirectory.load(getFile(), null).findUser("no");
    assertThat(user.verifier().matchesPassword("zwëi")).isTrue();
    assertThat(user.verifier().matchesPassword("first")).isFalse();
    assertThat(user.canReadRelation("lake", "invoices")).isTrue();
    assertThat(user.canReadRelation("a", "${b}")).isTrue();
    assertThat(user.canReadRelation("sales", "orders")).isFalse();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getFile())))
        .isEqualTo("rw-------");
  }

  @Test
  void userHasTheHighestQueueShareOfItsRoles() {
    runCommand("", "role", "set", "analysts");
    runCommand("", "role", "set", "dashboards", "--queue-share", "20");
    runCommand("secret\n", "user", "add", "ana", "--role", "analysts", "--role", "dashboards");
    assertThat(runCommand("", "role", "set", "dashboards", "--queue-share", "0")).isNotZero();
    assertThat(output.toString())
        .contains("--queue-share must be between 1 and 1000, but is 0")
        .doesNotContain("Exception");
    assertThat(UserDirectory.load(getFile(), null).findUser("ana").limits().queueShare())
        .isEqualTo(20);
  }

  @Test
  void leavesTheFileUnchangedAfterAnError() throws Exception {
    runCommand("", "role", "set", "analysts");
    runCommand("secret\n", "user", "add", "ana", "--role", "analysts");
    String content = Files.readString(getFile());
    assertThat(runCommand("other\n", "user", "add", "ana")).isOne();
    assertThat(runCommand("\n", "user", "add", "bob")).isOne();
    assertThat(runCommand("", "role", "remove", "analysts")).isOne();
    assertThat(runCommand("", "user", "alter", "ana", "--revoke", "sales")).isOne();
    assertThat(output.toString())
        .contains("already exists", "is empty", "needs the role", "cannot remove \"sales\"");
    assertThat(getFile()).hasContent(content);
  }

  private Path getFile() {
    return directory.resolve("users.yaml");
  }

  private int runCommand(String input, String... arguments) {
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
    try {
      return ServerMain.createCommandLine()
          .setErr(new PrintWriter(output, true))
          .execute(
              Stream.concat(Stream.of(arguments), Stream.of("--file", getFile().toString()))
                  .toArray(String[]::new));
    } finally {
      System.setIn(standardInput);
    }
  }

  /** USER19 = ADM16. */
  @ParameterizedTest
  @ValueSource(strings = {"hr.staff(id,sales,name)", "hr.staff(id, name)", "hr(id)", "hr.", "a:b"})
  void refusesAMalformedGrant(String grant) throws Exception {
    assertThat(runCommand("secret\n", "user", "add", "ana", "--grant", grant)).isOne();
    assertThat(runCommand("", "role", "set", "analysts", "--grant", grant)).isOne();
    assertThat(output.toString()).contains("is malformed", "one grant per column");
    assertThat(getFile()).doesNotExist();
    for (String list : List.of("[" + grant + "]", "['" + grant + "']")) {
      Files.writeString(getFile(), "{format_version: 1, roles: {clerks: {grants: " + list + "}}}");
      assertThatThrownBy(() -> UsersFile.read(getFile()))
          .hasMessageContainingAll("roles.clerks.grants", "is malformed");
    }
  }

  @Test
  void acceptsGrantsOnNamesWithPunctuation() {
    String grants = "hr:create,lake.sales (2024) v1.2,lake.prices(net (EUR))";
    assertThat(runCommand("secret\n", "user", "add", "ana", "--grant", grants)).isZero();
    User user = UserDirectory.load(getFile(), null).findUser("ana");
    assertThat(user.canCreateIn("hr")).isTrue();
    assertThat(user.canReadRelation("lake", "sales (2024) v1.2")).isTrue();
    assertThat(user.canReadColumn("lake", "prices", "net (EUR)")).isTrue();
  }
}
