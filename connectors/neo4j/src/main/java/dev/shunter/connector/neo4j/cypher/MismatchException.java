package dev.shunter.connector.neo4j.cypher;

import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;

/** An element holds a value that does not fit its column. */
public final class MismatchException extends SqlException {
  MismatchException(StoredColumn column, Type type) {
    super(
        SqlState.FDW_INVALID_DATA_TYPE,
        "column %s holds a value that does not fit its type %s%s"
            .formatted(
                column.qualifiedName(), Types.formatName(type), column.isKey() ? " NOT NULL" : ""));
  }
}
