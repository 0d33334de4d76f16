package dev.shunter.connector.lake.table;

import dev.shunter.core.catalog.TableColumn;
import java.util.List;

/** The schema and the files of a table after one commit to its {@link TableLog}. */
public record TableVersion(
    List<TableColumn> columns, List<String> partitionNames, List<DataFile> files) {}
