package dev.shunter.sql.parser;

import dev.shunter.sql.Statement;
import dev.shunter.sql.Statement.TransactionModes;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that control settings and transactions. */
final class SessionCommandParser {
  private static final List<String> ISOLATION_LEVELS =
      List.of("serializable", "repeatable read", "read committed", "read uncommitted");
  private static final Set<String> DISCARD_TARGETS = Set.of("all", "plans", "sequences", "temp");

  private final TokenCursor cursor;

  SessionCommandParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  Statement parseCommand() {
    int start = cursor.getIndex();
    return switch (cursor.advance().text()) {
      case "set" -> parseSet();
      case "reset" -> new Statement.Reset(parseSettingNameOrAll());
      case "show" -> new Statement.Show(parseSettingNameOrAll());
      case "begin" -> {
        skipTransactionKeyword();
        yield new Statement.Begin(parseModes(), false);
      }
      case "start" -> {
        cursor.expect("transaction");
        yield new Statement.Begin(parseModes(), true);
      }
      case "commit", "end" -> {
        skipTransactionKeyword();
        yield new Statement.Commit(parseChain());
      }
      case "rollback", "abort" -> {
        skipTransactionKeyword();
        yield cursor.accept("to")
            ? new Statement.RollbackToSavepoint(parseSavepointName())
            : new Statement.Rollback(parseChain());
      }
      case "savepoint" -> new Statement.Savepoint(cursor.parseName());
      case "release" -> new Statement.ReleaseSavepoint(parseSavepointName());
      case "lock" -> parseLock();
      case "discard" -> parseDiscard();
      case "unlisten" -> {
        if (!cursor.accept("*")) {
          cursor.parseName();
        }
        yield new Statement.Ignored("UNLISTEN");
      }
      default -> {
        cursor.rewindTo(start);
        throw cursor.createUnexpected();
      }
    };
  }

  /** Parses the value of a setting or an option: a word, a string or a signed number. */
  String parseValue() {
    if (cursor.isAt("-") || cursor.isAt("+")) {
      String sign = cursor.advance().matches("-") ? "-" : "";
      return sign + cursor.expectKind(Kind.NUMBER).text();
    }
    Kind kind = cursor.peek().kind();
    return kind == Kind.STRING || kind == Kind.NUMBER
        ? cursor.advance().text()
        : cursor.parseLabel();
  }

  private Statement parseSet() {
    if (cursor.accept("session", "characteristics")) {
      cursor.expect("as", "transaction");
      return new Statement.SetTransaction(parseModes(), true);
    }
    boolean isLocal = cursor.accept("local");
    if (!isLocal && !cursor.isAt("session", "authorization")) {
      cursor.accept("session");
    }
    cursor.rejectUnsupported("SET TRANSACTION SNAPSHOT", "transaction", "snapshot");
    cursor.rejectUnsupported("SET CONSTRAINTS", "constraints");
    if (cursor.accept("transaction")) {
      return new Statement.SetTransaction(parseModes(), false);
    }
    String name = parseSpecialSettingName();
    boolean isSpecial = name != null;
    if (name == null) {
      name = parseSettingName();
    }
    if (!cursor.accept("to") && !cursor.accept("=") && !isSpecial) {
      throw cursor.createUnexpected();
    }
    if (isSpecial && name.equals("timezone") && cursor.isAt("interval")) {
      return new Statement.SetSetting(
          name, List.of(IntervalZoneParser.parseZoneName(cursor)), isLocal);
    }
    boolean isDefault =
        cursor.accept("default") || (name.equals("timezone") && cursor.accept("local"));
    return new Statement.SetSetting(
        name, isDefault ? List.of() : cursor.parseList(this::parseValue), isLocal);
  }

  private @Nullable String parseSpecialSettingName() {
    if (cursor.accept("time", "zone")) {
      return "timezone";
    }
    if (cursor.accept("session", "authorization")) {
      return "session_authorization";
    }
    if (cursor.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (cursor.accept("schema")) {
      return "search_path";
    }
    if (cursor.accept("names")) {
      return "client_encoding";
    }
    return cursor.accept("role") ? "role" : null;
  }

  private String parseSettingName() {
    return String.join(".", cursor.parseQualifiedName());
  }

  private @Nullable String parseSettingNameOrAll() {
    if (cursor.accept("all")) {
      return null;
    }
    String name = parseSpecialSettingName();
    return name == null ? parseSettingName() : name;
  }

  private TransactionModes parseModes() {
    String isolationLevel = null;
    Boolean isReadOnly = null;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("isolation", "level")) {
        isolationLevel = parseIsolationLevel();
      } else if (cursor.accept("read", "only")) {
        isReadOnly = true;
      } else if (cursor.accept("read", "write")) {
        isReadOnly = false;
      } else {
        cursor.accept("not");
        cursor.expect("deferrable");
      }
      cursor.accept(",");
    }
    return new TransactionModes(isolationLevel, isReadOnly);
  }

  private String parseIsolationLevel() {
    for (String level : ISOLATION_LEVELS) {
      if (cursor.accept(level.split(" "))) {
        return level;
      }
    }
    throw cursor.createUnexpected();
  }

  private Statement parseLock() {
    int offset = cursor.getOffset();
    cursor.accept("table");
    cursor.parseList(cursor::parseQualifiedName);
    if (!cursor.accept("in", "access", "share", "mode")) {
      throw SqlErrors.createUnsupported(offset, "LOCK in a mode other than ACCESS SHARE");
    }
    cursor.accept("nowait");
    return new Statement.Ignored("LOCK TABLE");
  }

  private Statement parseDiscard() {
    if (cursor.accept("temporary")) {
      return new Statement.Discard("TEMP");
    }
    if (!cursor.isAtAny(DISCARD_TARGETS)) {
      throw cursor.createUnexpected();
    }
    return new Statement.Discard(cursor.advance().text().toUpperCase(Locale.ROOT));
  }

  private void skipTransactionKeyword() {
    cursor.rejectUnsupported("two-phase commit", "prepared");
    if (!cursor.accept("work")) {
      cursor.accept("transaction");
    }
  }

  private boolean parseChain() {
    return !cursor.accept("and", "no", "chain") && cursor.accept("and", "chain");
  }

  private String parseSavepointName() {
    cursor.accept("savepoint");
    return cursor.parseName();
  }
}
