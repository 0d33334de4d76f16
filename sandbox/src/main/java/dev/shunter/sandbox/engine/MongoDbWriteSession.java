package dev.shunter.sandbox.engine;

import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.data.TableDefinition;
import java.util.List;
import org.bson.Document;

/** Writes with majority acknowledgement, after which snapshot reads see the write. */
record MongoDbWriteSession(MongoClient client) implements WriteSession {
  @Override
  public void insertRows(List<TableRows> batches) {
    try (var session = client.startSession()) {
      session.withTransaction(
          () -> {
            batches.forEach(
                batch ->
                    getCollection(batch.table())
                        .insertMany(
                            session, MongoDbServer.createDocuments(batch.table(), batch.rows())));
            return true;
          },
          TransactionOptions.builder().writeConcern(WriteConcern.MAJORITY).build());
    }
  }

  @Override
  public void updateRow(TableRows row, String columnName) {
    TableDefinition table = row.table();
    Document filter = new Document();
    table
        .primaryKey()
        .forEach(
            name -> filter.append(table.getColumn(name).documentPath(), row.getFirstValue(name)));
    getCollection(table)
        .withWriteConcern(WriteConcern.MAJORITY)
        .updateOne(
            filter,
            Updates.set(table.getColumn(columnName).documentPath(), row.getFirstValue(columnName)));
  }

  @Override
  public void close() {
    client.close();
  }

  private MongoCollection<Document> getCollection(TableDefinition table) {
    return client.getDatabase(table.backend()).getCollection(table.name());
  }
}
