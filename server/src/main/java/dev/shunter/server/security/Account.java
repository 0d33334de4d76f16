package dev.shunter.server.security;

import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.security.UsersFile.UserEntry;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.UUID;

/**
 * A user with a password in Shunter.
 *
 * @param id see {@link AccountId}
 */
public record Account(String id, UserEntry entry) {
  /** Returns the account of an entry of a users file, which has the same id on every planner. */
  public static Account convertFileEntry(String name, UserEntry entry) {
    byte[] saltedName = (entry.password().format() + name).getBytes(StandardCharsets.UTF_8);
    return new Account(
        entry.findCreationTime() instanceof Instant createdAt
            ? AccountId.formatId(name, createdAt)
            : AccountId.formatId(name, UUID.nameUUIDFromBytes(saltedName)),
        entry.withGrants(entry.listEffectiveGrants()));
  }
}
