package dev.shunter.connector.lake.table;

import dev.shunter.core.catalog.TableColumn;
import java.util.List;
import java.util.Set;

/**
 * The content of a listing, as a part of one table.
 *
 * @param hasNewColumn whether a file has a column that the table lacks, or the columns have another
 *     order
 * @param storedColumns the columns of the table that a listed plain file stores with exactly their
 *     type
 * @param isProvisional whether the entries can change without the listing, because a footer was not
 *     readable for lack of rights, or a version was not stable
 */
public record TableEntries(
    List<DataFile> files,
    List<DataFile> directories,
    boolean hasNewColumn,
    Set<TableColumn> storedColumns,
    boolean isProvisional) {}
