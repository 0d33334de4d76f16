# LIM26: two orders of events had no test

**Found by.** A review of the documented limits.

- **A planner learns of a new primary only during a query.** `PrimaryChangeTest` forces that, and the query runs again.
- **A revocation does not await a just-removed process.** It need not, since [every query begins with a barrier](ADM125-query-after-a-revocation.md#the-lease-was-removed), which that process cannot pass.
  `DefinitionFaultTest.confirmsNoStatementOfAJustRemovedProcess` lets it ask the majority with the view from before its removal.

Neither showed a defect.
