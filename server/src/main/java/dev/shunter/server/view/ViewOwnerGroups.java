package dev.shunter.server.view;

import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.server.NodeServices;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.activity.ClusterCall;
import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.peer.Json;
import dev.shunter.server.security.LdapUsers;
import dev.shunter.server.security.LdapUsers.Membership;
import dev.shunter.server.security.UserDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the LDAP groups of all view owners in advance, and stores them, so that their views work
 * during an LDAP outage, also after a restart. Until the server answers, a planner uses the latest
 * of its own and its peers' records.
 */
public final class ViewOwnerGroups implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewOwnerGroups.class);

  record StoredGroups(Map<String, Membership> memberships) {
    StoredGroups {
      memberships = Map.copyOf(memberships);
    }
  }

  private final Path file;
  private final LdapUsers ldapUsers;
  private final Supplier<UserDirectory> users;
  private final Supplier<Collection<View>> createdViews;
  private final PeriodicTask task = new PeriodicTask("view-owner-groups");
  private final Set<String> ownerNames = new HashSet<>();
  private final Set<String> loadedNames = new HashSet<>();
  private final Supplier<Set<String>> reachablePeers;
  private final AtomicBoolean hasMissingAnswer = new AtomicBoolean();
  private Set<String> queriedPeers = Set.of();
  private Map<String, Membership> storedMemberships = Map.of();

  public ViewOwnerGroups(
      Path file,
      LdapUsers ldapUsers,
      NodeServices services,
      Supplier<Collection<View>> createdViews) {
    this.file = file;
    this.ldapUsers = ldapUsers;
    users = services.configuration()::getUsers;
    reachablePeers = () -> Set.copyOf(services.cluster().listReachablePeers());
    ClusterCall<String, Membership> call =
        new ClusterCall<>(
            services.cluster(),
            services.nodeName(),
            "ldap.membership.1",
            String.class,
            Membership[].class,
            name -> Stream.ofNullable(ldapUsers.findLastKnownMembership(name)).toList());
    ldapUsers.setPeerSearch(
        name ->
            call.gatherRows(name, this::recordMissingAnswer).stream()
                .reduce(Membership::mergeWith)
                .orElse(null));
    this.createdViews = createdViews;
    try {
      if (Files.exists(file)) {
        storedMemberships =
            Json.decodeValue(Files.readAllBytes(file), StoredGroups.class).memberships();
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Cannot read {}: {}", file, exception.getMessage());
    }
    ldapUsers.addStoredMemberships(storedMemberships);
    ownerNames.addAll(storedMemberships.keySet());
    task.start(Duration.ofSeconds(1), this::updateGroups);
  }

  private void recordMissingAnswer(String warning) {
    LOGGER.warn(warning);
    hasMissingAnswer.set(true);
  }

  private void updateGroups() {
    Set<String> peers = reachablePeers.get();
    if (hasMissingAnswer.getAndSet(false) || !queriedPeers.containsAll(peers)) {
      ldapUsers.updateStoredMemberships();
    }
    queriedPeers = peers;
    storeGroups();
    for (String name : listLdapOwners()) {
      try {
        if (!loadedNames.contains(name)) {
          users.get().findViewOwner(name);
          loadedNames.add(name);
        }
      } catch (SqlException _) {
        // LdapUsers has logged the outage, and the next run repeats the search.
        return;
      }
    }
  }

  private Set<String> listLdapOwners() {
    Set<String> names = new HashSet<>();
    for (View view : createdViews.get()) {
      String owner = Objects.requireNonNull(view.creation()).owner();
      if (AccountId.getUserName(owner).equals(owner) && users.get().findLdapCheck(owner) != null) {
        names.add(owner);
      }
    }
    return names;
  }

  /** Keeps the earlier owners too, because a starting node does not know the views yet. */
  private synchronized void storeGroups() {
    ownerNames.addAll(listLdapOwners());
    Map<String, Membership> memberships = new HashMap<>();
    for (String name : ownerNames) {
      if (ldapUsers.findLastKnownMembership(name) instanceof Membership membership) {
        memberships.put(name, membership);
      }
    }
    if (!memberships.equals(storedMemberships)) {
      try {
        DurableFiles.writeFile(
            file, ByteBuffer.wrap(Json.encodeValue(new StoredGroups(memberships))));
        storedMemberships = memberships;
      } catch (IOException exception) {
        LOGGER.warn("Cannot write {}: {}", file, exception.getMessage());
      }
    }
  }

  @Override
  public void close() {
    task.close();
    storeGroups();
  }
}
