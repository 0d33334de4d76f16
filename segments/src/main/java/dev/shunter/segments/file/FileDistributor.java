package dev.shunter.segments.file;

import java.util.List;
import java.util.function.Supplier;

/** Sends new files to the replicas of their table, before a version lists them. */
public interface FileDistributor {
  FileDistributor NONE = (_, _) -> () -> {};

  record Offer(FileHeader header, StoredFile bytes) {}

  /**
   * Starts the transfers without blocking.
   *
   * @param offers is not called if the table has no replicas
   * @return blocks until the replicas have the files, or until a timeout
   */
  Runnable offerFiles(String tableName, Supplier<List<Offer>> offers);
}
