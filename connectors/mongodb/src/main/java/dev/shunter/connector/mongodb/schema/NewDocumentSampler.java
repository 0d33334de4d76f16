package dev.shunter.connector.mongodb.schema;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.mongodb.client.FindIterable;
import dev.shunter.connector.mongodb.schema.DocumentReader.Outcome;
import dev.shunter.core.inference.SchemaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection or view backwards, up to the documents that were the newest at its previous
 * read. A count cannot tell which are new, since others may have been deleted. A view that cannot
 * be read backwards is read forwards. Thread-safe.
 */
final class NewDocumentSampler {
  static final BsonDocument NEWEST_FIRST = new BsonDocument("$natural", new BsonInt32(-1));
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The number of documents that every read includes, and the factor by which its limit grows. */
  private static final int MINIMUM_COUNT = 16;

  private static final int MAXIMUM_COUNT = 100_000;

  private final DocumentReader reader;
  private final Cache<SchemaKey, Set<Integer>> newestHashesByKey =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

  NewDocumentSampler(DocumentReader reader) {
    this.reader = reader;
  }

  void forgetPosition(SchemaKey schemaKey) {
    newestHashesByKey.invalidate(schemaKey);
  }

  /**
   * Adds the new documents to {@code sample}, and at least the newest {@code minimumCount}. Returns
   * false if the timeout passed before the first document.
   *
   * @param timeField that of a time series, whose storage order is not the order of insertion
   */
  boolean readNewDocuments(
      String name,
      SchemaKey schemaKey,
      @Nullable String timeField,
      long minimumCount,
      Shape sample) {
    Set<Integer> knownHashes =
        Objects.requireNonNullElse(newestHashesByKey.getIfPresent(schemaKey), Set.of());
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<Integer> newestHashes = List.of();
    Outcome outcome;
    long firstCount = knownHashes.isEmpty() ? MAXIMUM_COUNT : Math.max(minimumCount, MINIMUM_COUNT);
    for (long count = firstCount; ; count *= MINIMUM_COUNT) {
      int limit = (int) Math.min(count, MAXIMUM_COUNT);
      FindIterable<RawBsonDocument> documents =
          reader
              .openCollection(name, Duration.ofNanos(deadlineNanos - System.nanoTime()))
              .find()
              .limit(limit);
      List<Integer> hashes = new ArrayList<>();
      outcome =
          reader.readDocuments(
              timeField == null
                  ? documents.hint(NEWEST_FIRST)
                  : documents.sort(new BsonDocument(timeField, new BsonInt32(-1))),
              document -> {
                sample.addDocument(document);
                hashes.add(hashIdentity(document));
              });
      if (newestHashes.isEmpty()) {
        newestHashes = hashes.stream().limit(MINIMUM_COUNT).toList();
      }
      if (outcome != Outcome.COMPLETE
          || hashes.size() < limit
          || limit == MAXIMUM_COUNT
          || !Collections.disjoint(knownHashes, hashes)) {
        break;
      }
    }
    if (!newestHashes.isEmpty()) {
      newestHashesByKey.put(schemaKey, Set.copyOf(newestHashes));
    }
    return outcome != Outcome.TIMEOUT || !newestHashes.isEmpty();
  }

  /** Reads a view from its start. Returns false if the timeout passed before its end. */
  boolean readForwards(String name, Shape sample) {
    return reader.readDocuments(
            reader.openCollection(name, TIMEOUT).find().limit(MAXIMUM_COUNT), sample::addDocument)
        != Outcome.TIMEOUT;
  }

  static int hashIdentity(RawBsonDocument document) {
    return document.get("_id") instanceof Object id
        ? id.hashCode()
        : document.getByteBuffer().asNIO().hashCode();
  }
}
