package dev.shunter.tables.workspace;

import java.io.IOException;
import java.util.List;

/** Named, immutable files that every planner can read. Thread-safe. */
interface FileStore extends AutoCloseable {
  /** Returns when the file is durable. {@code name} has the form {@code DIRECTORY/FILE}. */
  void writeFile(String name, byte[] content) throws IOException;

  byte[] readFile(String name) throws IOException;

  /** Returns the names, as the other methods take them, of the files in {@code directory}. */
  List<String> listFiles(String directory) throws IOException;

  void deleteFile(String name) throws IOException;

  @Override
  default void close() {}
}
