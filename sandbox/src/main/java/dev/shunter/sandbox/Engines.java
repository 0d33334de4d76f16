package dev.shunter.sandbox;

/** What serves the backends of a sandbox. */
public enum Engines {
  /** DuckDB processes with speed profiles, and a small S3 server. Nothing is installed. */
  STANDIN,
  /** PostgreSQL, ClickHouse, MongoDB, Neo4j and SeaweedFS, installed on first use. */
  REAL,

  /** As {@link #REAL}, with MySQL in place of PostgreSQL. */
  MYSQL,

  /** As {@link #REAL}, with MariaDB in place of PostgreSQL. */
  MARIADB
}
