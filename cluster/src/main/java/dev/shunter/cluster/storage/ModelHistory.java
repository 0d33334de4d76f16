package dev.shunter.cluster.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Earlier checkpoints that an operator can republish. The gaps between them grow with their age, so
 * a dozen files reach back from minutes to days.
 */
public final class ModelHistory {
  private static final int MAXIMUM_MODEL_COUNT = 12;
  private static final String SUFFIX = ".checkpoint";

  private final Path directory;

  /** A model that {@link #readCheckpoint} can return. */
  public record SavedModel(long version, Instant savedAt) {}

  public ModelHistory(Path directory) {
    this.directory = directory;
  }

  /** Links {@code checkpointFile}, so that it outlives Ratis's retention of snapshots. */
  public synchronized void retainCheckpoint(Path checkpointFile, long version) throws IOException {
    if (Files.notExists(getFile(version))) {
      Files.createLink(getFile(version), checkpointFile);
    }
    List<SavedModel> models = listModels();
    if (models.size() > MAXIMUM_MODEL_COUNT) {
      Files.delete(getFile(selectEviction(models).version()));
    }
  }

  /** Selects a model older than a week, or else the one that leaves the smallest relative gap. */
  private static SavedModel selectEviction(List<SavedModel> models) {
    Instant newest = models.getLast().savedAt();
    if (models.getFirst().savedAt().isBefore(newest.minus(Duration.ofDays(7)))) {
      return models.getFirst();
    }
    SavedModel selected = models.get(1);
    double smallestRatio = Double.POSITIVE_INFINITY;
    for (int index = 1; index < models.size() - 1; index++) {
      double olderAge = Duration.between(models.get(index - 1).savedAt(), newest).toSeconds();
      double newerAge = Duration.between(models.get(index + 1).savedAt(), newest).toSeconds();
      double ratio = (olderAge + 60) / (newerAge + 60);
      if (ratio < smallestRatio) {
        smallestRatio = ratio;
        selected = models.get(index);
      }
    }
    return selected;
  }

  /** Returns the models from oldest to newest. */
  public synchronized List<SavedModel> listModels() throws IOException {
    List<SavedModel> models = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory, "[0-9]*" + SUFFIX)) {
      for (Path file : files) {
        long version = Long.parseLong(file.getFileName().toString().replace(SUFFIX, ""));
        models.add(new SavedModel(version, Files.getLastModifiedTime(file).toInstant()));
      }
    }
    models.sort(Comparator.comparingLong(SavedModel::version));
    return models;
  }

  public synchronized Checkpoint readCheckpoint(long version) throws IOException {
    return Checkpoint.readFile(getFile(version));
  }

  private Path getFile(long version) {
    return directory.resolve(version + SUFFIX);
  }
}
