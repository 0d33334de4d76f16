package dev.shunter.server.session;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Over-approximates the relations that a text names, also through views and as the tables of enum
 * types. It needs no analysis, which ends at the first unknown name.
 */
final class MentionedRelations {
  /** The types whose literals name relations. */
  static final Pattern NAME_TYPES = Pattern.compile("(?i)reg(class|type)");

  private record Source(String text, List<String> searchPath) {}

  private final CatalogSnapshot catalog;
  private final Deque<Source> sources = new ArrayDeque<>();
  private final Set<ExposedName> names = new HashSet<>();
  private final Set<ExposedName> qualifiedNames = new HashSet<>();
  private final Set<String> identifiers = new HashSet<>();

  private MentionedRelations(CatalogSnapshot catalog) {
    this.catalog = catalog;
  }

  static MentionedRelations parseText(
      String text, List<String> searchPath, CatalogSnapshot catalog) {
    MentionedRelations mentions = new MentionedRelations(catalog);
    mentions.sources.add(new Source(text, searchPath));
    while (!mentions.sources.isEmpty()) {
      mentions.addNames(mentions.sources.pop());
    }
    for (Type type : catalog.getBackendTypes()) {
      if (mentions.identifiers.contains(
          type.toString().replaceFirst(".*\\.", "").replace("\"", ""))) {
        streamEnumTables(type, catalog).forEach(mentions.names::add);
      }
    }
    return mentions;
  }

  Set<ExposedName> getNames() {
    return names;
  }

  /**
   * Returns the backends of the known relations, and those whose names qualify another name. Unlike
   * {@link #getNames}, it ignores a column's name in the schemas of the search path.
   */
  Set<String> findRequiredBackends() {
    Set<String> backends = new HashSet<>();
    for (ExposedName name : names) {
      if (qualifiedNames.contains(name)
          && catalog.findUndiscoveredOwner(name.schema()) instanceof String backend) {
        backends.add(backend);
      } else if (catalog.findListedRelation(name.schema(), name.name()) instanceof Relation relation
          && relation.table() instanceof Table table) {
        backends.add(table.backend());
      }
    }
    return backends;
  }

  /** Returns one table of each enum in {@code type}. A read of it finds the enum's new labels. */
  static Stream<ExposedName> streamEnumTables(Type type, CatalogSnapshot catalog) {
    return type.kind() == TypeKind.ENUM
        ? catalog.getTablesWithEnum(type.getOid()).stream()
            .limit(1)
            .map(table -> new ExposedName(table.schema(), table.name()))
        : type.components().stream().flatMap(component -> streamEnumTables(component, catalog));
  }

  private void addNames(Source source) {
    List<Token> tokens = tokenizeText(source.text());
    boolean hasNameLiterals = NAME_TYPES.matcher(source.text()).find();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.kind() == Token.Kind.STRING && hasNameLiterals) {
        sources.add(new Source(token.text(), source.searchPath()));
      } else if (isIdentifier(token)) {
        identifiers.add(token.text());
        if (index >= 2 && tokens.get(index - 1).matches(".")) {
          qualifiedNames.add(new ExposedName(tokens.get(index - 2).text(), token.text()));
          addName(tokens.get(index - 2).text(), token.text(), source);
        } else {
          addName(View.TEMPORARY_SCHEMA, token.text(), source);
          source.searchPath().forEach(schema -> addName(schema, token.text(), source));
        }
      }
    }
  }

  private void addName(String schema, String name, Source source) {
    if (names.add(new ExposedName(schema, name))
        && catalog.findView(schema, name) instanceof View view) {
      List<String> searchPath =
          new ArrayList<>(
              view.creation() instanceof View.Creation creation
                  ? creation.searchPath()
                  : source.searchPath());
      searchPath.add(schema);
      sources.add(new Source(view.definition(), searchPath));
    }
  }

  private static boolean isIdentifier(Token token) {
    return token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_NAME;
  }

  /** The text of a literal need not be SQL. */
  private static List<Token> tokenizeText(String text) {
    try {
      return Lexer.tokenize(text, 0, text.length());
    } catch (SqlException error) {
      if (error.getState().isTransient() || error.getState() == SqlState.QUERY_CANCELED) {
        throw error;
      }
      return List.of();
    }
  }
}
