package dev.shunter.catalog.backend;

import dev.shunter.core.catalog.Table;
import dev.shunter.executor.Backend;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backends that queries can read. */
public interface BackendDirectory {
  /** The in-process backend of the catalogs and system views, whose queries are not observed. */
  String SYSTEM_BACKEND = "system";

  Backend getBackend(String name);

  /** Returns the planner that answers this one's read indexes of {@code backend}, if any. */
  default @Nullable String findPublisher(String backend) {
    return null;
  }

  /** Returns the loaded tables of all backends but {@link #SYSTEM_BACKEND}. */
  List<Table> listTables();

  /** Asks, without waiting, for those of {@code tables} in {@code backend} to be read again. */
  void requestRefresh(String backend, List<Table> tables);
}
