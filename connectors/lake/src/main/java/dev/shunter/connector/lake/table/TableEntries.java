package dev.shunter.connector.lake.table;

import java.util.List;

/**
 * The content of a listing, as a part of one table.
 *
 * @param hasNewColumn whether a file has a column that the table lacks
 */
public record TableEntries(
    List<DataFile> files, List<DataFile> directories, boolean hasNewColumn) {}
