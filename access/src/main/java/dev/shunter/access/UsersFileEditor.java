package dev.shunter.access;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.configuration.RecordBinder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Changes a users file. */
public final class UsersFileEditor {
  private UsersFileEditor() {}

  /** Applies {@code change} under a lock, so that concurrent commands lose no change. */
  public static void updateFile(Path file, AccountChange change) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file;
    Path lockFile = target.resolveSibling("." + target.getFileName() + ".lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      RecordBinder binder = new RecordBinder(file);
      UsersFile previous =
          Files.exists(target) && Files.size(target) > 0
              ? UsersFile.read(binder)
              : new UsersFile(UsersFile.FORMAT_VERSION, Map.of(), Map.of());
      Map<String, UserEntry> users = new LinkedHashMap<>(previous.users());
      Map<String, RoleEntry> roles = new LinkedHashMap<>(previous.roles());
      change.applyTo(users, roles);
      users.replaceAll(
          (name, user) -> previous.users().containsKey(name) ? user : addCreationTime(user));
      new UsersFile(UsersFile.FORMAT_VERSION, users, roles)
          .write(target, previous, new SecretReferences(binder.getReferenceTexts()));
    }
  }

  private static UserEntry addCreationTime(UserEntry user) {
    return user.withGrants(
        Stream.concat(Stream.of(UserEntry.CREATION_PREFIX + Instant.now()), user.grants().stream())
            .toList());
  }
}
