package dev.shunter.core.json.path;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.path.PathSyntax.Path;
import dev.shunter.core.text.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One call of a {@code jsonb_path} function. */
public final class JsonPathCall {
  private static final int CACHED_CHARACTER_COUNT = 100_000;
  private static final LoadingCache<String, Path> PATHS =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_CHARACTER_COUNT)
          .weigher((String text, Path _) -> text.length())
          .build(PathParser::parsePath);

  private final PathEvaluator evaluator;

  /** {@code document} and {@code variables} are jsonb texts. */
  public JsonPathCall(String document, String path, String variables, boolean isSilent) {
    Path parsed = PATHS.get(path);
    if (!(JsonParser.parse(variables) instanceof JsonObject object)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object");
    }
    evaluator = new PathEvaluator(parsed, JsonParser.parse(document), object, isSilent);
  }

  /** Returns the jsonb texts of the items; after a silent error, those before it. */
  public List<String> listItems() {
    List<String> texts = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    try {
      evaluator.emitItems(
          item -> {
            texts.add(item.getText());
            WorkMeter.requireTemporaryBytes(
                byteCount.addAndGet(Texts.estimateTextByteCount(texts.getLast())));
            return false;
          });
    } catch (PathException error) {
      throwUnlessSilent(error);
    }
    return texts;
  }

  public @Nullable Boolean hasItem() {
    try {
      return evaluator.hasItem();
    } catch (PathException error) {
      throwUnlessSilent(error);
      return null;
    }
  }

  /** Returns the value of a path that is a condition. */
  public @Nullable Boolean matchDocument() {
    List<String> items = listItems();
    if (items.size() == 1 && JsonParser.parse(items.getFirst()) instanceof JsonLiteral literal) {
      return literal == JsonLiteral.NULL ? null : literal == JsonLiteral.TRUE;
    }
    throwUnlessSilent(
        new PathException(
            SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected"));
    return null;
  }

  private void throwUnlessSilent(PathException error) {
    if (!evaluator.isSilent()) {
      throw error;
    }
  }
}
