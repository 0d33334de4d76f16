package dev.shunter.connector.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoCommandException;
import com.mongodb.ServerAddress;
import dev.shunter.core.connector.SnapshotChangedException;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MongoErrorsTest {
  /** DOC83. A router rejects a snapshot from before movePrimary with MigrationConflict. */
  @Test
  void retriesAfterAMigrationConflict() {
    BsonDocument response = BsonDocument.parse("{ok: 0, code: 272, errmsg: 'a catalog change'}");
    var conflict = new MongoCommandException(response, new ServerAddress());

    assertThat(MongoErrors.translate("store", null, conflict))
        .isInstanceOf(SnapshotChangedException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 89, 133, 9001})
  void recognizesAnUnreachableShard(int code) {
    assertThat(MongoErrors.isUnreachable(createError(code))).isTrue();
    assertThat(MongoErrors.isUnreachable(createError(2))).isFalse();
  }

  private static MongoCommandException createError(int code) {
    return new MongoCommandException(
        BsonDocument.parse("{ok: 0, code: " + code + "}"), new ServerAddress());
  }
}
