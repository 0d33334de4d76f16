package dev.shunter.connector.mongodb.pipeline;

import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** One command that returns a cursor. */
public sealed interface Command {
  /** Returns this command over only the documents of its collection that match {@code query}. */
  Command withQuery(BsonDocument query);

  /** Returns a query that matches at least the documents that it reads from its collection. */
  BsonDocument getSourceFilter();

  /**
   * A find command.
   *
   * @param limit 0 for no limit
   */
  record Find(
      String collection,
      BsonDocument filter,
      BsonDocument projection,
      @Nullable BsonDocument sort,
      int skip,
      int limit)
      implements Command {
    @Override
    public Find withQuery(BsonDocument query) {
      BsonDocument conjunction = new BsonDocument("$and", new BsonArray(List.of(query, filter)));
      return new Find(collection, conjunction, projection, sort, skip, limit);
    }

    @Override
    public BsonDocument getSourceFilter() {
      return filter;
    }
  }

  /** An aggregate command; without a collection, its first stage generates the documents. */
  record Aggregation(
      @Nullable String collection, List<BsonDocument> stages, @Nullable BsonDocument variables)
      implements Command {
    public Aggregation(@Nullable String collection, List<BsonDocument> stages) {
      this(collection, stages, null);
    }

    @Override
    public Aggregation withQuery(BsonDocument query) {
      return new Aggregation(
          collection,
          Stream.concat(Stream.of(new BsonDocument("$match", query)), stages.stream()).toList(),
          variables);
    }

    @Override
    public BsonDocument getSourceFilter() {
      List<BsonDocument> queries =
          stages.stream()
              .takeWhile(stage -> stage.containsKey("$match"))
              .map(stage -> stage.getDocument("$match"))
              .toList();
      return queries.isEmpty()
          ? new BsonDocument()
          : new BsonDocument("$and", new BsonArray(queries));
    }
  }
}
