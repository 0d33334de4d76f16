package dev.shunter.access;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import java.util.Map;

/** A change of users and roles. An invalid one throws a {@link SqlException}. */
@FunctionalInterface
public interface AccountEdit {
  /** Edits the maps, whose keys are names. It does not both remove and add one user. */
  void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles);
}
