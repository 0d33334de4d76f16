package dev.shunter.server.security;

import dev.shunter.server.security.UsersFile.RoleEntry;
import dev.shunter.server.security.UsersFile.UserEntry;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An immutable set of users. Without a users file, every name is a trusted administrator. */
public final class UserDirectory {
  private final boolean isPasswordRequired;
  private final Map<String, User> users = new LinkedHashMap<>();

  private UserDirectory(boolean isPasswordRequired, UsersFile content) {
    this.isPasswordRequired = isPasswordRequired;
    content.users().forEach((name, entry) -> users.put(name, createUser(name, entry, content)));
  }

  /** Reads {@code usersFile}, or throws {@code ConfigurationException}. */
  public static UserDirectory load(@Nullable Path usersFile) {
    return usersFile == null
        ? new UserDirectory(false, new UsersFile(UsersFile.FORMAT_VERSION, Map.of(), Map.of()))
        : new UserDirectory(true, UsersFile.read(usersFile));
  }

  public boolean isPasswordRequired() {
    return isPasswordRequired;
  }

  public @Nullable User findUser(String name) {
    return isPasswordRequired
        ? users.get(name)
        : new User(name, null, true, Set.of(), Set.of(), Integer.MAX_VALUE);
  }

  public Collection<User> getUsers() {
    return users.values();
  }

  private static User createUser(String name, UserEntry entry, UsersFile content) {
    Set<String> grants = new HashSet<>(User.PUBLIC_GRANTS);
    grants.addAll(entry.grants());
    for (String roleName : entry.roles()) {
      RoleEntry role = Objects.requireNonNull(content.roles().get(roleName));
      grants.addAll(role.grants());
    }
    return new User(
        name,
        entry.password(),
        entry.administrator(),
        Set.copyOf(entry.roles()),
        Set.copyOf(grants),
        Objects.requireNonNullElse(entry.connectionLimit(), Integer.MAX_VALUE));
  }
}
