package dev.shunter.sandbox.engine;

import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.data.TableDefinition;
import java.util.List;
import org.bson.Document;
import org.bson.conversions.Bson;

/** Commits each list of changes as one multi-document transaction. */
record MongoDbWriteSession(MongoClient client) implements WriteSession {
  @Override
  public void commitChanges(List<Change> changes, Acknowledgement acknowledgement) {
    WriteConcern concern =
        acknowledgement == Acknowledgement.DURABLE ? WriteConcern.MAJORITY : WriteConcern.W1;
    try (ClientSession session = client.startSession()) {
      session.withTransaction(
          () -> {
            changes.forEach(change -> applyChange(session, change));
            return true;
          },
          TransactionOptions.builder().writeConcern(concern).build());
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private void applyChange(ClientSession session, Change change) {
    TableDefinition table = change.getTable();
    MongoCollection<Document> collection =
        client.getDatabase(table.backend()).getCollection(table.name());
    switch (change) {
      case Change.Insert insert ->
          collection.insertMany(
              session, MongoDbServer.createDocuments(table, insert.rows().rows()));
      case Change.Update update ->
          collection.updateMany(
              session,
              convertFilter(update.filter()),
              Updates.combine(
                  update.values().keySet().stream()
                      .map(
                          name ->
                              Updates.set(
                                  table.getColumn(name).documentPath(), update.values().get(name)))
                      .toList()));
      case Change.Delete delete -> collection.deleteMany(session, convertFilter(delete.filter()));
    }
  }

  private static Bson convertFilter(RowFilter filter) {
    return Filters.and(
        filter.ranges().stream()
            .map(
                range -> {
                  String path = filter.table().getColumn(range.columnName()).documentPath();
                  return range.isEquality()
                      ? Filters.eq(path, range.low())
                      : Filters.and(
                          Filters.gte(path, range.low()), Filters.lte(path, range.high()));
                })
            .toList());
  }
}
