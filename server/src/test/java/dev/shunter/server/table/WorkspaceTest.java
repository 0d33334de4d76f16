package dev.shunter.server.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.WorkspaceConfiguration;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ByteSize;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.server.store.InMemoryDefinitionStore;
import dev.shunter.tables.workspace.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkspaceTest {
  private final InMemoryDefinitionStore definitions = new InMemoryDefinitionStore();
  private final CatalogStore catalog = new CatalogStore(definitions);

  private Path directory;

  @BeforeEach
  void createDirectory(@TempDir Path parentDirectory) throws IOException {
    directory = TableNodes.createWorkspace(parentDirectory);
  }

  /** The copy lacks the original's newer file, and has dropped the table of the older one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesNothingInADirectoryThatACopyOfTheClusterShares(boolean isOriginalRestarted) {
    try (Workspace running = createWorkspace(catalog, "same");
        Workspace restarted = createWorkspace(catalog, "same")) {
      Path older = writeFile(running);
      var copiedDefinitions = new InMemoryDefinitionStore();
      copiedDefinitions.changeDefinitions(
          copiedDefinitions.getDefinitions().getRevision(), definitions.getDefinitions().values());
      Workspace original = isOriginalRestarted ? restarted : running;
      Path newer = writeFile(original);
      if (!isOriginalRestarted) {
        original.deleteUnusedFiles(_ -> Set.of(getName(older), getName(newer)));
      }
      try (Workspace copy = createWorkspace(new CatalogStore(copiedDefinitions), "same")) {
        for (Workspace cluster : List.of(copy, original)) {
          for (int pass = 0; pass < 6; pass++) {
            cluster.deleteUnusedFiles(_ -> Set.of());
          }
          assertThat(List.of(older, newer)).allMatch(Files::exists);
        }
        List<Path> laterFiles = List.of(writeFile(original), writeFile(copy));
        assertThat(laterFiles).map(Path::getParent).doesNotHaveDuplicates();
        for (int pass = 0; pass < 3; pass++) {
          copy.deleteUnusedFiles(_ -> Set.of());
        }
        assertThat(laterFiles).map(Files::exists).containsExactly(true, false);
      }
    }
  }

  @Test
  void keepsOneDirectoryWithFewClaimsAcrossRestarts() throws IOException {
    for (int restart = 0; restart < 20; restart++) {
      try (Workspace workspace = createWorkspace(catalog, "own")) {
        writeFile(workspace);
        workspace.deleteUnusedFiles(_ -> Set.of());
        workspace.deleteUnusedFiles(_ -> Set.of());
      }
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths).hasSizeLessThan(12);
    }
  }

  @Test
  void writesNothingToAMountPointWithoutItsVolume() throws IOException {
    Files.delete(directory.resolve(WorkspaceConfiguration.MARKER_NAME));
    try (Workspace workspace = createWorkspace(catalog, "own")) {
      assertThatThrownBy(() -> writeFile(workspace))
          .hasMessageContaining("has no file .shunter-workspace");
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletesOnlyFilesThatNoOneCanReadOrCommit() throws IOException {
    try (Workspace workspace = createWorkspace(catalog, "own");
        Workspace otherCluster =
            createWorkspace(new CatalogStore(new InMemoryDefinitionStore()), "other")) {
      Path foreign = writeFile(otherCluster);
      Path used = writeFile(workspace);
      Path pending = writeFile(workspace);
      Path note = Files.writeString(used.resolveSibling("README"), "not a table");

      for (int pass = 0; pass < 2; pass++) {
        workspace.deleteUnusedFiles(_ -> Set.of(getName(used)));
        assertThat(pending).exists();
        commitFile(workspace, pending);
      }
      workspace.deleteUnusedFiles(_ -> Set.of(getName(used)));
      assertThat(pending).doesNotExist();
      assertThatThrownBy(() -> commitFile(workspace, pending)).hasMessageContaining("expired");

      // A query may still read a file that was replaced just before a pass.
      workspace.deleteUnusedFiles(_ -> Set.of());
      assertThat(used).exists();
      workspace.deleteUnusedFiles(_ -> Set.of());
      assertThat(used).doesNotExist();
      assertThat(List.of(foreign, note)).allMatch(Files::exists);
    }
  }

  private Workspace createWorkspace(CatalogStore store, String logId) {
    return new Workspace(
        new WorkspaceConfiguration(directory.toUri(), null, "", null, null, false, new ByteSize(1)),
        store,
        () -> logId);
  }

  private Path writeFile(Workspace workspace) {
    Batch row = new Batch(List.of(new LongVector(new long[] {7}, null, 1, false)), 1);
    return directory.resolve(
        workspace.writeFile(List.of(new TableColumn("a", Type.BIGINT, true)), List.of(row)).name());
  }

  private void commitFile(Workspace workspace, Path file) {
    catalog.commitChanges(
        transaction -> workspace.requireUnexpired(transaction, List.of(getName(file))));
  }

  private String getName(Path file) {
    return directory.relativize(file).toString();
  }
}
