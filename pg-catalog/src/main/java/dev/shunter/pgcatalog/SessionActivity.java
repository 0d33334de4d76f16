package dev.shunter.pgcatalog;

import org.jspecify.annotations.Nullable;

/** A row of pg_stat_activity, under its column names. Times are microseconds since 1970. */
public record SessionActivity(
    String node,
    int pid,
    String datname,
    String usename,
    String applicationName,
    String clientAddr,
    int clientPort,
    long backendStart,
    @Nullable Long xactStart,
    @Nullable Long queryStart,
    long stateChange,
    String state,
    String query) {}
