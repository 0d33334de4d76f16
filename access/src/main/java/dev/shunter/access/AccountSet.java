package dev.shunter.access;

import dev.shunter.access.UsersFile.RoleEntry;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The source of a {@link UserDirectory}.
 *
 * @param isCommitted false for a planner's own users file
 * @param accounts by name
 * @param adoptions by name. Unless {@code isCommitted}, one also sets the id of the name's account
 */
public record AccountSet(
    boolean isCommitted,
    Map<String, Account> accounts,
    Map<String, RoleEntry> roles,
    Collection<LdapAccount> ldapAccounts,
    Function<String, @Nullable Adoption> adoptions) {}
