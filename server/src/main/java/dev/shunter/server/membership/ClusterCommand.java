package dev.shunter.server.membership;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.admin.Backups;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.storage.ModelHistory.SavedModel;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.engine.ModelAdapter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The operator's commands on a running cluster. */
@Command(name = "cluster", description = "Inspects and changes a running cluster.")
@SuppressWarnings("NullAway.Init")
public final class ClusterCommand {
  private static final String MEMBER_LABEL = "NAME=HOST:PORT";

  private static final String RECOVERY_RISKS =
      """
      A forced recovery removes the missing members, and continues at a much higher model version.
      Confirmed observations that only they hold are missing until they run again with their data.
      Rights that were revoked without the remaining members work again: check "user list".
      If they still serve behind a partition, both sides refuse statements once it heals, until "cluster keep".\
      """;

  private static final String RESTORE_WARNING =
      "warning: the accounts and views are those of the backup, so users, grants and passwords that were removed or revoked later work again."
          + " Check \"user list\", and repeat those changes before clients connect.";

  private static final String REMOVAL_ADVICE =
      "Delete removed members from every cluster.members; otherwise a restart can wait for them.";

  @Spec private CommandSpec specification;

  private interface Operation {
    void run(ClusterAdmin admin) throws IOException;
  }

  @Command(name = "status", description = "Lists the members. Exits with 1 unless all are ready.")
  public int printStatus(@Mixin ConnectionOptions options) {
    return runOperation(
        options,
        admin -> {
          List<MemberStatus> members = admin.listMembers();
          printMembers(members);
          printRivalMembers(admin, members);
          printLostMembers(admin, members);
          MemberZones.checkZones(admin, members).forEach(getOutput()::println);
          MemberWarnings.readWarnings(admin, members).forEach(getOutput()::println);
          long readyCount =
              members.stream()
                  .filter(member -> member.state() == State.READY && member.refusal() == null)
                  .count();
          if (readyCount < members.size()) {
            throw new IOException(
                "%d of %d members are ready".formatted(readyCount, members.size()));
          }
          List<String> failedLinks = admin.listFailedLinks(members);
          if (!failedLinks.isEmpty()) {
            throw new IOException(
                "there is no direct link between %s; repair the network before you stop a member"
                    .formatted(String.join(", ", failedLinks)));
          }
        });
  }

  @Command(
      name = "add",
      description = "Adds a node that is running with itself in cluster.members.")
  public int addMember(
      @Mixin ConnectionOptions options,
      @Mixin CatalogDifferences differences,
      @Parameters(paramLabel = MEMBER_LABEL, converter = MemberConverter.class) Member member) {
    return changeMembers(
        options, admin -> admin.addMember(member, differences.createCheck(getOutput())));
  }

  @Command(name = "remove", description = "Drains a member, if it is reachable, and removes it.")
  public int removeMember(
      @Mixin ConnectionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return changeMembers(
        options,
        admin -> {
          admin.removeMember(name);
          getOutput().println(REMOVAL_ADVICE);
        });
  }

  @Command(
      name = "forget",
      description =
          "Declares that a removed member will not run with its data again, which frees disk space.")
  public int forgetMember(
      @Mixin ConnectionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return changeMembers(options, admin -> admin.forgetMember(name));
  }

