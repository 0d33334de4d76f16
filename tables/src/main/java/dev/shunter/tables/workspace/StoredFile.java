package dev.shunter.tables.workspace;

/**
 * A Parquet file of a saved table, as the catalog stores it.
 *
 * @param name relative to the workspace's location
 * @param valueByteCount the estimated heap of its rows
 * @param checksum the CRC-32C of its content
 */
public record StoredFile(
    String name, long rowCount, long byteCount, long valueByteCount, int checksum) {}
