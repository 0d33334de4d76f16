package dev.shunter.sql.syntax;

/** A statement that is analyzed to a template. */
public sealed interface Command permits Query, Write {}
