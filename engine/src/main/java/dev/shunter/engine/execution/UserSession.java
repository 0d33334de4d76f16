package dev.shunter.engine.execution;

/** The session of an evaluation context, if a client sent the query. */
public interface UserSession {
  String getUserName();
}
