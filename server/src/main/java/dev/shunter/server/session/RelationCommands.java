package dev.shunter.server.session;

import com.google.common.base.Strings;
import com.google.common.collect.Collections2;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.RelationKind;
import dev.shunter.sql.parser.RelationRenamer;
import dev.shunter.tables.DefinitionCommands;
import dev.shunter.tables.MaterializedViews;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Renames and comments tables, views and materialized views. */
final class RelationCommands {
  private static final int MAXIMUM_COMMENT_LENGTH = 16_384;

  private final ClientSession session;
  private final ViewCommands views;

  RelationCommands(ClientSession session) {
    this.session = session;
    session.awaitCatalogChanges();
    views = new ViewCommands(session, session.views);
  }

  void renameRelation(TableCommand.Rename command) {
    if (!(findAltered(session, command.target()) instanceof Relation relation)) {
      return;
    }
    RelationName oldName = new RelationName(relation.schema(), relation.name());
    RelationName newName =
        new RelationName(session.requireCreationSchema(relation.schema()), command.newName());
    DefinitionCommands tables = new DefinitionCommands(session);
    tables.requireFreeName(newName);
    List<RelationName> dependents = views.findDependents(Set.of(oldName));
    Predicate<View> isValid =
        view ->
            !session.getServices().viewColumns().getColumns(session.getCatalog(), view).isEmpty();
    Set<RelationName> validDependents =
        Set.copyOf(Collections2.filter(dependents, name -> isValid.test(getQuery(name))));
    if (relation.view() == null) {
      tables.renameTable(command.target().name(), newName);
    } else {
      View view = requireOwnedView(command.target().name());
      views.putView(oldName, null);
      views.putView(newName, view.withName(newName.name()));
    }
    UnaryOperator<View> rewrite =
        view -> RelationRenamer.renameDependency(view, oldName, newName.name());
    for (RelationName name : dependents) {
      if (views.findSeenView(name) instanceof View view) {
        views.putView(name, rewrite.apply(view));
      } else {
        new MaterializedViews(session).rewriteQuery(name, rewrite);
      }
    }
    for (RelationName name : validDependents) {
      if (!isValid.test(getQuery(name))) {
        throw SqlException.createUnsupported(
                "this rename, which would break view \"" + name + "\",")
            .withHint("In that view, do not qualify a column with a schema.");
      }
    }
  }

  void setComment(TableCommand.Comment command) {
    Relation relation =
        requireKind(
            session.findRelation(command.name().schema(), command.name().name()),
            command.name(),
            command.kind());
    if (command.text().length() > MAXIMUM_COMMENT_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a comment can have at most " + MAXIMUM_COMMENT_LENGTH + " characters");
    }
    UnaryOperator<Map<String, String>> change =
        comments -> {
          if (command.kind() == null
              && session.listColumns(relation).stream()
                  .noneMatch(column -> column.name().equals(command.columnName()))) {
            throw new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist"
                    .formatted(command.columnName(), command.name()));
          }
          Map<String, String> changed = new TreeMap<>(comments);
          changed.compute(command.columnName(), (_, _) -> Strings.emptyToNull(command.text()));
          return changed;
        };
    if (relation.view() == null) {
      new DefinitionCommands(session).changeComments(command.name(), change);
    } else {
      View view = requireOwnedView(command.name());
      views.putView(
          new RelationName(view.schema(), view.name()),
          view.withComments(change.apply(view.comments())));
    }
  }

  /** Returns null if the relation does not exist and the statement has IF EXISTS. */
  static @Nullable Relation findAltered(ClientSession session, TableCommand.AlterTarget target) {
    Relation relation = session.findRelation(target.name().schema(), target.name().name());
    return relation == null && target.isMissingAllowed()
        ? null
        : requireKind(
            relation, target.name(), target.kind() == RelationKind.TABLE ? null : target.kind());
  }

  private static RelationKind getKind(Relation relation) {
    if (relation.view() != null) {
      return RelationKind.VIEW;
    }
    return relation.isMaterializedView() ? RelationKind.MATERIALIZED_VIEW : RelationKind.TABLE;
  }

  /** {@code kind} is null for any kind. */
  private static Relation requireKind(
      @Nullable Relation relation, Statement.ViewName name, @Nullable RelationKind kind) {
    if (relation == null) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    if (kind != null && kind != getKind(relation)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"" + name + "\" is not a " + kind.getSql().toLowerCase(Locale.ROOT));
    }
    return relation;
  }

  private View getQuery(RelationName name) {
    return session.views.listViews().get(name) instanceof View view
        ? view
        : Objects.requireNonNull(
            Objects.requireNonNull(session.findRelation(name.schema(), name.name())).findQuery());
  }

  private View requireOwnedView(Statement.ViewName name) {
    return Objects.requireNonNull(views.findOwnedView(name, false));
  }
}
