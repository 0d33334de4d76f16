package dev.shunter.connector.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoNamespace;
import dev.shunter.connector.mongodb.schema.TableDeclaration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a backend of type {@code mongodb}.
 *
 * @param uri a MongoDB connection string
 * @param user overrides the credentials of {@code uri}; needs {@code password}
 * @param authenticationDatabase where {@code user} is defined; omitted: {@code admin}
 * @param authorityFile PEM certificates to trust instead of the JDK's authorities; turns TLS on
 * @param sampleSize the documents from which a table's columns are inferred; omitted: 1000
 * @param allowTornReads skips the check for concurrent writes on a standalone server, which saves
 *     two commands per query and its retries. Off, because answers may then mix two states; turn it
 *     on if writes never pause and the server cannot join a replica set
 *     (journal/mongodb-connector.md)
 * @param tables the tables whose columns are declared instead
 */
public record MongoConfiguration(
    String uri,
    String database,
    @Nullable String user,
    @Nullable String password,
    @Nullable String authenticationDatabase,
    @Nullable Path authorityFile,
    @Nullable Integer sampleSize,
    @Nullable Boolean allowTornReads,
    Map<String, TableDeclaration> tables) {
  private static final Pattern TIMEOUT_OPTION =
      Pattern.compile("(?i)(?<=[?&;])timeoutMS=(\\d{0,18})(?:[&;]|$)");

  public MongoConfiguration {
    if (!uri.startsWith("mongodb://") && !uri.startsWith("mongodb+srv://")) {
      throw new IllegalArgumentException("uri must start with mongodb:// or mongodb+srv://");
    }
    MongoNamespace.checkDatabaseNameValidity(database);
    if ((user == null) != (password == null)) {
      throw new IllegalArgumentException("user and password must be set together");
    }
    if (sampleSize != null && sampleSize < 1) {
      throw new IllegalArgumentException("sample_size must be positive, but is " + sampleSize);
    }
  }

  /**
   * Omits {@code timeoutMS}, which would replace the timeout of each command, and which the
   * driver's settings cannot unset.
   */
  ConnectionString parseUri() {
    int optionsStart = Math.max(0, uri.indexOf('?'));
    return new ConnectionString(
        uri.substring(0, optionsStart)
            + TIMEOUT_OPTION.matcher(uri.substring(optionsStart)).replaceAll(""));
  }

  /** Returns {@code timeoutMS}, or null if it is absent or 0. */
  @Nullable Duration findCommandTimeout() {
    Matcher option = TIMEOUT_OPTION.matcher(uri.substring(Math.max(0, uri.indexOf('?'))));
    long millis = option.find() && !option.group(1).isEmpty() ? Long.parseLong(option.group(1)) : 0;
    return millis == 0 ? null : Duration.ofMillis(Math.min(millis, Integer.MAX_VALUE));
  }

  /** Omits the connection string and the password, which are secret. */
  @Override
  public String toString() {
    return "MongoDB database " + database;
  }
}
