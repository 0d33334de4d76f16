package dev.shunter.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.AccountSet;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.TestCommands;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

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

    User user = loadUsers().findUser("no");
    assertThat(user.verifier().matchesPassword("zwëi")).isTrue();
    assertThat(user.verifier().matchesPassword("first")).isFalse();
    assertThat(user.canReadRelation("lake", "invoices")).isTrue();
    assertThat(user.canReadRelation("a", "${b}")).isTrue();
    assertThat(user.canReadRelation("sales", "orders")).isFalse();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getFile())))
        .isEqualTo("rw-------");
  }

  /** USER27. Every release that reads format 1 refuses any other key. */
  @Test
  void writesOnlyTheKeysOfFormat1() throws Exception {
    runCommand("secret\n", "user", "add", "ana", "--grant", "sales", "--connection-limit", "2");
    Map<String, Map<String, Map<String, Object>>> root =
        new Yaml().load(Files.readString(getFile()));
    assertThat(root.get("users").get("ana"))
        .containsOnlyKeys("password", "administrator", "roles", "grants", "connection_limit");
    assertThat(UsersFile.read(getFile()).users().get("ana").listEffectiveGrants())
        .containsExactly("sales");
    Files.writeString(
        getFile(), Files.readString(getFile()).replace("created_at=", "created_at=x"));
    assertThat(runCommand("", "user", "list")).isOne();
    assertThat(output.toString()).contains("users.ana.grants", "expected a time");
  }

  @Test
  void userHasTheHighestQueueShareOfItsRoles() {
    runCommand("", "role", "set", "analysts");
    runCommand("", "role", "set", "dashboards", "--queue-share", "20");
    runCommand("secret\n", "user", "add", "ana", "--role", "analysts", "--role", "dashboards");
    assertThat(runCommand("", "role", "set", "dashboards", "--queue-share", "0")).isNotZero();
    assertThat(output.toString())
        .contains("the queue share must be between 1 and 1000, but is 0")
        .doesNotContain("Exception");
    assertThat(loadUsers().findUser("ana").limits().queueShare()).isEqualTo(20);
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
    return TestCommands.runCommand(
        output,
        input,
        Stream.concat(Stream.of(arguments), Stream.of("--file", getFile().toString())).toList());
  }

  private UserDirectory loadUsers() {
    UsersFile file = UsersFile.read(getFile());
    return new UserDirectory(
        new AccountSet(false, file.convertUsers(), file.roles(), List.of(), _ -> null),
        null,
        _ -> null);
  }

  /** USER19 = ADM16. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "hr.staff(id,sales,name)",
        "hr.staff(id, name)",
        "hr(id)",
        "scan.hub)",
        "hr.",
        "a:b"
      })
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

  /** ADM46. */
  @Test
  void acceptsGrantsOnNamesWithPunctuation() {
    String grants =
        "hr:create,lake.sales (2024) v1.2,lake.prices(net (EUR)),lake.survey(1) name),lake.2) b";
    assertThat(runCommand("secret\n", "user", "add", "ana", "--grant", grants)).isZero();
    User user = loadUsers().findUser("ana");
    assertThat(user.canCreateIn("hr")).isTrue();
    assertThat(user.canReadRelation("lake", "sales (2024) v1.2")).isTrue();
    assertThat(user.canReadColumn("lake", "prices", "net (EUR)")).isTrue();
    assertThat(user.canReadColumn("lake", "survey", "1) name")).isTrue();
    assertThat(user.canReadRelation("lake", "2) b")).isTrue();
  }

  /** ADM30. */
  @Test
  void writesAReadableFileWhenAliasesExpand() throws Exception {
    String grants =
        IntStream.range(0, 200)
            .mapToObj(index -> "warehouse.a_table_with_a_long_name_" + index)
            .collect(Collectors.joining(", "));
    StringBuilder text = new StringBuilder("format_version: 1\nroles:\n");
    text.append("  first: {grants: &tables [").append(grants).append("]}\n");
    IntStream.range(0, 600).forEach(index -> text.append("  r" + index + ": {grants: *tables}\n"));
    Files.writeString(getFile(), text);
    assertThat(runCommand("", "role", "remove", "first")).isZero();
    assertThat(UsersFile.read(getFile()).roles()).hasSize(600);
  }

  /** ADM29. */
  @Test
  void keepsTheReferencesOfUnchangedValues() throws Exception {
    Files.writeString(
        directory.resolve("verifier"), ScramVerifier.createFromPassword("a").format());
    Files.writeString(directory.resolve("schema"), "sales");
    Files.writeString(directory.resolve("flag"), "yes");
    Files.writeString(
        getFile(),
        """
        format_version: 1
        users:
          ana: {password: "${file:verifier}", administrator: "${file:flag}", grants: [hr, "${file:schema}.orders"]}
          bob: {password: "${file:verifier}"}
        """);
    assertThat(runCommand("", "user", "alter", "ana", "--revoke", "hr")).isZero();
    assertThat(runCommand("own\n", "user", "password", "bob")).isZero();
    Files.writeString(
        directory.resolve("verifier"), ScramVerifier.createFromPassword("b").format());
    Files.writeString(directory.resolve("schema"), "lake");
    Files.writeString(directory.resolve("flag"), "no");
    Map<String, UsersFile.UserEntry> users = UsersFile.read(getFile()).users();
    assertThat(users.get("ana").password().matchesPassword("b")).isTrue();
    assertThat(users.get("ana").administrator()).isFalse();
    assertThat(users.get("ana").grants()).containsExactly("lake.orders");
    assertThat(users.get("bob").password().matchesPassword("own")).isTrue();
  }

  @Test
  void namesTheOptionOfAnInvalidDuration() {
    assertThat(runCommand("", "role", "set", "analysts", "--statement-timeout", "5")).isOne();
    assertThat(output.toString())
        .contains("--statement-timeout", "expected a duration")
        .doesNotContain("Exception");
  }
}
