package dev.shunter.tables.workspace;

import dev.shunter.configuration.WorkspaceConfiguration;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Files below {@code root}, which exists and which all planners share. */
record DirectoryFileStore(Path root) implements FileStore {
  @Override
  public void writeFile(String name, byte[] content) throws IOException {
    Path file = root.resolve(name);
    Path directory = Objects.requireNonNull(file.getParent());
    requireMarker();
    Files.createDirectories(directory);
    Files.write(file, content, StandardOpenOption.CREATE_NEW);
    for (Path path : List.of(file, directory, root)) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      }
    }
    // The volume may have been unmounted since the first check.
    requireMarker();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    requireMarker();
    return Files.readAllBytes(root.resolve(name));
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> directory + "/" + file.getFileName()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  /** A mount point also exists without its volume, and would take files on the local disk. */
  private void requireMarker() throws IOException {
    if (!Files.exists(root.resolve(WorkspaceConfiguration.MARKER_NAME))) {
      throw new IOException(
          "%s has no file %s; mount the shared volume, or create that file in a new workspace"
              .formatted(root, WorkspaceConfiguration.MARKER_NAME));
    }
  }
}
