package dev.shunter.sql.binder;

/** A COLLATE clause. */
record CollateClause(String collation) implements CollationMarker {
  @Override
  public Collation deriveCollation(Collation operandCollation) {
    return new Collation(collation, Collation.Strength.EXPLICIT);
  }
}
