package dev.shunter.segments.replication;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ValueDigest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;

/** Names a table between planners. Two have equal keys exactly if their definitions are equal. */
public record TableKey(String schema, String name, UUID digest) {
  private static final LoadingCache<Table, TableKey> KEYS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(
              table ->
                  new TableKey(table.schema(), table.name(), ValueDigest.computeDigest(table)));

  /** Hashes each instance of a table once. */
  public static TableKey compute(Table table) {
    return KEYS.get(table);
  }

  public static TableKey readFrom(DataInput input) throws IOException {
    return new TableKey(
        input.readUTF(), input.readUTF(), new UUID(input.readLong(), input.readLong()));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeUTF(schema);
    output.writeUTF(name);
    output.writeLong(digest.getMostSignificantBits());
    output.writeLong(digest.getLeastSignificantBits());
  }
}
