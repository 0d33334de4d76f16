package dev.shunter.core.connector;

/**
 * A committed state of a backend that later sessions can read, until the backend discards it and
 * they throw {@link SnapshotChangedException}. Only queries that started before it was pinned may
 * read it. Holds no connection.
 *
 * @param id the {@link BackendSession#findSnapshotId} of these sessions
 */
public record PinnedSnapshot(String id, RetainedSnapshot sessionFactory) {}
