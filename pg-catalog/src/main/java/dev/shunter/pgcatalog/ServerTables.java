package dev.shunter.pgcatalog;

import dev.shunter.configuration.Durations;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.type.Interval;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe the server: databases, roles, settings and sessions. */
final class ServerTables {
  static final long BTREE_OID = 403;

  /** The role that owns every object; it cannot log in. */
  static final long OWNER_OID = 10;

  static final String OWNER_NAME = "shunter";

  private static final Map<Object, Row> SETTING_PROPERTIES =
      CatalogDefinitions.indexConstantRows("pg_settings", "name");

  private ServerTables() {}

  static Map<String, RowSource> getSources() {
    return Map.ofEntries(
        createEntry(
            "pg_database",
            session -> Stream.of(new Row().set("datname", session.getDatabaseName()))),
        createEntry("pg_tablespace", _ -> Stream.of(new Row())),
        createEntry("pg_language", _ -> Stream.of(new Row())),
        createEntry("pg_db_role_setting", RoleTables::listSettings),
        createEntry("pg_roles", RoleTables::listRoles),
        createEntry("pg_auth_members", RoleTables::listMemberships),
        createEntry("pg_user", RoleTables::listLoginRoles),
        createEntry("pg_settings", ServerTables::listSettings),
        createEntry("pg_stat_activity", ServerTables::listActivity),
        createEntry("pg_timezone_names", _ -> listTimeZones()),
        createEntry("pg_cursors", session -> listNames(session.getRegistry().listPortalNames())),
        createEntry(
            "pg_prepared_statements",
            session -> listNames(session.getRegistry().listStatementNames())));
  }

  private static Map.Entry<String, RowSource> createEntry(String tableName, RowSource source) {
    return Map.entry("pg_catalog." + tableName, source);
  }

  private static Stream<Row> listNames(Collection<String> names) {
    return names.stream().sorted().map(name -> new Row().set("name", name));
  }

  private static Stream<Row> listTimeZones() {
    long now = DateTimes.readClock();
    return TimeZones.listNames().stream().map(name -> describeTimeZone(name, now));
  }

  private static Row describeTimeZone(String name, long instant) {
    ZoneId zone = ZoneId.of(name);
    long offset = TimeZones.getOffsetSeconds(instant, zone) * DateTimes.MICROSECONDS_PER_SECOND;
    return new Row()
        .set("name", name)
        .set("abbrev", TimeZones.getAbbreviation(instant, zone))
        .set("utc_offset", new Interval(0, 0, offset))
        .set("is_dst", TimeZones.isDaylightSaving(instant, zone));
  }

  private static Stream<Row> listSettings(SessionContext session) {
    return SettingDefinitions.getAll().stream()
        .map(
            setting -> {
              String value = session.getSetting(setting.name());
              Row row =
                  new Row()
                      .setAll(SETTING_PROPERTIES.getOrDefault(setting.name(), new Row()))
                      .set("name", setting.name())
                      .set("short_desc", setting.description())
                      .set("boot_val", setting.defaultValue());
              return SettingDefinitions.isDuration(setting.name())
                  ? row.set("setting", Long.toString(Durations.parse(value).toMillis()))
                      .set("unit", "ms")
                  : row.set("setting", value);
            });
  }

  private static Stream<Row> listActivity(SessionContext session) {
    return session
        .getActivityDirectory()
        .applyToSessions(
            session.getActivityUser(), ActivityDirectory.Action.LIST, 0, session::addWarning)
        .stream()
        .map(
            row ->
                Row.createFromRecord(row)
                    .set("usesysid", RoleTables.getRoleOid(row.usename()))
                    .set("backend_type", "client backend"));
  }
}
