package dev.shunter.pgcatalog;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionDefinitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An element of an access control list, which has the text form of PostgreSQL's {@code aclitem}.
 *
 * @param privilegeCodes one letter for each privilege
 */
record AclItem(String grantee, String privilegeCodes, String grantor) {
  private static final Pattern PLAIN_NAME = Pattern.compile("\\w+");
  private static final String NAME = "(\\w++|(?:\"[^\"]*+\")++)";
  private static final Pattern ITEM = Pattern.compile(NAME + "=([rUC]*)/" + NAME);
  private static final Map<Character, String> PRIVILEGE_NAMES =
      Map.of('r', "SELECT", 'U', "USAGE", 'C', "CREATE");
  private static final Map<String, String> OWNER_CODES_BY_OBJECT_KIND = Map.of("r", "r", "n", "UC");

  static void defineFunctions(FunctionDefinitions stable) {
    SystemFunctions.define(
        stable,
        "acldefault(char, oid) text[]",
        (session, arguments) -> {
          String owner = CatalogFunctions.getRoleName(session, getArgument(arguments, 1));
          return OWNER_CODES_BY_OBJECT_KIND.get(arguments[0]) instanceof String codes
              ? List.of(new AclItem(owner, codes, owner).format())
              : List.of();
        });
    stable.defineTable(
        "aclexplode(text[]) grantor oid, grantee oid, privilege_type text, is_grantable bool",
        (arguments, _) -> listPrivileges(getArgument(arguments, 0)).iterator());
  }

  String format() {
    return quoteName(grantee) + "=" + privilegeCodes + "/" + quoteName(grantor);
  }

  private static List<@Nullable Object[]> listPrivileges(List<@Nullable Object> items) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Object text : items) {
      Matcher item = ITEM.matcher(String.valueOf(text));
      if (!item.matches()) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid ACL item: \"" + text + "\"");
      }
      for (char code : item.group(2).toCharArray()) {
        rows.add(
            new @Nullable Object[] {
              getRoleOid(item.group(3)), getRoleOid(item.group(1)), PRIVILEGE_NAMES.get(code), false
            });
      }
    }
    return rows;
  }

  private static long getRoleOid(String text) {
    String name =
        text.startsWith("\"") ? text.substring(1, text.length() - 1).replace("\"\"", "\"") : text;
    return name.equals(ServerTables.OWNER_NAME)
        ? ServerTables.OWNER_OID
        : RoleTables.getRoleOid(name);
  }

  private static String quoteName(String name) {
    return PLAIN_NAME.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
