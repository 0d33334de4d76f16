package dev.shunter.pgwire;

import java.util.List;
import java.util.Set;

/**
 * What {@code COPY ... FROM STDIN} expects.
 *
 * @param tableName appears in the context of errors
 * @param isHeaderMatched whether the header must have the names of {@code columns}
 * @param notNullColumns the indexes of the columns of FORCE_NOT_NULL
 * @param nullColumns the indexes of the columns of FORCE_NULL
 */
public record CopyRequest(
    String tableName,
    List<ResultColumn> columns,
    CopyFormat format,
    ClientEncoding encoding,
    boolean isHeaderMatched,
    Set<Integer> notNullColumns,
    Set<Integer> nullColumns) {}
