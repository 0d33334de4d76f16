package dev.shunter.sql.parser;

import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Quoting;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.FromItem;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a created view after one of its relations was renamed. The new name replaces the old one
 * in the text, so a planner of an earlier release reads the same relation.
 */
public final class RelationRenamer {
  private RelationRenamer() {}

  /** Throws 0A000 if an unqualified name in the text could change its meaning. */
  public static View renameDependency(View view, RelationName oldName, String newName) {
    View.Creation creation = Objects.requireNonNull(view.creation());
    String source = view.definition();
    List<Token> tokens = Lexer.tokenize(source, 0, source.length());
    TokenCursor cursor = new TokenCursor(source, tokens);
    new QueryParser(cursor).parseQuery();
    StringBuilder text = new StringBuilder();
    int copiedOffset = 0;
    for (TokenCursor.RelationReference reference : cursor.relationReferences) {
      FromItem.NamedRelation relation = reference.relation();
      String schema = resolveSchema(relation, creation);
      boolean isRenamed = oldName.schema().equals(schema) && oldName.name().equals(relation.name());
      if (relation.schema() == null
          && (isRenamed
              ? cursor.commonTableNames.contains(relation.name())
              : schema != null && relation.name().equals(newName))) {
        throw SqlException.createUnsupported(
                "this rename while view \"%s.%s\" has the unqualified name \"%s\""
                    .formatted(view.schema(), view.name(), relation.name()))
            .withHint("Qualify that name with its schema in the view.");
      }
      if (isRenamed) {
        // The alias follows the parenthesis of ONLY (name), and the star of name *.
        int endIndex = reference.endIndex();
        boolean isEnclosed =
            relation.isOnly() && tokens.get(reference.startIndex() - 1).matches("(");
        int aliasIndex = endIndex + (isEnclosed || tokens.get(endIndex).matches("*") ? 1 : 0);
        int keywordIndex =
            reference.startIndex() - 1 - (relation.isOnly() ? 1 : 0) - (isEnclosed ? 1 : 0);
        text.append(source, copiedOffset, relation.offset())
            .append(' ')
            .append(Quoting.quoteIdentifier(oldName.schema()))
            .append('.')
            .append(Quoting.quoteIdentifier(newName));
        copiedOffset = tokens.get(aliasIndex - 1).end();
        text.append(source, tokens.get(endIndex - 1).end(), copiedOffset).append(' ');
        cursor.rewindTo(aliasIndex);
        if (!cursor.isAt("as")
            && !cursor.isAtName()
            && !tokens.get(keywordIndex).matches("table")) {
          text.append("AS ").append(Quoting.quoteIdentifier(oldName.name())).append(' ');
        }
      }
    }
    return view.withDefinition(
        text.append(source, copiedOffset, source.length()).toString(),
        creation.withDependencies(
            creation.dependencies().stream()
                .map(
                    each ->
                        new RelationName(each.schema(), each.name()).equals(oldName)
                            ? new View.Dependency(
                                each.schema(),
                                newName,
                                each.columnNames(),
                                each.tableId(),
                                each.inferredTypes())
                            : each)
                .toList()));
  }

  /** Returns null for a name that is none of the view's dependencies. */
  private static @Nullable String resolveSchema(
      FromItem.NamedRelation relation, View.Creation creation) {
    List<String> schemas =
        relation.schema() == null
            ? View.completeSearchPath(creation.searchPath())
            : List.of(relation.schema());
    return schemas.stream()
        .filter(schema -> creation.findDependency(schema, relation.name()) != null)
        .findFirst()
        .orElse(null);
  }
}