  @Command(name = "replace", description = "Replaces a member, failed or not, with a running node.")
  public int replaceMember(
      @Mixin ConnectionOptions options,
      @Mixin CatalogDifferences differences,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = MEMBER_LABEL, converter = MemberConverter.class)
          Member replacement) {
    return changeMembers(
        options,
        admin -> admin.replaceMember(name, replacement, differences.createCheck(getOutput())));
  }

  @Command(
      name = "force-recover",
      description = {
        "Continues without members that are lost for good, when the others wait for them.",
        RECOVERY_RISKS
      })
  public int forceRecovery(
      @Mixin ConnectionOptions options,
      @Mixin VersionOption version,
      @Option(
              names = "--confirm-stopped",
              description =
                  "Confirms that every named member is stopped, and not only unreachable.")
          boolean areStopped,
      @Parameters(paramLabel = "NAME", arity = "0..*", description = "Every missing member.")
          @Nullable Set<String> names) {
    if (names != null && !areStopped) {
      return reportFailure(
          new IOException(
              "members that are only unreachable can keep serving the old cluster; stop %s, and repeat the command with --confirm-stopped"
                  .formatted(String.join(", ", names))));
    }
    return changeMembers(
        options,
        admin -> {
          getOutput().println(RECOVERY_RISKS);
          admin.forceRecovery(names == null ? Set.of() : names, version.getAboveVersion());
          if (names != null) {
            getOutput().println(REMOVAL_ADVICE);
          }
        });
  }

  @Command(
      name = "keep",
      description = {
        "Chooses between two clusters that a forced recovery or a restore has left.",
        "The other one's nodes move their state aside, with its changes of views and accounts."
      })
  public int keepCluster(
      @Mixin ConnectionOptions options,
      @Parameters(paramLabel = "NAME", description = "A running node of the cluster to keep.")
          String name,
      @Mixin CatalogDifferences differences) {
    return changeMembers(
        options, admin -> admin.keepCluster(name, differences.createCheck(getOutput())));
  }

  @Command(
      name = "backup",
      description = "Writes the accounts, views, schemas and model to a new file.")
  public int writeBackup(
      @Mixin ConnectionOptions options, @Parameters(paramLabel = "FILE") Path file) {
    return runOperation(
        options,
        admin -> {
          Backups.writeFile(file, admin.readBackup());
          getOutput().printf("Wrote %d bytes to %s%n", Files.size(file), file);
        });
  }

  @Command(
      name = "restore",
      description =
          "Begins a new cluster from a backup, in the empty data directory of one stopped node.")
  public int restoreBackup(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The configuration of that node.")
          Path configurationFile,
      @Mixin VersionOption version,
      @Parameters(paramLabel = "BACKUP") Path file) {
    if (!version.isSpecified()) {
      return reportFailure(
          new IOException(
              "restore needs --above-version, since the backup lacks later model versions; pass the highest one that clients have seen, or 0 to rely on the clock"));
    }
    ClusterOptions options = new ConfigurationLoader(configurationFile).loadClusterOptions();
    try {
      long firstVersion =
          Backups.restoreBackup(file, options, new ModelAdapter(), version.getAboveVersion());
      getOutput()
          .printf(
              "Restored %s at model version %d. Start it, and every other member with an empty data directory.%n",
              options.nodeName(), firstVersion);
      getOutput().println(RESTORE_WARNING);
      return 0;
    } catch (IOException e) {
      return reportFailure(e);
    }
  }

  @Command(
      name = "drain",
      description = "Moves a member's clients and leadership away, until it restarts.")
  public int drainMember(
      @Mixin ConnectionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return changeMembers(options, admin -> admin.drainMember(name));
  }

  @Command(
      name = "pause-exploration",
      description = "Grants no experiment until resume-exploration.")
  public int pauseExploration(@Mixin ConnectionOptions options) {
    return runOperation(options, admin -> admin.setExplorationPaused(true));
  }

  @Command(name = "resume-exploration", description = "Ends pause-exploration.")
  public int resumeExploration(@Mixin ConnectionOptions options) {
    return runOperation(options, admin -> admin.setExplorationPaused(false));
  }

  @Command(name = "models", description = "Lists the saved models that republish accepts.")
  public int printModels(@Mixin ConnectionOptions options) {
    return runOperation(
        options,
        admin -> {
          List<SavedModel> models = admin.listSavedModels();
          getOutput().printf("%-12s %s%n", "VERSION", "SAVED");
          for (SavedModel model : models) {
            getOutput()
                .printf(
                    "%-12d %s%n", model.version(), model.savedAt().truncatedTo(ChronoUnit.SECONDS));
          }
        });
  }

  @Command(name = "republish", description = "Publishes a saved model as a new version.")
  public int republishModel(
      @Mixin ConnectionOptions options, @Parameters(paramLabel = "VERSION") long version) {
    return runOperation(options, admin -> admin.republishModel(version));
  }

  private int changeMembers(ConnectionOptions options, Operation change) {
    return runOperation(
        options,
        admin -> {
          change.run(admin);
          List<MemberStatus> members = admin.listMembers();
          printMembers(members);
          printLostMembers(admin, members);
        });
  }

  private int runOperation(ConnectionOptions options, Operation operation) {
    try (ClusterAdmin admin = options.connectAdmin()) {
      operation.run(admin);
      return 0;
    } catch (IOException e) {
      return reportFailure(e);
    }
  }

  private int reportFailure(IOException failure) {
    specification.commandLine().getErr().println("error: " + failure.getMessage());
    return 1;
  }

  private void printMembers(List<MemberStatus> members) {
    String format = "%-16s %-28s %-12s %-7s %-12s %s%n";
    getOutput().printf(format, "NAME", "ADDRESS", "STATE", "LEADER", "VERSION", "CHECKSUM");
    for (MemberStatus status : members) {
      boolean hasModel = status.modelVersion() >= 0;
      getOutput()
          .printf(
              format,
              status.member().name(),
              status.member().host() + ":" + status.member().port(),
              status.state(),
              status.isLeader() ? "yes" : "no",
              hasModel ? status.modelVersion() : "-",
              hasModel ? "%08x".formatted(status.modelChecksum()) : "-");
    }
    members.stream()
        .map(MemberStatus::refusal)
        .filter(Objects::nonNull)
        .forEach(getOutput()::println);
  }

  private void printRivalMembers(ClusterAdmin admin, List<MemberStatus> members) {
    try {
      List<MemberStatus> rivals = admin.listRivalMembers(members);
      if (!rivals.isEmpty()) {
        getOutput().println("The other cluster:");
        printMembers(rivals);
      }
    } catch (IOException _) {
      // No leader responds, which the list of members shows.
    }
  }

  private void printLostMembers(ClusterAdmin admin, List<MemberStatus> members) {
    try {
      for (String name : admin.listLostNames(members)) {
        getOutput()
            .printf(
                "The members keep all observations on disk for the removed %s. Add it again or, once it is stopped for good, run \"cluster forget %s\".%n",
                name, name);
      }
    } catch (IOException _) {
      // No leader responds, which the list of members shows.
    }
  }

  private PrintWriter getOutput() {
    return specification.commandLine().getOut();
  }
}
