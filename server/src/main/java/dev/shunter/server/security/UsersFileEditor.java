package dev.shunter.server.security;

import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.configuration.RecordBinder;
import dev.shunter.server.security.UsersFile.RoleEntry;
import dev.shunter.server.security.UsersFile.UserEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The {@code --file} option of the user and role commands, and the update of that file. */
final class UsersFileEditor {
  @Option(names = "--file", required = true, paramLabel = "FILE", description = "The users file.")
  @SuppressWarnings("NullAway.Init")
  private Path file;

  UsersFile readFile() {
    return UsersFile.read(file);
  }

  /** Applies {@code edit} under a lock, so that concurrent commands lose no change. */
  void updateFile(BiConsumer<Map<String, UserEntry>, Map<String, RoleEntry>> edit)
      throws IOException {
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
      edit.accept(users, roles);
      users.forEach(
          (name, user) -> {
            for (String role : user.roles()) {
              if (!roles.containsKey(role)) {
                throw new ConfigurationException(
                    "user \"%s\" needs the role \"%s\", which would not exist"
                        .formatted(name, role));
              }
            }
          });
      new UsersFile(UsersFile.FORMAT_VERSION, users, roles)
          .write(target, previous, new SecretReferences(binder.getReferenceTexts()));
    }
  }

  /**
   * Returns {@code values} with {@code additions} and without {@code removals}, which it must have.
   */
  static List<String> editList(List<String> values, List<String> additions, List<String> removals) {
    for (String removal : removals) {
      if (!values.contains(removal)) {
        throw new ConfigurationException(
            "cannot remove \"" + removal + "\": it is not in " + values);
      }
    }
    return Stream.concat(values.stream(), additions.stream())
        .distinct()
        .filter(value -> !removals.contains(value))
        .toList();
  }

  static <T> T requireEntry(Map<String, T> entries, String kind, String name) {
    T entry = entries.get(name);
    if (entry == null) {
      throw new ConfigurationException(kind + " \"" + name + "\" does not exist");
    }
    return entry;
  }
}
