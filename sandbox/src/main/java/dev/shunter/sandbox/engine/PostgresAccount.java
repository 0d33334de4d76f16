package dev.shunter.sandbox.engine;

import com.sun.security.auth.module.UnixSystem;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs PostgreSQL, which refuses root, as the current user or else as nobody. Files under a
 * directory that nobody cannot traverse, such as /root, are kept in /var/tmp instead.
 */
final class PostgresAccount {
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;
  private static final int NOBODY_ID = 65534;
  private static final Path SHARED_DIRECTORY = Path.of("/var/tmp");

  private PostgresAccount() {}

  static List<String> createCommand(Object... words) {
    List<String> prefix =
        IS_ROOT
            ? List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups")
            : List.of();
    return Commands.createCommand(prefix, "env", "-C", "/", Commands.createCommand(words));
  }

  /** Returns the directory of programs that the account can run. */
  static Path installPrograms(String version) {
    EngineInstaller installer = EngineInstaller.createDefault();
    if (canTraverse(LocalFiles.createDirectories(installer.getDirectory()))) {
      return installer.installPostgres(version);
    }
    Path directory = LocalFiles.createDirectories(SHARED_DIRECTORY.resolve("shunter-engines"));
    Object ownerId =
        Tasks.callStep(
            "inspect " + directory,
            () -> Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS));
    if (!ownerId.equals(0)) {
      throw new SandboxException(directory + " belongs to another user; remove it");
    }
    return new EngineInstaller(directory).installPostgres(version);
  }

  /** Creates the data directory if needed, and returns a path at which the account can use it. */
  static Path acquireDataDirectory(Path dataDirectory) {
    return Tasks.callStep(
        "prepare " + dataDirectory,
        () -> {
          if (!Files.isSymbolicLink(dataDirectory)) {
            Files.createDirectories(dataDirectory);
            if (IS_ROOT) {
              Files.setAttribute(dataDirectory, "unix:uid", NOBODY_ID);
            }
            if (!canTraverse(dataDirectory)) {
              Path parent = Files.createTempDirectory(SHARED_DIRECTORY, "shunter-postgresql-");
              Files.setAttribute(parent, "unix:uid", NOBODY_ID);
              Commands.runCommand(
                  Commands.createCommand("mv", dataDirectory, parent.resolve("data")));
              Files.createSymbolicLink(dataDirectory, parent.resolve("data"));
            }
          }
          return dataDirectory.toRealPath();
        });
  }

  /** Moves the data of a stopped server back from /var/tmp. */
  static void releaseDataDirectory(Path dataDirectory) {
    if (Files.isSymbolicLink(dataDirectory) && Files.exists(dataDirectory)) {
      Tasks.runStep(
          "restore " + dataDirectory,
          () -> {
            Path target = Files.readSymbolicLink(dataDirectory);
            Files.delete(dataDirectory);
            Commands.runCommand(Commands.createCommand("mv", target, dataDirectory));
            Files.delete(target.getParent());
          });
    }
  }

  private static boolean canTraverse(Path directory) {
    return Tasks.callStep(
        "check access to " + directory,
        () ->
            new ProcessBuilder(createCommand("test", "-x", directory.toRealPath()))
                    .start()
                    .waitFor()
                == 0);
  }
}
